#!/bin/bash
# Usage: job.sh IS_CONTROL
set -e
mkdir case
cp ../build/model ../build/libphysics.so case/
[ "$1" = 0 ] || exec ../build/model
exec case/model
