# A stop or a checkpoint was delayed, or stopped too much

The signal or the candidate position waited for tasks, hosts or streams.

## A node without tiles delayed a stop by thousands of steps

Case: engine-idle-node-delays-stop. Found by a model tester of the part `engine`.

**Symptom.** After tasks of one type had become long, SIGTERM got no checkpoint for minutes.

**Cause.** A checkpoint starts where the foremost node is. The skew limit chose its rounds by time alone, so with tasks of under a microsecond a round had thousands of steps.

**Fix.** A round has at most one task for each tile and 200 µs of its nominal duration: about 100 for each tile with shared memory, 500 with sockets, and 2,500 on 800 nodes.

**Rejected.** A bound that does not grow with the node count. A round through a deep tree can take several steps.

**Cost.** Programs with over 5,000 tasks a second for each tile start more collectives. The bound is in tasks, like that of bugs-stop-signals.md#tasks-that-become-long-or-take-seconds-and-exchange-halos-cost-a-stop-its-final-checkpoint.

## Tasks that become long, or take seconds and exchange halos, cost a stop its final checkpoint

Cases: engine-known-type-delays-stop and engine-halo-tasks-delay-stop. Found by a model tester of the part `engine`.

**Symptom.** SIGTERM ended the run after 150 s without a final checkpoint.

**Causes.** A checkpoint starts where the foremost node's issuing is.

1. Every limit followed measured durations, so a type whose tasks turned long had filled the window of 8,192 operations before one of them returned.
2. With halos or an idle worker, the floor was 64 operations or 64 tasks, whatever their duration.
3. A stop was proposed only after the checkpoint in progress was acknowledged. Issuing had advanced by then, so the stop waited for two windows.

**Fix.**

1. `UnfinishedTaskLimit` admits 128 unfinished tasks for each tile or worker of a node. That is 3.5 steps of `dunmere`.
2. Beyond 20 s of work, and before a type's first task has returned, the floor is 4 tasks for each worker or 2 for each tile.
3. A stop has a `StreamBarrier` of its own, and is proposed at once.

Both cases now stop 65 to 80 s after SIGTERM.

**Failed attempt.** Proposing the stop on the checkpoints' barrier, once node 0 had begun the previous checkpoint, ended 3 of 5 runs as "diverged": a
slower node had not reached that checkpoint, and the new proposal replaced it.

**Regression.** With the lower floors, clients-pool-reads-output-hang hung: rank 0 waited in a launch for the tasks of a node whose `main` was waiting, outside the runtime, for rank 0 to
reach a file call. Both new limits now yield once a node has waited for a peer for 1 s, or for four of its own tasks' durations.

**Rejected.**

- A limit on the distance from the oldest unfinished task serializes independent long tasks that are far apart in the stream.
- A checkpoint behind the issued tasks, at the first boundary after the last started one. It needs the futures, fields and loop mark of a past position, and
  it gives no bound either: a node whose tasks stay short has run its whole window before any node knows that others are long.
- Fewer open rounds in the skew limit. An inner node of the tree with one worker forwards a round only between tasks, so one round can take several steps.

**Tests.** The cases, `LongTasks.OfAKnownTypeDoNotFillTheWindow` and `Stop.DuringAnotherCheckpointCanBeResumed`.

**Cost.** A counter for each worker. `dunmere` and `stencil` are equal within the noise of a loaded machine (three pairs in seven configurations).
A chain of over 4 tasks for each worker that takes over 20 s hides later independent tasks from idle workers. bugs-scheduling-and-divergence.md#ensemble-members-ran-almost-serially has the same for short tasks.

