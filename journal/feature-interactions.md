# Where the features of 0.3.0 meet

Standbys, migration, ghost cells, output files and Python were built separately. Their combinations were checked by reading,
and four suspicions by a run.

## Fixed: repeated start-up code deletes output files

A program calls `remove_all` on its output directory, opens a log with `std::ofstream`, registers its loop state, and
publishes 30 files in about 3 s. One run of each version, with `--nodes 2 --spares 1` and no fault:

| Version | Status | Files at the end | NUL bytes in the log |
| --- | --- | --- | --- |
| 0.2.0 | 0 | 30 | 0 |
| e0bcd37 | 0 | 17 | 1,012 |

Two decisions combine. A spare's follower starts `main` at the first checkpoint, and a published file that disappears counts
as archived by the user. A restarted node and `--resume` run the same code, so by reading they lose files too.

| Option | Why it was not built |
| --- | --- |
| Keep copies and restore removed files | It recreates archived files, and 3.8 GB of output left 11.5 GB of copies |
| Start followers with the workers, or run none by default | It covers only runs without a failure, and without followers a spare needs a fast-forward |
| Ignore `unlink` during a fast-forward | It misses `system("rm -r ...")`, and breaks code that removes a file and then creates it exclusively |
| Keep a hard link to every published file for the whole run | A file that the user deletes would keep its disk space |

The fix keeps hard links only while some process repeats its set-up (`SetupGuard`). The catalog forgets files on a shared
file system, so the publisher appends each path to a list in the run directory. Processes coordinate through `mkdir`,
`rename` and `rmdir` there: a lock would let a suspended process block the publisher. Ten runs of the program above ended
with 30 files each. The five with loop state still had about 800 NUL bytes in the log, which no task declares.

- Links alone were not enough: `remove_all` also takes the staging directory. That now aborts the process, and the recovery
  repeats the task.
- A slow restarted worker can remove what a fast one has staged, in every epoch. A barrier after each restore would cost all
  programs, so staging waits for open guards only after the first such abort.
- A store that lost members during its rename was first reported as lost. It is now withdrawn and written again.
- With absolute symbolic links as records, and both nodes linking in the same order, a resume with 20,000 published files
  took 14.7 s instead of 0.3 s, on a disk shared with builds. With relative links and a random order it took 3.3 s
  instead of 0.15 s. These are single runs, and the machine was less busy for the second.

Open: machines that share the output directory but not the run directory have no list. The list's location would have to
travel in the epoch's state. docs/output-files.md has the other limits.

## Fixed: a Python task defined inside the loop

Tasks were keyed by function object, and each execution of a `def` creates one. Three blocks of 8,000 launches took 1.8, 3.9
and 6.4 s, and memory grew from 52 to 62 MB. Functions with one code object, the same globals, equal annotations and no other
state are now one task: 0.14, 0.10 and 0.08 s, at a constant 41 MB. A repeated `def` with a decorator or a keyword-only
default is still a new task each time.

## No fault found

`dunmere --storm` ran on 3 nodes of 2 workers, with migrations and `--profile`, under traps for invalid operations, division
by zero, overflow and underflow.

A Python program with a periodic grid, predicated launches, a moving load and an input file that stays open ran on 3 nodes of 2
workers. Two programs and the coordinator's agent were killed, which caused one handover, and tiles moved 5 times after the
last recovery. Its output equalled that of `--sequential`. This is one run, and no test in the suite.
