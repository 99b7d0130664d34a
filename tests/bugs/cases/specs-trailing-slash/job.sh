#!/bin/bash
# Usage: job.sh IS_CONTROL
../model
[ "$1" = 0 ] || exit 0
mv history.nc archive/ || { mkdir archive && mv history.nc archive/; }
mv input/ input.old
rmdir empty/.
exit 0
