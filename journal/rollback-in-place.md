# Rollback in place: a design, not built

**Problem.** A recovery replaces every survivor's process, so each repeats the set-up or promotes a follower, reloads all tiles, and records its traces again.

**What it could gain.** `coastal --refine 3` ran on 7 nodes and 2 spares of one 8-core machine, with a kill every 3 s. The times are from the
coordinator's events in four epochs of one run. An epoch of 3 s made the progress of 1.7 to 2.1 s.

| Part of an epoch | Seconds | Saved in place |
| --- | --- | --- |
| The new epoch, the start and the restore | 0.08 to 0.10 | About half: the spare still loads its tiles |
| A lower rate in the first second: new connections, recording, linking, and the repair of copies. Estimated from positions | About 0.3 | The survivors' part. The spare's recording still delays them |
| Three checkpoints | 0.2 by their CPU time; longer runs imply more | None |
| Repeated work: half an interval, and the 0.15 to 0.35 s until a checkpoint is acknowledged | About 0.6 | None |

So it gains at most 0.3 s for each failure here. On 800 machines the new epoch and the start take 0.8 s of 9, and on 32 the first second has 75% of the usual rate
([recovery-timeline.md](recovery-timeline.md)). It cannot reach R2 or R3 alone, and was put behind the cost of a checkpoint.

A shorter interval cannot replace it. With a kill every 3 s and a checkpoint that loses 0.05 s, intervals of 1 s lose 0.65 s to checkpoints and repeated work, and the best interval, 0.55 s, loses 0.55.
With the 0.22 s that [pacing could not lower](checkpoint-pacing.md), a cost of 2% needs 11 s between checkpoints, and a loss of 4 s needs 3.5 s.

## Design

`main` cannot go back, but a survivor does not need it to. It has already issued everything between the checkpoint and the failure.

1. The stream keeps its fragments since the last acknowledged checkpoint: a fragment's id, its argument bytes, and the calls that create and
   destroy fields, subsets and futures. Their recordings and handles are pinned. Beyond a byte bound the log is dropped, and a recovery is today's.
2. At the end of an epoch the issuing thread stops inside its current call, as for a demotion. It drains the running tasks and discards the
   window, the collectives, the early arrivals and the transport.
3. It keeps its tiles' memory and reloads from its own copy only those whose write version is after the checkpoint. It invalidates all copies of other nodes' elements.
   Recordings hold pointers and ranks, so they survive if a spare takes the lost rank. Otherwise they are discarded, as after a migration.
4. It releases the log again under the checkpoint's tile map, and then returns to `main`. Waits in the log block as they did, and their values must equal
   those that `main` received. Output tasks run again, as today. Code outside tasks does not, so nothing is printed or written twice.
5. The spare's follower runs `main` from the checkpoint. I2 lets it analyze while the others replay. Trace boundaries must agree (I4), so either all nodes reset the
   dictionary at each checkpoint's position and keep only the compiled shares, or the spare loads a survivor's dictionary.

The open difficulties are the boundaries of step 5, the loss of rank 0, whose successor has only private copies of the files that `main` wrote after the checkpoint,
and the numbering of printed lines. The first version should fall back to today's recovery when rank 0 is lost.

The same log is half of a local recovery. With the frames sent since the checkpoint, only the spare would repeat work, without waiting for any message.
A node of the main job is in tasks for a quarter of a step, so that would repeat an interval in a quarter of its time, and allow intervals twice as long.
It is the only design found that meets R1 and R2 together. [fast-recovery.md](fast-recovery.md) measured its prototype on local nodes, where it gains little.
