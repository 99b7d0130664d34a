# Tests that failed now and then

**Problem.** Three of five submissions were refused by CI. Each cause below comes from a CI log, from `scripts/repeat_tests.py`, or from
1,413 tests run 24 at a time on 3 cores, of which none failed because of that load.

## A record without demotions

`Promises.HoldWithMigrationAndSharedOutput` requires a demoted program that becomes active again, and its driver never arranged for one.
The recorder calls `collect_statistics` every 50 steps, and a program that has done so since the last checkpoint exits instead of standing by,
as the manual says. The faults come every 50 to 59 steps, so successive ones have a similar phase, and a counted demotion needs two recoveries in a row.

| Checkpoints | Runs | Demotions refused | Counted in a record |
| --- | --- | --- | --- |
| Every 0.3 s | 5 | 19 of 129 | 12 to 13 |
| Only the requested ones, as on a slow disk | 3 | 43 of 76 | 5 to 9 |

A record with none did not recur in 13 runs, so this cause is inferred. The only other loss in those runs was the demotion's timeout of 0.5 s,
in 6 of those 129. By reading, the other paths are a paused agent, a missing follower, and a second failure before the next checkpoint.
The driver now adds 250 steps without that call, with two kills. The earlier steps, faults and seeds are unchanged, and nothing is repeated.

**Wrong guesses.** The detector of written files never refused a demotion. Demotions that failed on all nodes at once looked like a crash, and were these refusals.

## A wrong answer

`limits-recovery-finds-added-file` failed in 3 of 32 runs. A slower node had looked for the file after the user had created it. The recovery merged the nodes' logs,
found both results at that position, and accepted either, although rank 0 had printed a line from the first. Both now count only if one log has both.
40 of 40 runs pass, and limits-recovery-trusts-lookup-of-slower-node forces the order.

## Other causes

| Test | Failures | Cause | Change |
| --- | --- | --- | --- |
| `Explain.NamesTheDumpOfCoastalWithoutAHint` | 1 of 4 | Load caused migrations, whose mismatches pushed the dump from row 18 out of the 20 shown | Static placement |
| Four schedules of the cluster simulation, and `PausedPublisherOfALargeRun` | 5 timeouts in one CI run | Up to 160 s of computation in one test, against timeouts of 240 and 300 s | Shards with the same seeds and limits |
| `LongStream.NeverRepeatingShortLivedSubsets` | 0 of 4 at twofold overload | 40 s of CPU, and started last. The earlier failures did not recur | One test for each placement, started early |
| `FetchContentBuildsThreeLanguages` | 1 of 1 on 2 cores | 286 of 379 files were built at its timeout of 14 minutes | 44 minutes |
| Eight of `IdentityTest` and `CodeFileTest` | 16 of 16, but none under overload | The kill came before the third look-up of the gate file, so the recovery refused its removal | The program looks three times before it reports its pause |
| `StandardOutput`, two tests | None seen | A sleep of 1 s stood for a saved line count | They wait for that count |
| Three of `Promises.HoldOutsideTasks` | Passed without root | `unittest` exits with status 0 after a skip | CTest reports the skip |

`ARedirectionOfAWrapperContinuesAfterARecovery` and `WaitsAndSaysSoIfAllCopiesAreLost` looked flaky, but failed in every run between a change and the update of their expectations.
The former and `ChangedOrShorterProgramIsRefused` then passed 12 of 12 runs under load. Each `operator-old-disk` case passed 17 of 17, five of them ten at a time on one core.
Their earlier timeouts remain unexplained. A node that starts after their `--startup-timeout` of 2 s could miss the whole run.

## Timed tests

These compared measured times, and now count. The last column has the result with the fix reverted.

| Test | Counts | Now | Limit | Reverted |
| --- | --- | --- | --- | --- |
| layer-log-line-slows-launches | Requests | 3,462 | 30,000 | 2,288,856 |
| stress-many-continued-files | Growth of `readlink` and `getdents64` | 10 times | 20 | 80 |
| histories-reading-parent-delays-start | Added sleeps | 0 | 100 | 1,037 |
| `Migration.DurationLeavesOutTheWait` | Tasks, through its clock | | 300 | 834 |
| branches-kept-descriptor-slows-tasks | Added requests | 78 | 1,000 | Not run |
| branches-kept-descriptor-slows-concurrent-launches | Added requests | 202 | 10,000 | Not run |
| layer-growing-input-copied-each-step | MiB written | 406 | 1,200 | Not run |
| layer-header-update-copies-file | MiB written | 106 | 300 | Not run |
| layer-many-inputs-copied-at-each-open | MiB written | 326 | 960 | Not run |
| engine-long-task-limit-serializes | Concurrent tasks | 5.3 | At least 2 | Not run |

The snapshots that caused five of those bugs no longer exist, so their limits follow from the sizes in the bugs' reports.
Tracing all file calls of stress-many-continued-files took 32 s instead of 9 s.

