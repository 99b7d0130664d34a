#!/usr/bin/env bash
# Builds the runtime, its bindings and the examples with conda-forge's compilers and libraries through `pip install`, and
# runs them on several nodes. Needs micromamba and etcd. Usage: check-current-toolchain.sh [BUILD_DIRECTORY]
set -euo pipefail
cd "$(dirname "$0")/.."
build=$(realpath --canonicalize-missing "${1:-build-conda}")
prefix=$build/environment

scripts/create-conda-environment.sh "$prefix" scripts/conda-packages.txt
installation=$build/installation
export PATH=$installation/bin:$prefix/bin:$PATH CONDA_PREFIX=$prefix PKG_CONFIG_LIBDIR=$prefix/lib/pkgconfig CC=gcc CXX=g++ FC=gfortran

rm -rf "$installation"
"$prefix/bin/python" -m venv --system-site-packages --without-pip "$installation"
python=$installation/bin/python
export CMAKE_BUILD_PARALLEL_LEVEL=${JOBS:-$(nproc)}
# -Og compiles faster than any other level, -O0 included.
export CXXFLAGS="${CXXFLAGS:-} -Og"
CMAKE_ARGS="-DCMAKE_PREFIX_PATH=$prefix -DCMAKE_DISABLE_FIND_PACKAGE_MPI=ON" "$python" -m pip install --quiet \
  --no-build-isolation --no-index -Cbuild-dir="$build/pip" -Ccmake.build-type=None \
  -Ccmake.define.CMAKE_IGNORE_PREFIX_PATH='/;/usr;/usr/local' .
cmake --build "$build/pip" --target mixed -- --quiet
packaging/conda/check-installation.sh "$installation" "$python"

run_program() {
  reprise run --quiet --overwrite --run-directory "$build/run" "$@" | tail -n 1 | sed -E 's/.*"checksum": ?"(\w+)".*/\1/'
}

check_program() {
  local expected actual
  expected=$(run_program --sequential -- "$@")
  actual=$(run_program --nodes 3 --workers 1 --transport tcp --checkpoint-interval 0.2 -- "$@")
  [[ $actual == "$expected" ]] || { echo "$* printed $actual on 3 nodes instead of $expected" >&2 && exit 1; }
}

PYTHONPATH=$(echo "$installation"/lib/python3.*/site-packages) "$python" -B -m unittest discover tests/python '*_test.py'
check_program "$python" -c 'import reprise; runtime = reprise.Runtime(); print(runtime.compute_checksum())'
check_program "$build/pip/bin/mixed"
check_program coastal --steps 20
check_program reprise-bench stencil --tiles 6 --steps 40 --task-us 500:500 --task-mode sleep

# From version 13 on, gfortran passes the length of a text differently than the gfortran of the test suite.
build_fortran_case() {
  gfortran -cpp "-D$2" "tests/bugs/cases/bindings-fortran-$1/model.f90" -o "$build/$1" -J"$build" -I"$installation/lib/reprise/fortran" \
    -L"$installation/lib" -lreprise -Wl,-rpath,"$installation/lib"
}
build_fortran_case cached-text "INPUTS='tide',7,trim(label(3:)),label(3:6)"
[[ $("$build/cached-text" | xargs) == "tide tide tide" ]] || { echo "reprise_get_cached got a wrong text" >&2 && exit 1; }
build_fortran_case loop-state-substring "LABEL=settings%label(9:16)"
run_program --nodes 1 -- "$build/loop-state-substring" 10 >/dev/null
label=$(reprise run --quiet --resume --run-directory "$build/run" --nodes 1 -- "$build/loop-state-substring" 20)
[[ $label == surge-a_phase020 ]] || { echo "the resumed loop printed $label instead of surge-a_phase020" >&2 && exit 1; }
