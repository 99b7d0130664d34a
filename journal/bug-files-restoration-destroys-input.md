# A new rank 0 restored an output over the run's input

Cases: `files-restoration-destroys-input`. Found by a model tester of the part `files`.

## How it showed

The program read `restart.txt`, which a task later rewrote. After the loss of rank 0, the next recovery stopped because
that version was not kept.

## Cause

Only the writer journals an original when a launch replaces it, and the declaration forgets that the program has read
the path.

## Fix

Any other process remembers those originals. Rank 0 journals them permanently before its epoch restores outputs.

## Test

The case.

## Cost

None.

## Other attempts, and what remains

Skipping a path that already has an entry failed: the installation may add one first, which expires.