**Limit.** The bound is in tasks, not in seconds. No runtime can know that the next task will be long, so one that has issued N tasks ahead waits for N long ones; fragment
boundaries may not depend on time either. Tasks that jump from microseconds to over a second, or fragments of over 150 s, still cost a stop its final checkpoint.
So can the jump to 200 ms if some node neither has such tasks nor depends on one, because it is up to three rounds of the skew limit ahead (bugs-stop-signals.md#a-node-without-tiles-delayed-a-stop-by-thousands-of-steps bounds them).

## A task that joined a slow thread restarted the run

Cases: `engine-slow-task-is-a-failure`. Found by a model tester of the part `engine`.

### How it showed

An output task joined a helper thread for 4 s while `main` looked up the file. The run restarted with synchronous
outputs.

### Cause

The `StallDetector` took any wait in a futex for a deadlock.

### Fix

A task that joins a thread counts as blocked only if that thread is.

### Test

The case.

### Cost

None.

### Rejected and left open

Requiring that every running task is blocked brought the Python deadlocks back: the other workers poll for their turn,
so they never look blocked.

Open: a task that waits 2 s for a future, a pool or another task's `lock_library` still causes that recovery. The
results are exact.

## A large wait after request_checkpoint deadlocks

Case: faults-large-wait-after-checkpoint-deadlocks. Found by a model tester of the part `faults`.

**Symptom.** `request_checkpoint()` and a `wait` for 48 MiB hung with no message.

**Cause.** Node 0 blocked on the full queue of its wait log without moving messages. The thread that drains the queue waited for the other nodes' reports, and those nodes for a
message in node 0's send queue.

**Fix.** `Stream::append_log` appends pieces of 64 KiB, and runs the event loop while the queue is full.

**Test.** The case, which depends on timing. **Cost.** None.

## Long tasks delay a checkpoint and a stop by minutes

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
bugs-stop-signals.md#tasks-that-become-long-or-take-seconds-and-exchange-halos-cost-a-stop-its-final-checkpoint has the later fixes, which the table predates. A stop gives up its final checkpoint after 150 s, so that the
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

## A short loop never gets a checkpoint, and ignores SIGTERM

Case: faults-loop-without-checkpoints. Found by a model tester of the part `faults`.

**Symptom.** A loop with `register_loop_state` or `flush_launches`, a few launches and no wait ran without any checkpoint.

**Cause.** A checkpoint starts only at a candidate: the end of a fragment at a launch, or certain calls. Other calls end fragments without being
candidates, and restart the chunker, so a short step never reached one. The replication of a future, a large `write` and the collection of keys do the same.

**Fix.** The tracer counts the fragments since the last candidate. After two, the next launch ends its fragment. That is a function of the stream, and
stored digests do not cover boundaries.

**Rejected.** Making those calls candidates. `flush_launches` takes no position, so a resume could not find it after a `destroy`, which changes the digest.

**Test.** `ShortLoop.StopsAtACheckpointFromWhichItResumes`.

**Cost.** Such a loop has three fragments in two steps instead of two.

## SIGTERM to one node stops a run that has spares

Case: faults-sigterm-to-one-node-stops-run. Found by a model tester of the part `faults`.

**Symptom.** With one active node and two spares, the shutdown of the active machine stopped all three.

**Cause.** The coordinator compared the signalled nodes with the active ones only.

**Fix.** The run stops if most of the present nodes, spares included, have the signal. It also stops if most active ones have it and the rest may be no quorum, or may lack a copy.

**Failed attempt.** The first version asked only for a quorum. A model tester signalled the 3 active nodes of 7, which held all copies, and the spares waited for ever
(engine-sigterm-to-active-nodes-hangs).

**Test.** The case. **Cost.** A user who signals only the one or two active nodes of a run with more spares now gets a recovery.

## The launcher ignored SIGTERM while most hosts were cut off

Case: launchers-srun-sigterm-hangs. Found by a model tester of the part `launchers`.

**Symptom.** Under Slurm, it kept running for minutes.

**Cause.** Agents without a quorum exit without an outcome, and the launcher waited for every connection to close.

**Fix.** After SIGTERM, it ends once no agent has sent an event for three failure timeouts.

**Tests.** The case.

**Cost.** None.

## SIGTERM to three adjacent nodes takes all copies of a pack

Case: ledgers-sigterm-to-adjacent-nodes-hangs. Found by a model tester of the part `ledgers`.

**Symptom.** The others waited for the three nodes, and named the missing file.

**Cause.** Signalled nodes left as failed ones do, and copies are on consecutive machines.

**Fix.** Under `reprise node`, once three nodes have the signal, each leaves as before but keeps its storage server for 20 s. The next epoch restores from it and rebuilds the copies.

**Rejected.** A stop of the whole run would also end those whose signalled nodes are not adjacent, which recover.

**Cost.** Such nodes exit 20 s later.

**Limit.** If the restart and the repair take longer than that, the run waits for those nodes as before.

## SIGTERM to one survivor ends the others

Case: ledgers-sigterm-to-survivor-stops-all. Found by a model tester of the part `ledgers`. 0.4.0 has it too.

**Symptom.** While a quorum's agents were down, one signalled node made the other survivors exit with 143.

**Cause.** It took the signal and the refused connections for the end of the run, and announced that as the outcome.

**Fix.** It exits alone, unless a state file records the end.

**Cost.** None.

## Ctrl-C does not end a run whose standard error is blocked

Case: stress-sigint-blocked-stream. Found by a model tester of the part `stress`.

**Symptom.** With `2>&1 | less` and a full pipe, SIGINT had no effect.

**Cause.** The launcher reads SIGINT from a signalfd, and wrote standard error with a blocking call. A line of standard output above 4 KiB could block likewise.

**Fix.** `OutputPrinter` writes both streams in pieces of `PIPE_BUF`, and polls the signal before each. After SIGINT, it drops what the reader
does not take at once; `reprise.log` still gets the messages.

**Test.** The case. **Cost.** One `poll` for each 4 KiB.
