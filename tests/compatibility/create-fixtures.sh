#!/usr/bin/env bash
# Usage: create-fixtures.sh PREFIX DIRECTORY
# Saves run directories and expected outputs of the release that is installed in PREFIX. Never replace existing ones.
set -euo pipefail
sources=$(realpath "$(dirname "$0")")
target=$(realpath "$2")
PYTHONPATH=$(echo "$1"/lib/python3*/*-packages)
export PATH=$1/bin:$PATH PKG_CONFIG_PATH=$1/lib/pkgconfig LD_LIBRARY_PATH=$1/lib PYTHONPATH
work=$(mktemp -d)
trap 'rm -rf "$work"' EXIT
cd "$work"
cp "$sources"/*_program.* "$sources/beach.14" .

read -ra flags <<<"$(pkg-config --cflags --libs reprise)"
read -ra fortran_flags <<<"$(pkg-config --cflags --libs reprise-fortran)"
g++ -std=c++20 -O2 ring_program.cpp -o cpp "${flags[@]}"
g++ -std=c++20 -O2 grid_program.cpp -o grid "${flags[@]}"
gcc -O2 ring_program.c -o c "${flags[@]}"
gfortran -O2 ring_program.f90 -o f90 "${fortran_flags[@]}"

# Usage: stop_run PATTERN RUN_DIRECTORY ARGUMENT... Sends SIGTERM once the output matches PATTERN.
stop_run() {
  : >output.txt
  reprise run --nodes 2 --workers 1 --checkpoint-interval 0.05 --run-directory "${@:2}" >output.txt &
  until grep -qs "$1" output.txt output/series_*; do sleep 0.002; done
  kill -TERM $!
  wait $! || (($? == 143))
  rm -rf output.txt "$2"/node-*/tls
}

for name in cpp c f90 grid py; do
  program=("./$name")
  [[ $name != py ]] || program=(/usr/bin/python3 -B ring_program.py)
  reprise run --sequential -- "${program[@]}" >"$target/expected-$name.txt"
  options=()
  [[ $name != c ]] || options=(--checkpoint-directory run-c)
  stop_run '^70 ' "run-$name" "${options[@]}" -- "${program[@]}"
  cp -r "run-$name" "$target"
done
cp -r 2.txt early.zarr "$target"

for solver in explicit implicit; do
  mkdir $solver
  cd $solver
  program=(coastal --mesh ../beach.14 --refine 2 --tiles 3 --tide-amplitude 2 --solver "$solver")
  "${program[@]}" --steps 203 --save-state spun-up.zarr
  stop_run '^460,' run -- "${program[@]}" --steps 9999999 --output-directory output
  "${program[@]}" --initial-state run --steps 300 --save-state expected.zarr
  rm -rf output/{snapshot,dump}_* run/diagnostics
  cd ..
done
tar cJf "$target/coastal.tar.xz" --owner=0 --group=0 explicit implicit

mkdir stores
cd stores
cp ../store_program.py .
/usr/bin/python3 - <<'EOF'
import numpy as np
import zarr

store = zarr.open_group("input.zarr")
store.array("missing", [1, 2, -32767, 4, 5, 6], dtype="f8", fill_value=-32767).attrs["_ARRAY_DIMENSIONS"] = ["x"]
store.array("columns", np.arange(2_400_000.0).reshape(1200, 2000), chunks=(1200, 300))
store.array("layers", np.arange(180_000.0).reshape(2, 300, 300), chunks=(1, 100, 300))
store.array("signed", np.arange(-3, 3), dtype="i1")
EOF
reprise run --sequential -- /usr/bin/python3 -B store_program.py >expected.txt
rm -r {types,bytes}_*.zarr
stop_run '^70 ' run -- /usr/bin/python3 -B store_program.py
tar cJf "$target/stores.tar.xz" --owner=0 --group=0 --exclude=diagnostics expected.txt run {types,bytes}_*.zarr
