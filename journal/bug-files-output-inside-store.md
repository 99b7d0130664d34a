# A store inside the previous one ended the run

Cases: `files-output-inside-store`. Found by a model tester of the part `files`.

## How it showed

`save_fields` to `day.zarr` and then to `day.zarr/tracers` failed.

## Cause

Only the versions of one path were ordered. The inner output created the outer directory before that store was
published.

## Fix

Such a launch asks for synchronous outputs: see bug-clients-task-misses-earlier-output.md.

## Test

The case.

## Cost

One recovery, and a barrier for each later output.
