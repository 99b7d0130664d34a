# Bug: A program that the run copies or builds does not find its libraries through $ORIGIN on the other nodes.
# Trigger: a wrapper script copies the model and its library into the case directory, to pin the version, and starts
# that copy. Its RUNPATH is `$ORIGIN`, as in relocatable CMake, Spack and conda builds.
# shellcheck shell=bash source=tests/bugs/harness/scenario.sh
. "$(dirname "$0")/../../harness/scenario.sh"

mkdir build
cc -shared -fPIC -o build/libphysics.so "$source_directory/physics.c" || abort_scenario "cannot build physics.c"
build_program build/model model.c -Lbuild -lphysics "-Wl,-rpath,\$ORIGIN"
run_plain bash "$source_directory/job.sh" "$is_control"
run_nodes bash "$source_directory/job.sh" "$is_control"
report_result "status 0, $(join_lines plain.out)" "status $run_status, $(join_lines nodes.out)"
