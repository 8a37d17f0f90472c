#!/usr/bin/env bash
# Usage: install-packages.sh PACKAGE:PROBE...
# Installs each Debian PACKAGE whose PROBE, a command, fails.
set -euo pipefail

missing=()
for requirement in "$@"; do
  bash -c "${requirement#*:}" >/dev/null 2>&1 || missing+=("${requirement%%:*}")
done
[ "${#missing[@]}" -gt 0 ] || exit 0

if ! command -v apt-get >/dev/null; then
  echo "Install your system's equivalents of these Debian packages, then try again: ${missing[*]}" >&2
  exit 1
fi
echo "Installing ${missing[*]}"
as_root=(env DEBIAN_FRONTEND=noninteractive)
[ "$(id -u)" -eq 0 ] || as_root=(sudo "${as_root[@]}")
"${as_root[@]}" apt-get update --quiet
"${as_root[@]}" apt-get install --quiet --yes --no-install-recommends "${missing[@]}"
