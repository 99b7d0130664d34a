# Second reading of the speed and file changes

A model that wrote none of this code read the changes from ea68f614 to 13c78930, and then the changes of tests and the fixes up to 3b36cba5. It built and ran nothing, so each finding comes from the source alone.

## Faults and suspicions

**d68d7e6e, relays: a deadlock with synchronous launches.** A relay forwards only while its program is in the runtime, and no operation of its own waits for the frames that it must forward.

1. The run has well over 32 machines and synchronous launches, which any launch conflict turns on. It has published an output that rank 0 has not used yet.
2. The program launches a task on all tiles, which runs on rank 0. The relay R sends its own slice, is drained, and returns to `main`.
3. `main` calls `system("gzip OUTPUT")`. R's child waits in `OutputResolver::wait_for_writer`, and R waits for the child.
4. A slower node sends its slice through R, where it stays. Rank 0 never leaves `wait_for_tasks`, and so never uses the output.
5. After 10 minutes, the run stops with "uses the output file on this node, but not on rank 0".

`ParallelBackend::wait_for_outputs` sends the node's own messages to prevent this very cycle. The older relay of bursts has the same gap. Without relays under synchronous launches, both would be closed.

**139d2de2, cycles: no wrong result, but I3 no longer holds as written.** I3 requires a check of the precondition before each release. `ExitLog` infers it instead.
The inference is sound: an exit assigns constants to a fixed set of copies, the second pass was checked, and every analysis, refresh of invalidations, discarded recording, removal of keys and migration calls `clear()`.
A future writer of `Copy::is_valid` that omits this call would give a wrong result with no error. The commit adds no test, and no mode compares the inference with `is_satisfied()`. Either I3 or the code must change.

| Commit | Examined | Result |
| --- | --- | --- |
| 95dba819, halo buffers | The order of the fill, the task and the next writer; one plan in two accesses; migrations; predicated and chained tasks; the slice without a tile | No error |
| 937f47e4, omitted scans | Overlapping views, exempt and internal tasks, folds, remote writes, migrations, ghost cells, wavefronts | No error |
| 8acb41b2, less scrubbing | Writers still verify the packs that they reuse. A pack is skipped only while the latest commit has it and one checkpoint is kept | No error |
| d89295bb, one flush | Errors of `syncfs`, failed write-backs, other file systems, ext4 without a journal | No error. The simulated disk has no `sync_tree`, so no power-loss test covers it |

## Weaker tests

| Test | How | Remedy |
| --- | --- | --- |
| `streams-task-listing-stops-at-predicated-output` | It was the regression test against this stop, and now requires it. Its heading changed from "Bug" to "Limit". The use is ordinary: a task lists `.` for forcing files, `launch_if` writes dumps there, the disks are separate, and nothing fails. 0.6.0 ran it exactly, after one restart | Revert 4d61bda3, which saves 80 lines and gives users nothing, or list the case in open-bugs.txt |
| `adapters-task-lists-skipped-output-of-other-machine`, `adapters-task-lists-predicated-outputs-on-separate-disks` | They required exact listings, and now the same stop. That is intended and in the changelog. The second no longer reaches its branch run on separate disks | The same |
| `store_test.py` under `reprise run` (13145269) | The workload changed instead of the system. A program that has read a loaded field and then changes the store may restart, depending on timing. The test failed on that, and now survives it. The assertions are unchanged, and the restart is exact, but no case or journal entry records the race | Add an open case that requires no restart |
| 46 converted cases that used `complete_run` | Their run directory was inside the working directory, as by default. It is now beside it. Many other cases still have it inside | Done: they have `has_inner_run_directory` |
| `restore_removed_nodes` in the simulator | The returning nodes are cut off in 60% of the schedules instead of all, with the same number of seeds. More of their disks are damaged, which is stricter | Add seeds |

## Other changed tests

