#!/usr/bin/env bash
# Runs the tests of a build, and says which were skipped. With CI=true, a skipped test is a failure.
# Usage: run-tests.sh BUILD_DIRECTORY [CTEST_OPTION...]
set -uo pipefail
build=$1
shift

# ThreadSanitizer overwrites the shadow of such an allocation instead of remapping it, after which each page would fault
# twice and flush the TLB of every thread. The limit excludes the threads' stacks.
export TSAN_OPTIONS=clear_shadow_mmap_threshold=4000000:${TSAN_OPTIONS:-}
ctest --test-dir "$build" --output-on-failure --no-tests=error --output-junit results.xml "$@"
status=$?
skipped_count=$(grep --count '<skipped' "$build/results.xml")
if ((skipped_count > 0)); then
  echo "The $skipped_count tests above that did not run need root, with the privilege to create namespaces," \
    "or the packages of 'scripts/install-packages.sh launch'. $build/results.xml has the reason for each."
  [[ ${CI:-} != true ]] || status=1
fi
exit "$status"
