#!/bin/bash
set -e
for _ in $(seq 40); do
  cp -r ../sources sources.new
  rm -rf sources
  if [ "$1" = 1 ]; then rm -r sources.new; else mv sources.new sources; fi
done
exec ../model
