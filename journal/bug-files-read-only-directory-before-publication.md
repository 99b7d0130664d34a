# Making a directory read-only ended the run

Cases: `files-read-only-directory-before-publication`. Found by a model tester of the part `files`.

## How it showed

`chmod` of a directory was followed by "cannot publish output file".

## Cause

The change did not wait for the outputs below it.

## Fix

On rank 0, it does.

## Test

The case.

## Cost

That wait.
