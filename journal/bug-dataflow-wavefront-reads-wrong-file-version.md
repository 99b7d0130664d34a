# A splittable task read the wrong version of a file

Cases: `dataflow-wavefront-reads-wrong-file-version`. Found by a model tester of the part `dataflow`.

## How it showed

On tiles of 128 KiB or more, tasks read old or later versions of a file that the program rewrote in each step.

## Cause

A wavefront did not set `active_task.position`, by which file calls are resolved.

## Fix

Each strip sets its task's position.

## Test

The case.

## Cost

One store for each strip.
