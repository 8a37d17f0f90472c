#!/bin/sh
# Runs "$0.program node --config FILE" and forwards SIGTERM. Creates FILE.terminated a moment after the node's exit.
trap 'kill $!; wait; sleep 0.2; touch "$3.terminated"; exit' TERM
"$0.program" "$@" &
wait
