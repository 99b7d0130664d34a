#!/usr/bin/env bash
# Usage: create-netcdf-extension-fixture.sh PREFIX DIRECTORY
# Saves a run of netcdf_extension_program.py under the release in PREFIX, in netcdf-extension.tar.xz.
# Never replace an existing one.
set -euo pipefail
sources=$(realpath "$(dirname "$0")")
target=$(realpath "$2")
work=$(mktemp -d)
trap 'rm -rf "$work"' EXIT
cd "$work"
cp "$sources/netcdf_extension_program.py" .
PYTHONPATH=$(echo "$1"/lib/python*/*-packages) "$1/bin/reprise" run --nodes 2 --workers 1 --run-directory run -- \
  /usr/bin/python3 -B netcdf_extension_program.py 1
tar cJf "$target/netcdf-extension.tar.xz" --owner=0 --group=0 --exclude={diagnostics,tls,pinned-code} run state_0.nc
