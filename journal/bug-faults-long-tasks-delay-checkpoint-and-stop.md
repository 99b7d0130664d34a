# Long tasks delay a checkpoint and a stop by minutes

Case: faults-long-tasks-delay-checkpoint-and-stop. Found by a model tester of the part `faults`.

**Symptom.** With tasks of 200 ms, the first checkpoint took 100 s and a stop 183 s.

**Cause.** A checkpoint starts where the foremost node's issuing is. The limit on operations in flight follows the past rate, so it admitted 1,024 long tasks at the start, and a whole
window after any phase of short ones. A node with little work was also up to 12 launches over all tiles ahead, or 60 to 300 ms of short tasks.

**Fix.** `LongTaskLimit` keeps a cost for each task type that is new or slow, and limits their sum in flight to one second. The skew limit's least interval is one tile count
instead of four, and it returns to that interval at the first launch of a type. The case now stops within 15 s of SIGTERM.

**Tried.** A slow start of the general limit handles only the first long phase. A floor of 4 operations for each worker would serialize nodes that exchange halos, so they keep 64.
Charging time only to the oldest operation missed long tasks, because one batch of 64 ran before the next clock read.

**Regression of the first version.** Its floor counted all operations in flight, so independent long tasks that were far apart in the stream ran nearly one after another, 2 to 5 times
slower (engine-long-task-limit-serializes, found by a model tester). The floor now counts in multiples of the longest task, and is 64 while a worker is idle.
Its five runs of 3 to 10 s remain 1.2 to 1.9 times slower than with the former initial window of 1,024 operations, since a window of seconds cannot see distant independent work.

**The simulator's schedule `spare`** failed 10 of 400 seeds with migrations for the same reason: a random map puts all tiles on one node, a step takes 4 s, and the idle nodes were
several steps ahead. With the shorter interval 1 of 200 fails (seed 128), where three fragments of skew and the floor of 64 operations still exceed its 14.5 s. Its limit is unchanged.

**Tests.** `LongTasks.DoNotFillTheWindowAfterAPhaseOfShortOnes`, `LongTasks.DelayAStopLittleIfANodeHasNone`.

**Cost.** A new type's first tasks are issued fewer at a time. Slow loops have up to four times as many collectives of the skew limit.

**Limit.** The delay is still a few fragments, since boundaries may not depend on time, and one index launch is never split.
bug-engine-known-type-delays-stop.md has the later fixes, which the table predates. A stop gives up its final checkpoint after 150 s, so that the
Slurm script can still requeue the job (`LargeIndexLaunch.DoesNotBlockSigterm`). A stop that took longer used to get that checkpoint.

| Program, with SIGTERM after 15 s | Seconds until the stop |
| --- | --- |
| 3 nodes, 2 workers, 64 tiles, 200 ms | 8 |
| 3 nodes, 1 worker, 12 tiles with halos, 200 ms | 12 |
| 3 nodes, 2 workers, 8 tiles, 200 ms after 1.6 million short tasks of another type | 17 |
| The same, but the short tasks have the same type | Over 100 |
| 4 nodes, 1 worker, 2 tiles, 200 ms | 25 |
| 3 nodes, 2 workers, 8 tiles, 1 s | 31 |
| 1 node, 1 worker, 8 tiles, 1 s | 97 |
