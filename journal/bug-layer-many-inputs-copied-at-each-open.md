# Tasks that read many files of the program copied one at each `open`

Cases: `layer-many-inputs-copied-at-each-open`. Found by a model tester of the part `layer`.

## How it showed

With 80 files of 2 MiB, a run took 10 s instead of 0.4 s.

## Cause

Only 64 snapshots were kept, so a cyclic use never found one.

## Fix

Snapshots on disk are kept up to a quarter of the descriptor limit, and at most 4,096. Those of removed files are
evicted, and all of them when space is short.

## Test

The case took 1.9, 3.8 and 3.8 s against its limit of 4 s, and 0.8 s on 3920f81. Its tasks now read the files in place, with no copy: see
bug-layer-growing-input-copied-each-step.md.

## Cost

Up to one more copy of these files in the node's directory.
