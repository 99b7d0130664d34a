# The harness of the cases that are shell scripts. A case runs its commands directly in the directory `plain`, and under
# `reprise run` in the directory `nodes`. The exit statuses are those of verdict.py.
# shellcheck shell=bash disable=SC2034  # The cases read the variables.
set -u
prefix=$1
is_control=$([ "${2:-}" = --control ] && echo 1 || echo 0)
case_arguments=("${@:2}")
source_directory=$(dirname "$0")
shared_source_directory=$source_directory/../../programs
work_directory=$PWD
python=/usr/bin/python3
run_options=(--nodes 2 --workers 1)
mkdir plain nodes

abort_scenario() {
  echo "expected a scenario that can be carried out; got: $1"
  exit 12
}

# report_result EXPECTED ACTUAL
report_result() {
  echo "expected $1; got $2"
  [ "$1" = "$2" ] && exit 10
  exit 11
}

# report_stop EXPECTED: the run has given no wrong answer, but an error that no promise allows.
report_stop() {
  echo "expected $1; got: $(tail -n 1 nodes.err)"
  exit 13
}

# expect_refusal TEXT: with the trigger, run_nodes must have ended with status 1 and an error that contains TEXT.
expect_refusal() {
  [ "$is_control" = 1 ] || report_result "status 1, $1" "status $run_status, $(grep -F -o -m 1 "$1" nodes.err)"
}

# Starts the case again as a user whom permissions restrict, from copies that this user can read.
drop_privileges() {
  [ "$(id -u)" = 0 ] || return 0
  local directory=bugs/cases/${source_directory##*/}
  mkdir -p bugs/cases unprivileged
  cp -a "$prefix" prefix
  cp -a "$source_directory" bugs/cases
  cp -a "$shared_source_directory" "$source_directory/../../harness" bugs
  chown -R 65534:65534 .
  cd unprivileged || abort_scenario "cannot enter the directory"
  exec setpriv --reuid=65534 --regid=65534 --clear-groups env HOME=/nonexistent \
    PKG_CONFIG_PATH="$work_directory/prefix/lib/pkgconfig" \
    bash "$work_directory/$directory/case.sh" "$work_directory/prefix" "${case_arguments[@]}"
}

# build_program OUTPUT SOURCE [OPTION...]: SOURCE is a file of the case, or else a shared one.
build_program() {
  local source=$source_directory/$2 compiler=gcc package=reprise flags
  [ -f "$source" ] || source=$shared_source_directory/$2
  [[ $source != *.f90 ]] || compiler=gfortran package=reprise-fortran
  read -ra flags < <(pkg-config --cflags --libs $package)
  $compiler -O1 -o "$work_directory/$1" "$source" "${@:3}" "${flags[@]}" || abort_scenario "cannot build $2"
}

# Writes plain.out and plain.err.
run_plain() {
  (cd plain && timeout -k 2 20 "$@") >plain.out 2>plain.err || abort_scenario "the plain run failed: $(tail -n 1 plain.err)"
}

# Writes nodes.out and nodes.err, and sets run_status, which is 124 after timeout_seconds.
run_nodes() {
  (cd nodes && timeout -s INT -k 10 "${timeout_seconds:-20}" "$prefix/bin/reprise" run "${run_options[@]}" --quiet \
    --overwrite --run-directory "$work_directory/run-directory" -- "$@") >nodes.out 2>nodes.err
  run_status=$?
  tail -n 4 nodes.err | cut -c 1-300
}

# Prints the files, or standard input, as one line.
join_lines() { cat "$@" 2>/dev/null | tr -c '[:print:]\n' '?' | paste -s -d '|'; }
