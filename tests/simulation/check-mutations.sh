#!/usr/bin/env bash
# Shows that the simulator can fail. Applies each patch to a scratch copy of the sources, and expects a seed to fail with
# a message that matches the patch's "Expected:" line. That seed must pass without the patch. A "Schedule:" line
# selects the kind of fault schedule.
#
# Usage: check-mutations.sh [PATCH...]    Environment: JOBS, SEED_COUNT
set -euo pipefail

source_directory=$(cd "$(dirname "$0")/../.." && pwd)
jobs=${JOBS:-$(nproc)}
batch_size=100
[[ $# -gt 0 ]] || set -- "$source_directory"/tests/simulation/mutations/*.patch
scratch_directory=$(mktemp -d)
trap 'rm -rf "$scratch_directory"' EXIT
git -C "$source_directory" ls-files -z --cached --others --exclude-standard |
  tar -C "$source_directory" --null -T - -cf - | tar -C "$scratch_directory" -xf -
cmake -S "$scratch_directory" -B "$scratch_directory/build" -G Ninja --log-level=WARNING >/dev/null

build_simulator() { ninja -C "$scratch_directory/build" --quiet -j "$jobs" simulate_cluster >&2; }
build_simulator
mkdir "$scratch_directory/original"
cp -r "$scratch_directory"/build/{lib,test-bin} "$scratch_directory/original"

status=0
for patch_file in "$@"; do
  patch --quiet --forward --backup -d "$scratch_directory" -p1 <"$patch_file"
  build_simulator
  schedule=$(sed -n 's/^Schedule: //p' "$patch_file")
  options=(--schedule "${schedule:-mixed}" --jobs "$jobs" --fail-fast)
  expected_pattern="^seed [0-9]+: ($(sed -n 's/^Expected: //p' "$patch_file"))"
  # A batch ends at its first failure, which may be that of another check.
  output=
  for ((seed = 0; seed < ${SEED_COUNT:-3000}; seed += batch_size)); do
    output+=$("$scratch_directory/build/test-bin/simulate_cluster" "${options[@]}" --seed "$seed" \
      --count "$batch_size" || true)$'\n'
    if grep -Eq "$expected_pattern" <<<"$output"; then break; fi
  done
  if failure=$(grep -E -m1 "$expected_pattern" <<<"$output") &&
    "$scratch_directory/original/test-bin/simulate_cluster" "${options[@]}" \
      --seed "$(tr -dc 0-9 <<<"${failure%%:*}")" >/dev/null; then
    echo "caught $(basename "$patch_file"): $failure"
  else
    echo "MISSED $(basename "$patch_file"): $output"
    status=1
  fi
  while read -r path; do
    cp "$scratch_directory/$path.orig" "$scratch_directory/$path"
  done < <(sed -n 's|^+++ b/||p' "$patch_file")
done
exit "$status"