**Kept.** exits-early-exit-waits-30-seconds and files-former-coordinator-stalls detect a timer of 30 s by limits of 20 and 13 s, and have no operation to count.
The `engine-*-delays-stop` cases spend most of their time in the stop that they test. Their sleeps, like most others in the cases, are the timing of the fault.

## Without root, and fixed sleeps

As `nobody` on 2 cores, we ran the first test of most suites and all on packages and permissions: 319 passed, and 9 were listed as skipped. The 11 of `Promises` could not
start root's Python, which the build had found; they now use the module's. Of five of their commands, run by hand, two passed and three reported a skip.

`ANodeThatStartsWithAFullDiskWaitsForSpace` now waits for the node's message instead of 1 s. The other sleeps of the C++ tests are injected delays, or show that something does not happen.
Thirteen bug cases now wait for a condition: the exit of other programs or agents, a checkpoint in every node's status, a full pipe, a file or a job's state. The five that wait for exits then
then sleep as long as before, for the agents' reports, which nothing shows. Their results show that the coordinator had its outcome, or that the others repeated the run, but their bugs are not in a release with which to check them.
The remaining sleeps are the time or duration of a fault, show that something does not happen, or outlast a message or a hash that leaves no trace.

The three `Promises.HoldWithMigration*` passed 15 of 15 runs, three at a time on 2 cores of a machine with a load of 70 to 180, in 96 to 227 s. Their one stall remains unexplained.
It did not recur in 111 further runs, three at a time on 3 cores at a load of 50 to 290, in 55 to 125 s. Nothing is left of the failed run, since the driver kept its files in
the directory that `isolate_test` deletes. After an exception it now prints the process tree, each node's status and each command's last messages.
One guess, not tested: a driver that falls behind restarts a node after the end of the run, and then waits for a step that never comes.

## Failures in full runs after these fixes

| Test | Rate under load | Cause |
| --- | --- | --- |
| `HostFile.StopsOnSigtermAndResumesOnFewerHostsInAnotherOrder` | 15 of 62; 0 of 32 with the fix | Another agent's outcome overtook the coordinator's last status, and the launcher then ignored its position. We first suspected a timeout that gave up the checkpoint |
| histories-killed-later-pipeline-prints-partial-result | 1 of 3 runs of the suite | A real wrong answer: the script had reaped a killed command and not yet reported it |
| `SeparateDisksTest.ARepeatListsMovesAndRemovesAStore` | Every run, although we took it for a race | A listing created a placeholder of size 0. The first fix covered only one listing |
| The store tests of `parallel_test.py` with zarr 3 | 3 failures in two stages of one run | Its reading thread restarted a program whose paths are random |
| backups-collect-overwrites-replaced-output | 1 of 33 | The case overwrote the file itself; see [open-rows-on-outputs.md](open-rows-on-outputs.md) |
| `ATakeoverCreatesUnlistedFilesThatCannotContinueOthers` | 1 of 1 full run; always with a delay of 1 s on two nodes | The test's "local" directory is shared, so a slower node found rank 0's log. A wait now separates the look-up from the creation |
| known-3.2-look-ups-grow-checkpoints | 1 of 1 full run | Its 3,100 steps exceeded a timeout of 80 s beside the builds. A step takes as long as in 0.5.0. The case compares sizes, and now has 200 s |
| `LaunchContextTest` under the thread sanitizer | 11 of 96 | A real race: a library called `getenv` on the storage thread while the program called `setenv` |
| `store_test.test_a_defective_array_is_reported_only_when_it_is_loaded` with several workers | 0 of 22 under load; 2 of 2 with a delay of 0.2 s after a worker has posted a result | The program rewrote a file after it had got its reader's result, but before that operation had ended. That restarts it with synchronous launches, and its paths were random. They are now fixed, and 13 of 13 runs with the delay pass, 8 of them after a restart. The restart itself is needless, and remains |
| `Slurm.TheScriptStartsOverIfThereIsNoCheckpoint` | 1 of 1 full run at a load of 200 | The job resumed at task 108, in step 12. The test assumed that 50 steps precede the first automatic checkpoint, which comes after 1 s. It now turns those off |
| launchers-sbatch-host-loss-not-requeued | The same run | The job was requeued and the run had finished, but the job was still ending after 45 s. Slurm's own timers take 30 s of those. A later failure showed where the time goes: under a load of 250, Slurm took 38 s to start the job again, with 0.7.0 as with its successor, and the run 6 s. Its steps keep connecting to the crashed host's `srun`. `TCPTimeout=1` saved 9 s in one run, but would weaken the case, so Slurm's default and the limit of 45 s stay. The case takes 34.3 to 34.8 s on an idle machine, and 34.9 to 36.0 s beside 96 busy processes on 32 cores; four runs each |

## scripts-rotated-log-repeats-lines

