#!/bin/bash
# Usage: job.sh IS_CONTROL
set -e
../model
echo header >table.txt
[ "$1" = 0 ] || exit 0
# shellcheck disable=SC2016  # The inner shell expands them.
unshare --mount sh -ec '
  echo row >>table.txt
  mount --no-mtab --bind -o ro "$PWD" "$PWD"
  cd "$PWD"
  if echo refused >>table.txt || rm table.txt; then exit 1; fi
  cat table.txt'
