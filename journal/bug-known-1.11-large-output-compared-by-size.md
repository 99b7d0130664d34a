# At a restart, an output above 1 MiB was compared only by size

Cases: `known-1.11-large-output-compared-by-size`. Found by the review of known bugs, and reproduced by a model tester.

## How it showed

A delivered file with 7 overwritten bytes stayed corrupt, and its copies were released.

## Cause

A threshold that saved the reads.

## Fix

The threshold is gone. Every file is compared with the checksums of its blocks.

## Test

The case.

## Cost

Each epoch reads all delivered outputs that have copies, in the background. The program waits for that at its end, and
when it uses an output.