It failed once under load, with one repeated line. By reading: the kill came between a write and its record, and the resume could not check that write, since the log had
been renamed. The resume now finds the file by its inode in the same directory. `PrintRecord.FindsAnInterruptedWriteInARotatedLog` has that state without a race.

## SeparateDisksTest.AFileOfTheLostMachineIsNotNeeded...

It failed once in four full runs, with AddressSanitizer and other work on the machine: the successor stopped at `logs/log`, the last file that rank 0 had replaced.
`OriginalSizes::verify_size` published its note and returned at once, and the kill came before the agent had sent it. The stop was safe, but needless.

The `open` now waits until the agent has written the note to its sockets. With a delay of 250 ms before each send, the unchanged test fails 5 of 5 times without that wait, and passes 5 of 5 with it.
Waiting for acknowledgements would cost a round trip through the tree for each file. It would only move the limit, since a machine that is lost just before the `open` causes the same stop.

## A refusal without a name

CI refused 20bd5055 in `test-release`, and had kept only the end of the output. `.ci/run` now ends with the failed tests. Which one it was remains unknown.

We ran the suite twice at loads of 100 to 650, the 284 new bug cases four more times, three of them 20 at a time on 8 cores, and the three new `Promises` 12 times each.
A copy of the harness logged every wait that took over a third of its timeout. That found the two memory cases below before they had failed.

| Test | Failures | Cause | Change |
| --- | --- | --- | --- |
| `Promises.HoldOutsideTasksWithFormerCoordinators` | 1 of 2 suites; 0 of 60 alone | [A wrong mode after a second takeover](bug-former-coordinator-restores-old-modes.md) | Fixed in the file layer |
| lab-moved-history-stops-run | None in these runs; then 1 of 1 `.ci/run` and 2 of 10. The likeliest cause of the refusal | [A race in the resolution of a path](bug-moved-history-cannot-be-resolved.md) | Fixed in `Disk::resolve_path` |
| `StandardOutput.IsRewoundByAFallbackToAnEarlierCheckpoint` | That `.ci/run`; its cause is newer than the refusal | [An empty journal](bug-interrupted-journal-refuses-resume.md) | Fixed in `VersionJournal` |
| `FortranRecovery.StandardOutputAppearsOnce` | 1 of 2 suites | It expects the requested checkpoint, and a slow run had an automatic one after it | Those are off, as in `LocalRun.RestartsFromTheBeginningBeforeTheFirstCheckpoint`, which assumed the same |
| stress-rotated-files-growth | 1 of 2 suites, by its timeout of 70 s | ext4 without a journal scans the recently deleted inodes for each new file | It runs on tmpfs: 30 s instead of 61 to 86 |
| stress-repeated-listing-growth | None, but 78 and 85 of its 100 s | Since listings show true inode numbers, each of its 3 million entries took five system calls | One call for an unchanged file: 54 s |

These times are single runs under differing loads.

**Wrong guesses.** A checkout that other users cannot read, with a long path and an empty environment, changed nothing.

**Still close.** launchers-sbatch-host-loss-not-requeued took 44.1 of its 45 s at a load of 288, and members-empty-voter-blocks-resume-after-removal 36.6 of 42 s. Timers take 30 s of each.

**Tests that assume a fast run.** The first automatic checkpoint comes after 0.95 s. We ran most tests on a build with 20 ms instead, and 7 of about 2,800 failed.
Four of `HistoryTest` list all checkpoints, so that suite now has no automatic ones. The other three extend a run of `coastal`, and met the open bug
backups-final-outputs-drop-requested-checkpoint. They are unchanged, since that takes several checkpoints after the last step.

## The hangs of `Promises.HoldOutsideTasks...`

`OnSeparateDisks` and `WithFormerCoordinators` had each seemed to hang once under heavy load, and had left no log.

| Experiment | Result |
| --- | --- |
| Six at a time on 2 cores, at a load of 110 | `WithFormerCoordinators` failed 3 of 3 times after 255 s, and `OnSeparateDisks` needed 143 to 174 s. Both had a checkpoint every few seconds, at 15 to 70 tasks/s |
| 76 shorter runs, with pauses of 0.2 to 2.5 s of whole machines or some of their processes, and a watchdog of 60 s without a checkpoint | No stall. Once a node that was paused at the end exited with 143, as the manual says |
| Delivery threads at normal priority | 40 and 47 s instead of 43 and 47 s. Those threads wait 20 ms for each slice, but are not the cause |

So the only failure that recurred is no hang. The test needs 35 s of CPU, two thirds of it in the kernel and with a flat profile, and has 180 s in all for its last phase. It fails with less than a sixth of a core.
Whether the two original failures were this one is unknown. The limit is unchanged. After a timeout, these tests and drive_faults.py now print each status, the load and the stacks, which tell the two apart.
The older stalls of `Promises.HoldWithMigration*` and of the `operator-old-disk` cases were not reproduced or explained.
