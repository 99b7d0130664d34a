# Leads about the operator's commands

A model tester listed them for 0.4.0. Another model examined them after the fixes of run identity.

| Lead | Result |
| --- | --- |
| A resume that saves no checkpoint forgets `--accept-changed-program` | Reproduced, and intended: the checkpoint is still the other program's. The refusal changes nothing, and the option is not needed after the next checkpoint |
| A `coastal --initial-state RUN_DIRECTORY` run is refused once its source has been resumed | Reproduced, and intended: the input has changed. The refusal names the file |
| A resume on more nodes warns of unavailable states | Refuted by a resume from 3 nodes on 8 |
| `reprise node --overwrite` or `--resume` in a live local run | Refuted: both are refused |
| `--overwrite` deletes before it finds the `--checkpoint-directory` in use | Refuted: it is refused, and the earlier checkpoint stays |
| An empty `status.json` makes a requeued job fail | Refuted with `--job-id`: it resumes |
| A requeue before the first start ignores `--overwrite` | Refuted with `--job-id`: it overwrites |
| A moved case keeps a dangling `.reprise-files-*` link | Refuted for a run without a checkpoint: the next command removes it |
| Two kept checkpoints with one name | Fixed: branches-equal-checkpoint-names |
| An unpacked backup keeps later release markers | Fixed: restores-collect-after-unpacked-backup |
| `--overwrite` on a copy deletes the original's file versions | Refuted on two file systems: the original still resumes from an earlier checkpoint |
| A `cp -al` backup follows the live record | Fixed: `AHardLinkBackupKeepsItsRecord` |
| A host that `--overwrite` has left out | Fixed: operator-stale-disk-of-overwritten-run |
| A copy and its original fence each other in a site's etcd | A copy has keys of its own: operator-site-etcd-copy. Two concurrent runs have exact results |
| `--accept-changed-program` covers later recoveries | Fixed: `AcceptingAChangedProgramDoesNotCoverALaterTakeover` |
| An extension of a run of 0.3.0 that holds the future of its request | Untried |
| Slurm on several hosts, a site's etcd with TLS or users, partitions during a collect | Untried here |
| A resume ignores `--portable-math` | Refuted: it is refused without `--accept-changed-program`, and applied with it |
| An unrecompiled program of 0.4.0 fails without a cause; a `--checkpoint-directory` of 0.4.0 on a replaced rank 0 refuses an unchanged restart file; `--resume` waits if that option is omitted; `--or-start-over` refuses a new local directory; big-endian fields are exported as bytes | Reported by a tester of the part `sites`, and untried |
| `mpirun --enable-recovery` exits with 0 after a failure | Reproduced, with status 3 on every node. The status is Open MPI's. Not fixed |
| A cut-off minority holds all three copies | Reproduced with 3 of 7 machines during a resume. The others wait and say so, and the result after the heal is exact. Only copies on a majority would avoid the wait |
| Two rolled-back disks hide a checkpoint; too few nodes return after an outage | Untried here. Each exceeds the documented fault model |

**A run that 0.4.0 has overwritten with one node.** A resume on one node takes the new run. One on three takes the overwritten run, as 0.4.0 does, and moves the
other's checkpoints to `other-runs/`. The states equal those of a run on three nodes whose node 0 has an old disk, which must resume, so they allow no fix.

**`compute_checksum` collides for tiny tiles.** XXH3 XORs the seed, here the tile index, into a short input. Two tiles of three bytes have equal checksums with
`0 0 0` and with `0 0 7`. By the formula alone, so have two tiles of two `int64_t` with 0 and with 3. The value still equals the sequential one, and the runtime decides nothing by it.
Not changed: another seed would change the checksums that users have recorded, and those in the logs of stored runs.
Checkpoints use the unseeded XXH3-128, and `reprise export` writes the right bytes for these values.

**Random sequences of commands.** 97 of 99 new seeds passed. One repeated a line after SIGINT to `reprise node`, which by reading is the documented limit between printing and
recording. One stopped after a takeover with a log that only the lost machine had, which is a known issue.

Later, 171 of 172 passed. The other repeated two lines after SIGINT to all nodes of `reprise node`: an agent then exits at once, without saving the count of its last batch.

**The simulator's rule for absent nodes.** It took a restarted coordinator for trusted if its last epoch had reached its own disk but not the `--checkpoint-directory`.
It then reported a documented wait as a failure. It now compares with the higher of the two epochs.
