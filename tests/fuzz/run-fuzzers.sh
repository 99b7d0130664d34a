#!/bin/sh
# Usage: tests/fuzz/run-fuzzers.sh [SECONDS_PER_TARGET [JOBS]]
# Needs clang and libclang-rt-dev. Corpora, logs and failing inputs are in build-fuzz/runs/TARGET/.
set -eu
cd "$(dirname "$0")/../.."
seconds=${1:-300}
jobs=${2:-$(nproc)}

cmake -G Ninja --log-level=WARNING -B build-fuzz -DCMAKE_C_COMPILER=clang -DCMAKE_CXX_COMPILER=clang++ \
  -DCMAKE_BUILD_TYPE=Sanitize -DCMAKE_CXX_FLAGS_SANITIZE='-O1 -D_GLIBCXX_ASSERTIONS -fsanitize=fuzzer-no-link' \
  -DREPRISE_SANITIZERS=address,undefined
cmake --build build-fuzz --parallel "$jobs" --target fuzzer

# setarch turns off address randomization, with which the sanitizers may fail to start.
# shellcheck disable=SC2016
setarch -R build-fuzz/bin/fuzzer | xargs -P "$jobs" -n 1 sh -c '
  directory=build-fuzz/runs/$1
  mkdir -p "$directory/corpus"
  REPRISE_FUZZ_TARGET=$1 setarch -R nice -n 19 build-fuzz/bin/fuzzer -max_total_time="$0" -rss_limit_mb=1024 \
    -malloc_limit_mb=64 -timeout=20 -artifact_prefix="$directory/" "$directory/corpus" > "$directory/log" 2>&1
  status=$?
  echo "$1: exit status $status; $(tail -n 1 "$directory/log")"
  exit "$status"' "$seconds"
