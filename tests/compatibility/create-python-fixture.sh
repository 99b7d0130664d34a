#!/usr/bin/env bash
# Usage: create-python-fixture.sh PREFIX DIRECTORY NAME STEP_COUNT
# Saves a run of NAME_program.py under the release in PREFIX, in NAME.tar.xz. Never replace an existing one.
set -euo pipefail
sources=$(realpath "$(dirname "$0")")
target=$(realpath "$2")
work=$(mktemp -d)
trap 'rm -rf "$work"' EXIT
cd "$work"
program=${3//-/_}_program.py
cp "$sources/$program" .
PYTHONPATH=$(echo "$1"/lib/python*/*-packages) "$1/bin/reprise" run --nodes 2 --workers 1 --run-directory run -- \
  /usr/bin/python3 -B "$program" "$4"
tar cJf "$target/$3.tar.xz" --owner=0 --group=0 --exclude={diagnostics,tls,pinned-code,"$program"} -- *
