# Bug: dlopen deadlocks if the library's initializer waits for a thread that reads a file.
# Trigger: a plugin or Python extension loads its tables in a static initializer on another thread (`std::async`,
# `std::thread` or OpenMP), and that thread is the process's first caller of an interposed function such as `fgets`.
# shellcheck shell=bash source=tests/bugs/harness/scenario.sh
. "$(dirname "$0")/../../harness/scenario.sh"

build_program program program.c -ldl
policy=async
[ "$is_control" = 1 ] && policy=deferred
c++ -shared -fPIC -pthread -DLAUNCH_POLICY=$policy -o plugin.so "$source_directory/plugin.cpp" ||
  abort_scenario "cannot build plugin.cpp"
echo 7 | tee plain/table.txt >nodes/table.txt
run_plain ../program
timeout_seconds=15 run_nodes ../program
report_result "status 0, $(join_lines plain.out)" \
  "status $run_status, $(join_lines nodes.out)"
