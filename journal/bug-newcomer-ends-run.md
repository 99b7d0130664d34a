# A newcomer on which the program fails ended the run

**Found by** a model acting as a tester of 0.7.0. A machine that joined with another build, without an input or with another
version of one ended the healthy run on all machines. So did a host that `resize` had added, after that command had exited with 0.

**Cause.** A spare counted as ready once its follower had failed three times, on the theory that a new process might do better.
The error of any active node's program was then the outcome of the run. A listed spare had the same effect, at the first failure of
another node, and so possibly after days.

**Fix.** `Fitness` says whether the program runs on a node.

- Three failures of a spare's follower make it unfit. `RunHistory::unfit_nodes` keeps it out of handovers, successions and elections,
  and the status has the cause. The follower is retried, so copying the missing file is enough.
- A former spare whose program fails before its first task ends the epoch instead of the run. That covers `--standby off`, and a
  failure that comes before the follower's third. If the error is not that node's fault, it recurs on a node that has run tasks, and ends the run.
- If only unfit nodes are left, they get ranks, and their error is final. So no loop is possible.
- A joiner that has never passed drains itself, and exits with status 1 and the cause. A launcher does that for the nodes of a `resize`.

| Rejected | Why |
| --- | --- |
| An unfit agent exits at once | It may already have a vote and copies. And an input that changes on a shared file system would remove all spares |
| Only the second rule | A `resize` onto 50 bad hosts would cost 50 restarts |
| Only the first rule | It needs followers |

A tester of this fix found that unfit spares still counted as machines that can go on: in the status's survivable losses, and in drains
and SIGTERM (`Bugs.departures-*-unfit-spare*`).

**Limit.** An input that the program first reads after the checkpoint is not tried beforehand. Its absence still ends the run, with the file's name.

**Cost.** An error that strikes all nodes in the recovery that gives a spare its rank may take one more epoch to end the run.

**Tests.** `Bugs.leads-joiner-*`, `Bugs.leads-resize-onto-other-input-ends-run`, `Bugs.spares-missing-input-ends-recovery`,
`Bugs.spares-joiner-without-follower-ends-run` and `Bugs.spares-repaired-input-restores-spare`.
