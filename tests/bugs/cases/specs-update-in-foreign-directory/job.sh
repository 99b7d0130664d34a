#!/bin/bash
set -e
job_count=$(cat project/job_count)
echo $((job_count + 1)) >project/job_count
exec ../model
