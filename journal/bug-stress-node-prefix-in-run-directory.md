# Every node wrote the program's files named `node-*`

Cases: `stress-node-prefix-in-run-directory`. Found by a model tester of the part `stress`.

## How it showed

With `--run-directory .`, `node-levels.txt` had each row once for each node.

## Cause

Every such name in the run directory was a direct path.

## Fix

Only `node-` with digits is.

## Test

The case.

## Cost

None.
