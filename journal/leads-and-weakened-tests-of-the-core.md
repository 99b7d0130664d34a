# The core's remaining leads, and a second reading of weakened tests

By a model that wrote none of the tests below. [bugs-leads.md#small-bugs-that-testers-found-by-reading](bugs-leads.md#small-bugs-that-testers-found-by-reading) has the leads that were fixed earlier.

## The simulator's schedule `spare` with `--migrations`

8 of 400 seeds have no checkpoint for 14.5 s. Without migrations, none fails.

**Cause.** The random map has put all or most tiles on one node, so a step takes 0.7 to 3 s. The other nodes have no tasks and issue ahead. The skew limiter allows three open rounds of at
least 32 positions, each ending with a fragment, whatever the tasks cost, and a checkpoint takes effect where the foremost node is. In seed 47 that is 9 steps of 1.6 s. The pause plays no part.

**Experiment.** With rounds of at least 4 positions, 5 seeds fail. With fragments of 4 tasks too, 3 still do (148, 207, 315), so these two bounds are only part of
the lead. A trace of the seeds 207 and 315 rules out a round length that was chosen before the map changed: every round has the minimum, and takes the slowest node 2 to 5 s.

**Not changed.** Shorter rounds would also limit how far independent chains overlap, and fragments must not depend on time. The manual states this wait. The schedule's limit is unchanged.

## Growth

| Row | Finding |
| --- | --- |
| The wait log grows without loop state | A fast-forward must answer every wait of the program, and the runtime cannot see which values it still depends on. No fix exists within transparent resumption |
| Uncollected time marks add 8 bytes each to every checkpoint | `collect_times` may still return them. That is 1.6 MB after 200,000 steps. Saving them incrementally was not tried |

## Repeated lines under `reprise node`

In 24 faults of a coordinator at random times, on an overloaded machine, 3 repeated one batch of 23 to 33 lines, and none lost a line. No script was involved. By reading, the window is the
fsync of standard output, which precedes the announcement of the count. In the other order, a power loss would lose lines.

## Weakened tests

| Test | Verdict |
| --- | --- |
| `RandomChains.PassTheCheckedMode` | Restored earlier: it has the star stencil, and seeds 105 and 708. Only reads of corners are left out there, which are errors |
| `Migration.DoesNotHideADivergence` | As strict as at first: it issues `seed + 1` extra launches again |
| The bound of the schedule `concurrent` | Restored to three heartbeat intervals, the original 5.5 s |
| `check_task_times` | Sound. A late task passes only if its process is seen without a rank before it reaches the acknowledged position, which a wrong resume is not |
| `--lost-records` | No test in CI passes it. The runs that did prove nothing about the completeness of standard output |
| The mutation check | All 26 patches still apply. Searching further seeds does not weaken it, since the expected message must appear and the seed must pass without the patch. It was not run. The gaps of the simulator remain |
| The fault tests of files outside tasks | The changes of six commits from 2d5a260 to 69767df to existing files of `tests/faults` and `tests/promises` only add cases or comparisons. Other directories were not read again |
| Results without a sequential reference | `coastal --refine 2 --tiles 7200` for 40 steps on 4 nodes, and `dunmere --tiles 8` for 200,000 steps on 2 (59 million tasks, 39 MB at most), have the checksums of `--sequential`. The runs on 64 and 800 machines, and the recovery after 6 billion launches, remain without one |

## Leads

| Lead | State |
| --- | --- |
| The repair report exceeds a frame; tile counts grow; `launch_at` with 2^32 tiles; conditional releases; a lossy coordinator; a wrapper continues after a stop; a stale count of lines; a deposed outcome; a restarted agent never exits; exit status 2; SIGXFSZ; large futures; a quota on private copies | Each has a `bugs-*.md` |
| The local launcher does not restart an agent that exits while it holds an outcome, which is later withdrawn | True by reading, and not reproduced. A withdrawal needs a new epoch, so the run has a quorum |
| SIGTERM to the one machine with all active nodes stops a run that has enough spares; a rejoining node's options are not compared | Untried |
| `abort()` in a task on another rank; a field name that is not UTF-8 | Refuted. The first ends the run within 2 s, and a run with the second recovers and finishes |
| A refused launch leaves its output's directory; rewritten files of `main` take space | Known issues |
| `failed_run_lines` on another rank 0 | `OutputBranch.PassesTheLastLinesOfAFailedRunToAnyCoordinator` |
| An output returns to an older version for 40 ms; a standby with loop state fails on the discarded log; positions beyond 2^32; the legacy test in a run of 0.3.0 | Untried |
| Other users' files: proxies, EPERM, `mv`, execute-only children, left links, a taken hidden name | Untried here |
| Sparse inputs; a working directory beyond `PATH_MAX`; SIGTERM behind 20,000 outputs; damaged `printed-lines` or `file-versions/`; the verified 4 KiB of a kept original; revisions in a site's etcd; over 1,024 replaced files | Untried |

The random programs of the dataflow campaign passed 395 new seeds in 15 minutes.
