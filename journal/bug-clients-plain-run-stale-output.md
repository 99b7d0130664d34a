# A directly started program read the previous job's output

Cases: `clients-plain-run-stale-output`, `reports-direct-start-stale-store`. Found by a model tester of the part
`clients`.

## How it showed

Started as `./program`, `main` read the old file after the launch that replaces it.

## Cause

The wait was in the preloaded library, which only an agent loads.

## Fix

Nothing can detect a conflict there, so a direct start has synchronous outputs: see
bug-clients-task-misses-earlier-output.md.

## Test

The cases.

## Cost

In a direct start, each launch with an output and each `save_fields` waits for all earlier tasks and for its file.
