# A return to a later checkpoint ended with old versions of outputs

Cases: `operator-return-to-later-checkpoint-stale-output`. Found by a model tester of the part `operator`.

## How it showed

After `--resume-from step-100`, a stop and `--resume-from step-600`, the files held step 200, with status 0.

## Cause

The branch overwrote the files, but the later checkpoints stayed usable.

## Fix

The checkpoints ahead of the run [keep their versions](bug-files-extended-run-loads-later-store.md) too, on any file
system, and also of the files that the branch removes. A restored version ends the catalog's older record.

## Test

The case, and `AReturnToALaterCheckpointGetsItsVersionsBack`.

## Cost

A branch compares each output with the file that it replaces, so that equal ones are not kept twice.

## Other attempts, and what remains

Hooking only the publication passed the case and failed the test: a repeated declaration removes the later file before
its task runs. The branch also journals that file as an original, so the journal cannot say which files are the run's
own; their times do.
