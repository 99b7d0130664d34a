# A second reading of the changes for 0.7.0

A model that wrote none of them read the changes from c8780bd3 to 70182641. **It read the source, and built and ran nothing,** apart from
checking that the mutation patches still apply. Every verdict below is an argument from the code.

It found no wrong result, hang or lost checkpoint.

## Findings

| Commit | Finding | Remedy |
| --- | --- | --- |
| f33ef07a | A fault test's total timeout grew from 45 to 78 s after it had failed | Restore the total, or accept that the case no longer bounds it |
| 585dc038 | A new campaign met a wait that the manual's summary denied. The driver and the manual were changed, and the system was not | None that is simple: the wait follows from I15 |
| e65773f7 | `rollback-admission.patch` no longer applies, so `check-mutations.sh` exits there. It is the mutation of the confirmation that I15 needs. CI does not run it | Its removed line must be `pending_joins_[peer] = {join, request_confirmation()};` |
| 8c8ca812 | Five cases now inject their fault earlier, and were not run against their bugs | Run them with the fixes reverted |
| a8d657f6 | `invalidation-after-write.patch` mutates only the exit without masks | `CoherenceModel` covers the other exit |

## Changed tests

| Test | Change | Verdict |
| --- | --- | --- |
| launchers-sbatch-host-loss-not-requeued (f33ef07a) | 45 s from the crash to `COMPLETED` became 33 s until the requeue, and 45 s more | **Weaker** in the total time. Stricter for its bug, since it now requires `Restarts=1` |
| `Slurm.TheScriptStartsOverIfThereIsNoCheckpoint` (95f3d428) | `--checkpoint-interval=0` | As strict in its assertions. The old test was wrong, since nothing kept a checkpoint from completing. It no longer has automatic checkpoints that are on but not yet due; a long interval would keep that |
| The five cases on a deposed coordinator's exit (8c8ca812) | A sleep of 3 s, or 1.5 s in one, became a wait for the other programs' exits and 0.5 s | As strict if an exit's report takes under 0.5 s, and stricter if the exits are slow. A later report would let a case pass without its trigger. The assertions are unchanged |
| The three `traces-*-disk-*` cases (8c8ca812) | A checkpoint in one status and 0.3 s became a checkpoint in every status | As strict: it waits for the state that the sleep assumed |
| operator-ssh-launcher-host-lost, scripts-rotated-log-repeats-lines (8c8ca812) | 2 s and 1 s became a wait for the end of all processes, in the case's own PID namespace | Stricter: a surviving process now fails the case |
| stress-sigint-blocked-stream (8c8ca812) | 5 s became a wait until the pipe has stopped filling | As strict: the bug needs only the launcher's blocked write |
| versions-directory-lookup-hangs, and the Slurm case (8c8ca812) | A loop became `poll_until`, with the same timeout | As strict |
| Grouped test programs (d77d522f) | Sources share programs, and some got namespaces | As strict. No source left a list. CMake refuses a group with unequal labels, so none left the sanitizers. `min_max_test.cpp` keeps its own program and `-ffast-math` |
| Polls of the status (d77d522f) | The command runs after a status file has changed, or after 0.25 s | As strict, with equal timeouts. A fault that waits for a state which no file shows can come 0.25 s later |
| All release tests (95f3d428) | A third more jobs | As strict, under more load |
| C++ programs of bug cases (f33ef07a) | A precompiled `reprise.hpp` precedes the source | As strict for their bugs. They no longer test the order of their includes |
| 46 file cases (9841c887) | The run directory is inside the working directory, and is left out of the comparison | As strict, in the other layout. The other cases keep it outside |
| Three cases on listings of predicated outputs (06957a76) | An exact listing instead of a stop | Stricter |
| `ExitLog` (a8d657f6) | Deleted with its class. `CoherenceModel` compares every check and exit with a model | As strict. It writes whole tiles only, as the old one did |
| `RandomRegions`, `WriterNotesTest`, the fuzz target of the notes, two mutation patches | Follow changed interfaces | As strict |
| `MembershipSchedule`, `RandomProgramsEqualSequentialOnSeveralNodes` | 40 seeds instead of 20, and 20 instead of 16 | Stricter: the earlier seeds are unchanged |
| The gridded wind in `model_data_test.cpp` | Also with the implicit solver, at the same tolerance | Stricter |
| `CheckpointSchedule`, `ScheduleSelection`, `Balancer`, `EpochSearch`, `LongTasks` | New tests, and helpers whose defaults change nothing | Stricter. No existing expectation changed |
| `check_record.py` | New checks. Those of completeness are skipped after a driver's timeout | Stricter. `check_progress` fails on that timeout, and only the new drivers record one |
| `drive_faults.py` | Omits `check_epochs` and `check_shown_positions` | As strict: both are new. Its seeds, faults and limits are unchanged, and the recorder's new work is off by default |
| `checker_test.py` | Its record also has a history, a series and forcing | Stricter |

