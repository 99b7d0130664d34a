#!/bin/bash
# Usage: job.sh IS_CONTROL
set -e
log=model.log
[ "$1" = 1 ] || { mv model.log model.log.1 && log=model.log.1; }
gzip $log
exec ../model
