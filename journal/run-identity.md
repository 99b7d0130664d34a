# Run identity and lineage

**Problem.** Commit records were ordered by (epoch, position), whichever run had written them. Release markers, etcd's keys,
the hidden link to the journal and the list of temporary directories named no run, or one id that a copy shares. Model testers
destroyed acknowledged checkpoints with one old disk, a reused scratch directory or a backup.

**Design.** A state names its run, the runs that this one has overwritten, its node count and the commands that have resumed it.
A record carries those commands as its lineage. `select_run` groups states and picks one group. The election, `checkpoints`,
`export`, `collect` and `status` all call it. docs/checkpoint-format.md has the rules.

## Options that were rejected, by reasoning

| Option | Why not |
| --- | --- |
| The run on most disks wins | After 8 nodes, `--overwrite` on 3 and `--resume` on 8, most disks hold the old run |
| The later wall-clock time wins | Clocks differ, a restored backup is older on purpose, and states of 0.4.0 have no time |
| A lineage entry for each epoch | An unacknowledged record that the next epoch skips would look like a fork. A command's entry is on a quorum before its first record exists |
| The lineage only in the history | A record from etcd, or a history from an abandoned epoch, would then be paired with the wrong lineage |
| New keys in etcd for each command | A bare quorum with a rolled-back disk would miss the later keys. Keys change only with the directory's path |
| Delete any other run on a joining node | If the choice is wrong, that is the loss to avoid. Only an overwritten run is deleted |
| Move the packs of another lineage aside too | Both sides of a fork share the earlier packs |
| Refuse if most disks are older than one | With three nodes and two rolled-back disks, the third has all files and the run can continue |

The last case needs the files to decide, so a node keeps its own record on disk until all programs have loaded the newer
checkpoint (`Node::fallback_state`). To the protocol, that node has promised the epoch and crashed before entering it.

etcd's record is used only if the disks may lack the last acknowledged one. Otherwise a newer record there is unacknowledged,
or belongs to the time after a backup.

## Costs

- State files, commit records in etcd and the agents' messages have new members. Older states load with defaults.
- A crash between the commit to etcd and the agents' fsync now resumes from the previous checkpoint, the last acknowledged one.
- A moved run directory with a site's etcd waits for absent nodes as one without it does.
- After `--resume`, each node reads the state of node 0, and of every other node if the disk has at most 16 directories.

## Limits

- A copy of the run directory alone shares a journal that lives in the working directory.
- A hard-link copy of a live run shares its lock file, so it is refused until that run has ended.
- Two runs of 0.4.0 in one directory record neither an overwrite nor a node count. The one on a quorum wins, and then the one with node 0.
