#!/usr/bin/env bash
# Rewrites the lists in journal/README.md from the first line of each entry. The text above them stays.
set -euo pipefail
cd "$(dirname "$0")/../journal"

# Usage: list_entries DIRECTORY
list_entries() {
  printf '%s\n' "$1"/*.md | LC_ALL=C sort --version-sort | while read -r path; do
    echo "- [$(sed -n '1s/^# //p' "$path")]($path)"
  done
}

introduction=$(sed '/^## All decisions$/,$d' README.md)
printf '%s\n\n## All decisions\n\n%s\n\n## All bugs\n\n%s\n' "$introduction" "$(list_entries decisions)" "$(list_entries bugs)" >README.md
