# A node that was started again after the end of the run waited for ever

Case: operator-restarted-node-outlives-run. Found by a model tester of the part `faults`, and by the operator campaign.

**Symptom.** The node reported "waiting for nodes" without end.

**Cause.** Only an agent that had left an epoch looked for the end of its run. A new one always waited, since nodes may start in any order.
An agent that was cut off after it had left its epoch for another reason had no timeout either.

**Fix.** A new agent reads its own state, its peers' and that in the `--checkpoint-directory`. If one records the end, and its command
cannot start another run, it exits after 10 s of refused connections. Otherwise `--rejoin-timeout` applies if it repeats the command of
a crashed agent.

**Test.** The case.

**Limit.** On separate disks, a node that was killed before the outcome and is started with `--resume` sees exactly what the first node
of the user's next `--resume` sees. So it needs the timeout.

**Cost.** After a crash, a node waits an hour instead of for ever for machines that are up but run no agent.
