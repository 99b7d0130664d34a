#!/bin/bash
# Usage: job.sh IS_CONTROL MOUNT_PARENT
set -e
../model
echo header >table.txt
[ "$1" = 0 ] || exit 0
# shellcheck disable=SC2016  # The inner shell expands them.
unshare --mount sh -ec '
  mount --no-mtab --bind . "$0/data"
  mount --no-mtab -t tmpfs none "$0/scratch"
  cd "$0/data"
  wc -l <table.txt >"$0/scratch/count"
  cat "$0/scratch/count" >>table.txt' "$2"
