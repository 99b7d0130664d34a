#!/usr/bin/env bash
# Usage: create-case-fixtures.sh PREFIX DIRECTORY
# Saves whole case directories of the release that is installed in PREFIX, in cases.tar.xz. Never replace an existing one.
# The release must have `reprise drain`.
set -euo pipefail
# Private namespaces keep this machine's name and paths out of the archive.
if [[ $1 != --isolated ]]; then exec unshare --map-root-user --uts --net --mount "$0" --isolated "$@"; fi
sources=$(realpath "$(dirname "$0")")
prefix=$(realpath "$2")
target=$(realpath "$3")
work=/srv
hostname localhost
ip link set lo up
mount -t tmpfs tmpfs $work
cd $work
cp -a "$prefix" reprise
cp "$sources"/{case,input}_program.cpp .
export PATH=$work/reprise/bin:/usr/bin:/bin PKG_CONFIG_PATH=$work/reprise/lib/pkgconfig
read -ra flags <<<"$(pkg-config --cflags --libs reprise)"
g++ -std=c++20 -O2 case_program.cpp -o program "${flags[@]}"
g++ -std=c++20 -O2 input_program.cpp -o input_program "${flags[@]}"
options=(--workers 1 --checkpoint-interval 0.05 --keep-checkpoints 3 --run-directory run)

enter_case() {
  mkdir "$work/$1"
  cd "$work/$1"
  echo 100 >friction.txt
  echo 7 >incoming.txt
}

# Usage: stop_run SIGNAL LINE OPTION... Sends SIGNAL once standard output has that line.
stop_run() {
  : >stdout.txt
  env --default-signal=INT reprise run --nodes 3 "${options[@]}" "${@:3}" -- ../program 160 >>stdout.txt &
  until grep -qs "^$2 " stdout.txt; do sleep 0.002; done
  kill "-$1" $!
  wait $! || (($? > 128))
}

# Usage: run_nodes STEP_COUNT OPTION...
run_nodes() {
  local pids=()
  for index in 0 1 2; do
    reprise node --hosts 127.0.21.1,127.0.21.2,127.0.21.3 --port 21100 --index $index --secret-file ../secret \
      "${options[@]}" "${@:2}" -- ../program "$1" >>stdout.txt &
    pids+=($!)
  done
  for pid in "${pids[@]}"; do wait "$pid"; done
}

# Makes stdout.txt the output from the first step to the last one of the branch.
prepend_parent_output() {
  local line_count
  line_count=$(tail -n 1 stdout.txt | cut -d ' ' -f 1)
  head -n "$line_count" ../expected/stdout.txt >stdout.txt
}

enter_case expected
../program 160 >stdout.txt
enter_case stopped
stop_run TERM 70
enter_case interrupted
stop_run INT 70
enter_case shared
stop_run TERM 70 --checkpoint-directory saved
enter_case finished
reprise run --nodes 3 "${options[@]}" -- ../program 80 >stdout.txt
enter_case shrunk
reprise run --nodes 5 "${options[@]}" -- ../program 40 >stdout.txt
reprise run --nodes 2 "${options[@]}" --resume -- ../program 80 >>stdout.txt
enter_case nodes
(umask 077 && head -c 32 /dev/urandom | base64 >../secret)
run_nodes 40
run_nodes 80 --resume
enter_case finished_branch
reprise run --nodes 3 "${options[@]}" -- ../program 80 >stdout.txt
reprise run --nodes 2 "${options[@]}" --resume-from step-40 -- ../program 70 >stdout.txt
prepend_parent_output
enter_case stopped_branch
reprise run --nodes 3 "${options[@]}" -- ../program 90 >stdout.txt
stop_run TERM 62 --resume-from step-40
prepend_parent_output
# Only nodes that were added hold the checkpoints. The program is slower, so that it outlasts the changes.
enter_case drained
sed 's/usleep(2000)/usleep(80000)/' ../case_program.cpp | g++ -std=c++20 -O2 -x c++ - -o ../slow_program "${flags[@]}"
reprise run --nodes 2 "${options[@]}" -- ../slow_program 160 >stdout.txt &
until grep -qs "^2 " stdout.txt; do sleep 0.002; done
reprise resize --run-directory run --nodes 5
reprise drain --run-directory run 0 1
until grep -qs "^70 " stdout.txt; do sleep 0.002; done
kill $!
wait $! || (($? > 128))
mkdir "$work/loaded"
cd "$work/loaded"
python3 -c 'import numpy, xarray
xarray.Dataset({"depth": (("y", "x"), [[1, 2, numpy.nan], [4, 5, 6]])}).to_zarr(
    "input.zarr", encoding={"depth": {"_FillValue": -9999.0, "chunks": (1, 3)}})'
reprise run --nodes 2 "${options[@]}" -- ../input_program 3 >stdout.txt

cd "$work"
tar cJf "$target/cases.tar.xz" --owner=0 --group=0 --exclude={diagnostics,tls,pinned-code} \
  expected stopped interrupted shared finished shrunk nodes finished_branch stopped_branch drained loaded
