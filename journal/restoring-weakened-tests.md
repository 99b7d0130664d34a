# Restoring the weakened tests

By a model that had changed none of them. The replacements below are its own, and need another reader. The numbers are those of the list of known bugs of 0.7.0.

| Id | Test | Verdict |
| --- | --- | --- |
| K68 | `IdentityTest`, `CodeFileTest`, takeovers-log-outside-shared-directory, the gate of `SeparateDisksTest` | The originals passed once under load, but 10 of them **fail** when a slower poll puts the kill before the second look-up. They keep their three look-ups or direct gates, and the original trigger is open as inputs-short-wait-stops-recovery. A task's wait has `ATakeoverRefusesAFileForWhichATaskOfTheLostMachineWasWaiting` |
| K69 | store_test.py | **Restored** with its random paths. The needless restart [is fixed](bugs-restart-after-a-wait.md), and has a case |
| K70 | `SeparateDisksTest.AFileOfTheLostMachine...` | The original **fails** with a stop at the first removed file. It is back as `OpenBugATakeoverStopsAtAFileOfTheLostMachineThatTheProgramRemovesFirst`, beside the weaker one. The race of a lost note is unchanged |
| K71 | Containers, FIFOs, foreign directories, `chdir`, mappings, dated directories | The exact results **fail**, since the product stops on purpose. One case of each kind demands them again, as `unsupported-*`, and is listed as open. The `local` listing was already open, as delivery-local-task-refuses-skipped-output. limits-clock-dependent-lines has no sequential result to demand |
| K72 | `NamesTheDumpOfCoastalWithoutAHint` | Runs with **both placements**. After a migration it passes `--rows`, since the dump is row 18 of 20 even without one. That part stays weaker: any mismatch can get a migration's cost, so no ranking would keep the row |
| K72 | `LargeCheckpointsAddLittleMemory` | Also runs with the **default placement** and the same limit, plus twice the bytes that have moved. Without a migration, that is the original |
| K73 | Demotions in drive_faults.py | `--random-demotions` **requires one among the random faults**, with no statistics after step 50. It is in `promise_campaign`, and not in CI |
| K73 | Hard links in outside_tasks_test.py | The original **fails** with a stop, and is open as unsupported-hard-link |
| K73 | Three `MembershipTest` cases | **Stricter:** only the last lines of a killed agent may repeat. Their number has no bound, since a file does not show the batches |
| K74 | Six cases that count | **All six fail without their fix**; see below |
| K75 | `Slurm.TheScriptStartsOverIfThereIsNoCheckpoint` | Automatic checkpoints are **on again**, with an interval of an hour |
| K75 | known-3.2-look-ups-grow-checkpoints, `FetchContentBuildsThreeLanguages`, `ATakeoverCreatesUnlistedFiles...` | Unchanged. The first two have no fault and no promise of time, so their timeouts only end a broken run. The third's wait removes a race of its own set-up |
| 0.8.0 | The simulator's `check_record_copies` | The old rule cannot return, since it needs a copy on a released disk. That disk now **does not count as a holder either**, which the old rule allowed. 130 seeds of the four schedules with drains pass |
| 0.8.0 | upgrades-new-rank-zero-after-collect-stops | **Restored** as upgrades-other-rank-zero-after-collect, in which rank 0's machine is gone. It passes |
| 0.8.0 | records-campaign | The resume that it lets stop **fails**, and is open as records-resume-of-earlier-job-stops |

## The six cases on builds with their bugs

| Case | Build | Count | Limit |
| --- | --- | --- | --- |
| engine-long-task-limit-serializes | 6b58a20f^ | 1.0 tasks | At least 2 |
| layer-growing-input-copied-each-step | 6b58a20f^ | 40,605 MiB | 1,200 |
| layer-many-inputs-copied-at-each-open | 6b58a20f^, with `ulimit -n 256`, which gives it the former 64 snapshots | 16,325 MiB | 960 |
| layer-header-update-copies-file | a30b84d4^ | 9,936 MiB | 300 |
| branches-kept-descriptor-slows-tasks | e8d4a9c6^ | 160,062 requests | 1,026 |
| branches-kept-descriptor-slows-concurrent-launches | e8d4a9c6^ | 748 requests, and a wrong result | 10,426 |

The last one fails there by its result, so its limit of requests is still unproven.

## The schedules `degraded` and `any_degraded`

Compared from 2947817d, which added `degraded`, to 9705144d, by reading. **`degraded` is as strict as it first was.**

- It draws among the same six faults, in the same order and with the same calls of the generator, and CI has the same 30 seeds.
- Every new limit is behind `is_extended_`, or in one of the three new faults. `expect_replacement` keeps its 55 s by default, and `cut_link` only extracts two lines.
- The configuration and the workload are equal. The two new stages only count and log.
- The seeds 230, 236 and 599, for which the limits had been changed, fail `degraded` again: a degraded node keeps its rank, or no checkpoint comes for 25 s. No test lists them as expected failures.
  That their workloads are the cause was not verified here.
