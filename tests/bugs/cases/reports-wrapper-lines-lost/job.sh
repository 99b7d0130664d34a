#!/bin/bash
"${@:2}"
status=$?
if [ "$1" = trigger ]; then
  echo "the model has ended"
  echo "the job has ended"
fi
exit "$status"
