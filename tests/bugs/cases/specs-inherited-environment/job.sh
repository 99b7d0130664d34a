#!/bin/bash
set -e
../model
echo 1.5 >level.txt
mkdir queue
env -0 >queue/environment  # What sbatch stores with a job.
