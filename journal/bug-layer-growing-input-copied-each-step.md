# A growing file that tasks read is copied in each step (open)

Cases: `layer-growing-input-copied-each-step`. Found by a model tester of the part `layer`.

## How it showed

`main` appended 1 MiB in each of 200 steps, and tasks read the last record. The run took 11 s, against 0.2 s in 0.4.0.

## Cause

Each new size needs a new snapshot. This is a cost of the fix of clients-task-sees-later-write.

## Fix

None yet. The results are exact.

## Rejected and left open

Extending the previous snapshot needs proof that its bytes are unchanged, and writes are not reported while no task is
unfinished. Comparing them still takes quadratic time. Giving the task the file itself is what made it see later rows.
