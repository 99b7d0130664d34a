#!/bin/bash
set -e
for _ in 1 2 3; do
  cp -r ../diagnostics sources.new
  rm -rf sources
  mv sources.new sources
done
exec ../model
