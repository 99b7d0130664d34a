#!/usr/bin/env bash
# Builds and tests the conda package, and leaves a channel with it in dist/conda. Needs rattler-build or micromamba.
# Usage: build-conda-package.sh [RATTLER_BUILD_OPTION...]
set -euo pipefail
cd "$(dirname "$0")/.."
work_directory=$(mktemp --directory)
trap 'rm -rf "$work_directory"' EXIT

if ! command -v rattler-build >/dev/null; then
  micromamba create --yes --quiet --prefix "$work_directory/tools" --override-channels --channel conda-forge rattler-build
  PATH=$PATH:$work_directory/tools/bin
fi
REPRISE_VERSION=$(sed -nE 's/^project\(reprise VERSION ([0-9.]+).*/\1/p' CMakeLists.txt) \
  rattler-build build --recipe packaging/conda --channel conda-forge --output-dir dist/conda "$@"
