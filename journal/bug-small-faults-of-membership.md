# Five small faults of the membership

| Symptom | Found by | Cause | Fix | Test |
| --- | --- | --- | --- | --- |
| A reclaimed machine kept its vote, so a later resume would wait for it | The simulator: seeds 217, 406 and 3240 of `reclamation` | It was released after 25 s, and its departure expired before two checkpoints had rebuilt its copies | A drained node loses its vote whenever they are rebuilt | `OverdueRelease/ClusterSimulationScheduleTest` |
| After a refused `resize`, the spare was an active node | A model acting as a tester, by reading | The coordinator kept the requested count | The launcher requests the earlier count again | `resizes-refusal-uses-up-spares` |
| An interrupted extension or branch repeated its first lines | The same | The next command went back to the same checkpoint, and began another branch of the output | With equal arguments, it continues the uncommitted branch | `lines-interrupted-extension-repeats-lines` |
| No final checkpoint after the failure of a spare | Known by reading | The writer gave up after one attempt, before the spare had left the list | If a spare's copy is required, it tries for two failure timeouts. A full disk then delays the end as long | `finals-failed-spare-prevents-final-checkpoint` |
| A resume with an empty voter waited 30 s for removed nodes | Its case was near its limit | The wait proves nothing, since they may be later still | One failure timeout, as with intact voters. The case took 15 s instead of 37 | `members-empty-voter-blocks-resume-after-removal` |

**Failed attempt.** Holding back the lines until the selected checkpoint was committed again. The program may repeat its request at once, and the lines before that must be printed before the commit.

**A resize to a host whose port is taken** does not wait: it is refused after five attempts, and the log has the cause.

**A resize waits for the fast-forward of its new nodes,** which keeps the run from stalling. If `main` takes most of the time, they never catch up (`resizes-follower-never-catches-up`, expected to fail); the command had not returned after 80 s.
No fix was built. That the lag does not shrink shows only after two whole fast-forwards, and a busy machine looks the same for a while, so a refusal would also hit valid resizes. A forced handover would stall the run for its whole age.

## The requeue after the loss of the batch host

On a machine with a load of 60, launchers-sbatch-host-loss-not-requeued took 43.9 s from the crash to the end of the job, and 32.2 s after two changes; one run each.
The watchers now take turns, which halves their delay without more calls of `squeue`. And a step's tunnel waited 5 s for its last bytes to reach a launcher that had been silent for longer; those 5 s now count from its last heartbeat.
Slurm itself needs 14.5 s to give up on the crashed `srun`, polls its steps at growing intervals, and waits 6 s for the credential to expire. Part of the gain is one such interval.