Three changes followed failures of the new campaign, which CI does not run:

| Commit | Change | Verdict |
| --- | --- | --- |
| e85f302a | Adjacent machines are counted in the whole host list, and not among the survivors | The old driver was wrong: running.md said "of the host list" before. The new one is as strict as that promise, and takes a window with the most survivors. A seed now gives other faults |
| 585dc038 | `--startup-timeout 20` after an outage with empty disks, removed nodes and too few other voters | **Weaker.** recovery.md had the rule for empty disks, but its table and fault-tolerance.md promised a plain `--resume`. All result checks remain |
| 93cbd87b | `check_epochs` uses an epoch's logged start, and `check_shown_positions` has the former comparison | As strict together |

## Source

| Commit | Reading |
| --- | --- |
| a8d657f6 | **I3 holds as written:** `begin_fragment` tests the current bits before each release, in every build. The tested masks depend only on the recording and on its copies' bits, which are fixed for a copy's life. The cleared mask depends on the lists and on the invalidations. Each entry to or removal from a list changes the list version, and `set_invalidations` resets the masks before the exit. A valid copy is always listed, so a freed bit is clear and is in no current mask of an exit. Stale masks fall back to the loop over the copies |
| e65773f7 | I15 holds. A notice only leads to a `Join`, and admission still needs a quorum's confirmation and the secret. A refusal now needs that confirmation too, and tests the id again. Two costs remain. A separate run with an equal command, secret and port on removed machines joins the old one, as cluster.md says. And a refusal goes to whichever agent has that id's connection one confirmation later, so a right agent that restarts just after a wrong one can be refused and exit |
| 34b34b17 | No deadlock: under the lock, `Peers::send` only writes without blocking or queues, and does not use the notes. The retry precedes the look-up's record, repeats no publication, and ends after 2 s. "Sent" includes a frame that is queued for a full or unopened connection, whose loss gives the former safe stop |
| 619aae8a | It reads only slots of issued, unretired operations, and none while a compiled fragment is pending. Each task leaves the count once. The other limits on issuing are unchanged, so I5 holds |
| 60916343 | The delay ends 20 µs after its start for each task, and the event loop only polls while a compiled fragment runs, so a transfer that needs the task cannot deadlock. It changes no order of dependent tasks. A loop that does not spin can add one sleep between polls |
| 4120c787 | The direct path builds the same arguments and digest as the converting one, and declines before any effect. A text can look only like a 32-bit integer or like no number, and both cases read the hidden lengths. The branch for gfortran 13 and later was read too, and needs its own CI job |
| 3858a8b0 | A matched remote launch has the single form, so it advances the position by 1, as `match_launch` does. It does so only after the whole comparison |
| c0630d2f, 57a832e8, e53e6472 | They change only when a plan, a schedule or a checkpoint is chosen. The set-up still ends after 8 windows, and the checkpoint interval can only get shorter. This is the only change of the balancer; the experiments with steal time left no code |

## The frozen programs

No program changed in cases/, or in an example other than `coastal`. Without `--wind-field`, `coastal` issues the same task types with the same accesses, arguments,
partitions and waits. Its kernel became a template with an empty callback, and its task has two more tests of a null pointer. The arithmetic is the same.

With `--wind-field`, the explicit scheme applies the stress in its last substep, and both schemes apply it before the rivers instead of after them. That changes such results, and one
launch is gone. So the gain with a gridded wind comes from the example, and not from the runtime.

No change tests for a program, a task's name or a benchmark's size. The delay of 60916343 applies to any launch in which the issuing thread has one task, and the sixth in
e53e6472 to any run with a measured time between failures. That sixth was tuned on the workload of R3.

## What followed

| Finding | Outcome |
| --- | --- |
| Five cases had their fault earlier | They wait for the exits, and then for their former time |
| The mutation patch of the admission | It applies again |
| The total timeout of the Slurm requeue | It is 45 s again. We first took the case for a timed test, but a threefold overload adds only about 1 s to its 35 |
| The refusal that can reach a restarted agent | Open. That agent exits with the message, and the run continues |
