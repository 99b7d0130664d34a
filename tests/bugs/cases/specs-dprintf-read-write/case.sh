# Bug: dprintf, pwritev2 and aio_write fail on an existing file that is open for reading and writing.
# Trigger: `open("progress.txt", O_RDWR|O_CREAT)` of an existing file, then `dprintf` as the first write. The same for
# `pwritev2` (Python's `os.pwritev`) and `aio_write`.
# shellcheck shell=bash source=tests/bugs/harness/scenario.sh
. "$(dirname "$0")/../../harness/scenario.sh"

build_program program program.c
for file in {plain,nodes}/{dprintf,pwritev2,aio_write}.txt; do echo "step 100" >"$file"; done
run_plain ../program "$is_control"
run_nodes ../program "$is_control"
report_result "status 0, $(join_lines plain/{dprintf,pwritev2,aio_write}.txt)" \
  "status $run_status, $(join_lines nodes/{dprintf,pwritev2,aio_write}.txt)"
