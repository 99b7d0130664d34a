#!/bin/bash
# Usage: job.sh CONTAINER_COMMAND...
set -e
../model
"$@" sh -c 'echo row >>table.txt'