| Test | Class | Reason |
| --- | --- | --- |
| The 119 `case.toml` files, all compared with their old form | Stricter, apart from the run directory | Options, timeouts, signals, their conditions and the stop messages are equal. Files, modes and output are now all compared. Only the reference run has a longer timeout. Two cases fix gzip's time stamp, and `specs-directory-rename` no longer sets its umask. A `probe` that fails in both directories would pass |
| `takeovers-log-outside-shared-directory` (ef8adeb1) | As strict | The kill, the stop and the logs are unchanged. The direct gate removes another, documented stop. A wait for the third look-up would have kept the workload |
| `ATakeoverCreatesUnlistedFilesThatCannotContinueOthers` (05cbf673) | As strict | The three "machines" shared the directory that stands for a local disk, so a slow one could see rank 0's log. The look-up and the creation remain, now with a task between them, and the look-up must find nothing |
| `known-3.2-look-ups-grow-checkpoints`, 80 to 200 s (05cbf673) | As strict | It has no fault, and its verdict is a size, whose limit and step counts are unchanged. A timeout was a scenario error. The bug is still listed as open |
| Three `MembershipTest` cases | Stricter | They print every step, and one counts the recoveries. `permit_repeated_lines` accepts any line twice, although only a killed coordinator's last lines may repeat |
| Three FIFO controls | Stricter | They require the rows instead of a stop. The triggers keep their faults and stops |
| The simulator's checker, `expect_completion`, `resize_run` and the rollback status | Stricter | Both sets of voters, one timeout, and completion after faults too |
| `ANodeThatStartsWithAFullDiskWaitsForSpace` | Stricter | It requires the message instead of sleeping for 1 s |
| `FailureTimeout`, `NeverCompilesLongTasks`, the hop counts and empty nodes of `ReductionPattern` | Follow intended changes | Each still asserts exact values, and has new cases for the other side of the new limit |
| `SeparateDisksTest`, `HistoryStoreTest`, the forcing and model tests, three mutation patches | As strict, or stricter | Added checks, shared helpers and moved lines |
| Sanitizer builds (25641112, c0e13114) | As strict | The same instrumented objects are linked as a library. The release build still hides internal symbols. The ThreadSanitizer option changes only how shadow memory is cleared |
| `-Og` for tests | Almost as strict | The library keeps its flags, and so do the tests that run tasks in their process. Other tests now compile internal inline code at `-Og`, and lose the warnings that need optimization. The current toolchain had no optimization before |

## Do the headers explain the file layer?

The answers come from docs/file-layer.md and four headers: `file_server.hpp`, `file_calls.hpp`, `file_view.hpp` and `output_resolver.hpp`. The code then confirmed all four.

| Call | Where it goes |
| --- | --- |
| `open("log", O_APPEND)` outside tasks, rank 0 | `OpenRoute::program_write`, to the real file. The journal keeps the earlier version. An unread file is written in place, and a read one is replaced by a copy. In a fast-forward, it goes as on rank 3 |
| The same on rank 3 | The same route, to a private copy |
| A task opens an unchanged input | Layer 6 of `FileView`, then `OpenRoute::read`. It gets a descriptor of the real file, which becomes an input |
| `main` opens an output of another machine | `OutputResolver`. Rank 0 waits for the publication and the delivery, and adds it to the journal. A node that shares the journal waits for that entry. Any other node stops the run |

The headers sufficed for the routes. Two facts came only from the manual. `OpenRoute::program_write` does not name the choice between `adopt_original` and `open_copy`, and the comment of `CopiedFiles` suggests that there is always a copy.
`OutputResolver` says that another node "gets no content", but not that `require_content` then stops the run.

## What followed

| Finding | Outcome |
| --- | --- |
| Relays | fcab8ad0 disables both kinds under synchronous launches, which closes the sequence above. The README lists a similar stall with asynchronous launches as a known issue, which has no test |
| Cycles | 8e6ab057 added a test, and repeated each check in sanitizer builds only, which did not restore I3. a8d657f6 removes the `ExitLog`: every build [checks each precondition](schedules-on-several-nodes.md#restoring-i3) |
| The listing stop | It stayed at first. It is now reverted, and the three cases require exact listings again |
| One flush | d739a7f5 reverts it, with its test |

No other existing test changed in these commits, apart from an added parameter in `messaging_test.cpp`.

## Not read

New tests, the other changes to `src`, and the programs of most converted cases.
