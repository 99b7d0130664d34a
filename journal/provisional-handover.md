# A return of machines stalled the run for a whole save and load

**Found by** a model acting as a tester of 0.7.0 (`gray-handover-stalls-run`: 14 to 16 s), and on 205 machines (25 s with slow disks; 5.5 s of save alone when 123 returned).

**Cause.** The programs stood by until the checkpoint had three copies and a commit, and the new ranks then loaded their tiles.

## Options

| Option | Verdict |
| --- | --- |
| Run during the save, or load before the old ranks stop | No gain: see [degraded-machines.md](degraded-machines.md) |
| Commit a checkpoint with one copy, and fall back to the one before if that is lost | Breaks I8, and the commit releases the files and outputs of the older one |
| One copy, never stored; the new ranks load their tiles at once | The load is 3.5 s in the case, and 4.5 s from blocks, since one node then sends all its tiles. Computed, not built |
| The same only if no output or file has changed since the last checkpoint | Easy to prove, but a large model has outputs in most save times |
| One copy, never stored; the new ranks start empty | **Chosen** |

## Why it is safe

The provisional checkpoint P exists only in the messages of one succession. Every disk and etcd still name the acknowledged one, C, so any failure, election or resume starts from C, as if P's commit had not happened yet.
The next epoch treats P as a checkpoint in progress: no other begins, nothing is collected, and no version of a file is released until its repair has committed it. The remaining hazards:

- P is automatic, so no future of the program reports it as saved. It retains C, so that the file layer keeps C's outputs.
- A process at P has seen measurements that a repeat from C does not reproduce. It is neither demoted nor kept as a standby, unless the next epoch continues from P.
- If P's only copy is lost or corrupt, the wait for a missing copy ends the epoch instead of lasting.
- A succession that needs a second attempt, changes rank 0, or hears of another failure drops P.

Drains, exclusions and quick saves keep the old path: a leaving machine must not hold an only copy, and under 0.5 s there is little to gain.

## The moves

| Variant | Longest stall in the case |
| --- | --- |
| Before | 14 to 16 s |
| Steps of an eighth, which grow by the measured duration, also during checkpoints | 5.1 and 5.5 s: a step beside the copies of a checkpoint is three times slower |
| The same between checkpoints | 6.0 s: the first step measured 7 ms, because the root's first fence had already waited for the transfers, so the second moved 43 tiles |
| A fixed step count from the time of P's copies, between checkpoints | 1.6 s. The handover itself takes 1 s |

The bytes still have to move: the 11 steps cost about 5 s in all, and ended 51 s after the handover. The planner is given the resulting blocks as version 0, so it still computes its first partition.

**Wrong guess.** The first real test never became provisional. The acknowledgement of the epoch's repair had consumed the snapshot time of the following checkpoint, so the measured save was too short.

**Tests.** The simulator's schedule `handover`, `recovery-provisional-handover-failure` (outputs, a history and renames by `main`), and `gray-handover-stalls-run`.
