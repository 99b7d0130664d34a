#!/bin/bash
# Usage: job.sh IS_CONTROL
model=$PWD/../model
[ "$1" = 1 ] || mv output output.old
mkdir case.tmp && cd case.tmp || exit
"$model"
[ "$1" = 1 ] || mv ../case.tmp ../case
echo finished >done.txt
exit 0
