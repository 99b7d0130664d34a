#!/usr/bin/env bash
# Tests the Python module of an existing build, compiled with the system's pybind11, against conda-forge's NumPy,
# zarr and xarray. Needs micromamba. Usage: check-current-numpy.sh [BUILD_DIRECTORY]
set -euo pipefail
cd "$(dirname "$0")/.."
build=$(realpath "${1:-build}")
prefix=$build/numpy-environment
site_directory=$(echo "$build"/lib/python3*/*-packages)

scripts/create-conda-environment.sh "$prefix" scripts/numpy-packages.txt
PATH=$build/bin:$PATH PYTHONPATH=$site_directory "$prefix/bin/python" -B -m unittest discover tests/python '*_test.py'
