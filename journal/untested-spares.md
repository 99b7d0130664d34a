# Faults that no measurement was started for

**Found by** a model acting as a tester, and in a run on 205 machines.

| Symptom | Cause | Fix | Test |
| --- | --- | --- | --- |
| A machine that returned with a slow disk was offered a rank every 13 s, missed the promise, and stalled all for 6 s | A slow disk counted only with an overdue checkpoint, which a spare does not cause | A spare gets a rank only after its first write, and not while its last one took 2 s. The status names it | `gray-slow-returned-node-repeats-handovers` |
| A node that lost its rank for missed heartbeats was at once an ordinary spare | Nothing started its link test | It tests its link when it becomes a spare, and gets no rank while it is suspect | `Culprits.ASuspectSpareGetsNoRank` |
| Rank 0's link dropped large packets, and checkpoints stopped without a message | Only a late heartbeat started link tests | All nodes test their links every 30 s while a checkpoint is overdue or a copy is missing | `gray-small-packets-block-delivery` |

**Not done.** A spare that has been idle from the start is still not tested. Periodic tests would interrupt three active nodes each time, and a test at the promotion would add about 3 s to every recovery.
