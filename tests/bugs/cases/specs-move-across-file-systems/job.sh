#!/bin/bash
# Usage: job.sh SCRATCH_DIRECTORY
stage=$(mktemp -d -p "$1")
mkdir -p "$stage/results/tables"
../model
echo 1.5 >"$stage/results/tables/level.txt"
mv "$stage/results" results
rm -r "$stage"
