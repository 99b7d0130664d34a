#!/usr/bin/env bash
# Runs coastal and Python programs of an installed package on 2 nodes, in an empty directory, and compares their results
# with the sequential ones. One program reads a NetCDF file of coastal. Usage: check-installation.sh PREFIX PYTHON
set -euo pipefail
bin=$(realpath "$1")/bin
python=$2
directory=$(mktemp --directory)
trap 'rm -rf "$directory"' EXIT
cd "$directory"
unset PYTHONPATH LD_LIBRARY_PATH

cat >program.py <<'END'
import numpy as np
import reprise


def square(tile: reprise.ReadWrite) -> None:
    tile **= 2


with reprise.Runtime() as runtime:
    tiles = runtime.create_partition(100, 4)
    field = runtime.create_field("values", tiles)
    field[:] = np.arange(100)
    runtime.launch_index(square, 4, field[tiles])
    runtime.wait(runtime.request_checkpoint())
    print(int(np.sum(field)))
END

cat >read_snapshot.py <<'END'
import numpy as np
import reprise

with reprise.Runtime() as runtime:
    field = runtime.create_field("face_nodes", runtime.create_partition(8192, 4), dtype=(np.int32, 3))
    runtime.load_fields("output/snapshot_0000020.nc", {"face_nodes": field})
    print(len(np.unique(field)))
END

run_program() {
  "$bin/reprise" run --quiet --overwrite --run-directory run --workers 1 "$@" | tail -n 1 | sed -E 's/.*"checksum": ?"(\w+)".*/\1/'
}

# check_program EXPECTED PROGRAM...
check_program() {
  local actual
  actual=$(run_program --nodes 2 -- "${@:2}")
  [[ -n $1 && $actual == "$1" ]] || { echo "${*:2} printed $actual on 2 nodes instead of $1" >&2 && exit 1; }
}

check_program 328350 "$python" program.py
check_program "$(run_program --sequential -- "$bin/coastal" --steps 20)" "$bin/coastal" --steps 20 --output-directory output
check_program 4225 "$python" read_snapshot.py # The nodes of the built-in mesh.
echo "The installation in $1 works"
