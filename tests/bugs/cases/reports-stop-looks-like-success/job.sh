#!/bin/bash
set -e
"$@"
cp series.txt archive.txt
touch FINISHED
