# Tasks that become long, or take seconds and exchange halos, cost a stop its final checkpoint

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
A chain of over 4 tasks for each worker that takes over 20 s hides later independent tasks from idle workers. bug-requeues-member-loop-runs-serially.md has the same for short tasks.

**Limit.** The bound is in tasks, not in seconds. No runtime can know that the next task will be long, so one that has issued N tasks ahead waits for N long ones; fragment
boundaries may not depend on time either. Tasks that jump from microseconds to over a second, or fragments of over 150 s, still cost a stop its final checkpoint.
So can the jump to 200 ms if some node neither has such tasks nor depends on one, because it is up to three rounds of the skew limit ahead (bug-engine-idle-node-delays-stop.md bounds them).
