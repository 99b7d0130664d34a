#!/bin/bash
# Usage: job.sh IS_CONTROL
set -e
model=../model
[ "$1" = 0 ] || model=$PWD/model
mkdir -p case
cd case
sleep 0.3  # The preparation of the case.
$model
echo finished
