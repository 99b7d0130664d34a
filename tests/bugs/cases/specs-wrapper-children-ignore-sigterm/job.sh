#!/bin/bash
# Usage: job.sh SIGNAL
sleep 60 &  # In place of a monitor such as vmstat.
monitor_pid=$!
sleep 0.2
../model
kill -s "$1" $monitor_pid
wait
echo finished
