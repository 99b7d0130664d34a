# A growing file that tasks read was copied in each step

Cases: `layer-growing-input-copied-each-step`, found by a model tester of the part `layer`, and `layer-large-input-changes-while-open`, which
tests the fix.

## How it showed

`main` appended 1 MiB in each of 200 steps, and tasks read the last record. The run took 11 s, against 0.2 s in 0.4.0.

## Cause

Each new size needs a new snapshot. This was a cost of the fix of clients-task-sees-later-write.

## Fix

For a file above 256 KiB, a task gets a live descriptor: the file itself, with the size of its launch. `read`, `pread`, `lseek` and `fstat`
respect that size. The server publishes the position of each overwrite before it happens, so a read that may have raced with one is repeated
on a snapshot. Any other use of the descriptor replaces it by a snapshot first. The case now takes 0.4 s.

## Cost

One request for each `fstat` of a live descriptor.

## Rejected and left open

Extending the previous snapshot needs proof that its bytes are unchanged, and a write that no wrapper sees would then give a wrong answer.
Synchronous launches would take the parallelism from programs that are exact without them.

C streams read through calls that cannot be interposed, so they still get a copy of each version. So do mappings, locked files and child
processes.
