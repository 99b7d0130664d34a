#!/usr/bin/env bash
# Creates a conda-forge environment with the packages of a list, unless it exists with those already. Needs micromamba.
# The versions are those of the file that has the list's name with -pins.txt instead of -packages.txt.
# CONDA_VERSIONS=newest takes the newest ones instead, and CONDA_VERSIONS=update also writes them to that file.
# Usage: create-conda-environment.sh PREFIX PACKAGE_LIST
set -euo pipefail
prefix=$1
lists=("$2")
pins=${2%-packages.txt}-pins.txt
versions=${CONDA_VERSIONS:-pinned}

if [[ $versions == pinned ]]; then
  lists+=("$pins")
  if cat "${lists[@]}" | cmp --silent - "$prefix/requested-packages.txt"; then exit 0; fi
fi
rm -rf "$prefix"
micromamba create --yes --quiet --prefix "$prefix" --override-channels --channel conda-forge "${lists[@]/#/--file=}"
cat "${lists[@]}" >"$prefix/requested-packages.txt"
if [[ $versions == update ]]; then
  jq --raw-output '"\(.name)==\(.version)"' "$prefix"/conda-meta/*.json | LC_ALL=C sort >"$pins"
fi
