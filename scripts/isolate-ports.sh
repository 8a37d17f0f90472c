#!/usr/bin/env bash
# Runs a command that needs fixed loopback ports, in a network namespace of its own.
# Where namespaces are not permitted, as in most containers, such commands run one at a time.
set -euo pipefail

if unshare --map-root-user --net ip link set lo up 2>/dev/null; then
  exec unshare --map-root-user --net sh -c 'ip link set lo up && exec "$@"' sh "$@"
fi
exec flock "$0" "$@"
