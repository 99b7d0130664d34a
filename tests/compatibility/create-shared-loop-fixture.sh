#!/usr/bin/env bash
# Usage: create-shared-loop-fixture.sh PREFIX DIRECTORY
# Saves a run of shared_loop_program.py under the release in PREFIX, in shared-loop.tar.xz. Never replace an existing one.
set -euo pipefail
sources=$(realpath "$(dirname "$0")")
target=$(realpath "$2")
work=$(mktemp -d)
trap 'rm -rf "$work"' EXIT
cd "$work"
cp "$sources/shared_loop_program.py" .
PYTHONPATH=$(echo "$1"/lib/python*/*-packages) "$1/bin/reprise" run --nodes 2 --workers 1 --run-directory run -- \
  /usr/bin/python3 -B shared_loop_program.py 20000
tar cJf "$target/shared-loop.tar.xz" --owner=0 --group=0 --exclude={diagnostics,tls,pinned-code} run
