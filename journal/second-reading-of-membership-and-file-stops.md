# Second reading of the membership tests and the new file stops

This covers each existing test that changed from b18afecd to 7a3f4e69, and the new `MembershipTest`. No test was deleted.
The verdicts come from reading alone. The repairs of pipes-fifo-with-outside-reader-hangs, the changelog and check-current-toolchain.sh were made afterwards, and then those of the FIFO controls, `SeparateDisksTest` and the container cases. The others remain.

journal/membership.md has the later repairs of the first four rows, and of the two observations in `MembershipTest`.

## Weaker tests

| Test | Finding | Smallest repair |
| --- | --- | --- |
| `resize_run` in membership_faults.cpp (new) | c0190315 doubled the timeout of every resize to 6 minutes. The cause, an exclusion of 5 minutes after a cut, is documented, but most resizes follow no cut | Wait a second time only if the schedule has had a cut or a fault |
| `expect_completion` in the same file | It accepts a finished run. The workload nominally takes 100 s and `change_timeout` is 180 s, so a change that hangs can pass | Fail if a change without a fault or exclusion was pending for 60 s when the run ended |
| `Checker::check_record_copies`, in all schedules | It needed half of the machines. It now trusts the voters in the coordinator's status, and ignores the previous voters of a joint membership | Take the membership from the state files, and require both sets, as `Survivors::is_quorum` does |
| `rollback` with a shared directory and removed nodes | "no answer from" is in every waiting message, so only the wait itself is checked | Accept "only record", or else require the reduced voter count in "of N are available" |
| pipes-fifo-with-outside-reader-hangs | The control checks the status, but no longer the rows | Require the outputs `100000` and `1` |
| mappings-fifo-after-recovery, -concurrent-writers-hang, -late-outside-reader-hangs | Each control expects the same stop as its trigger. No control shows that the stop depends on the outside reader | Give the controls a reader inside the run, and restore their checks of the output |
| `SeparateDisksTest` in output_command_test.cpp | The fixture now sets `REPRISE_DIRECT_PATHS`, which is the upgrade step. No test was found that demands the stop for an awaited file that appears on separate disks | Add one takeover without the variable, which requires status 1 and the gate's name |
| clients-container-read-only-mount, specs-container-bind-mounts | They require the message, but not that the container wrote nothing. No test starts a real container with the remedy `REPRISE_DIRECT_PATHS=/` | Require that table.txt has no row of the container. Run one case with the remedy |
| `CoastalProgram.RefusesAColumnThatMayHoldFeetOrKnots` | The test is stricter, but its upgrade step is under 0.6.0, which does not have the change | Move the row to Unreleased |
| check-current-toolchain.sh | The Python program runs on 2 nodes instead of 3, but checks more | Restore its `check_program` line |

## Accepted

| Tests | Verdict |
| --- | --- |
| absent_nodes.cpp, `resolve_destroyed_nodes`, `may_damage_disk` | The same rules for the current voters, with an upgrade step. The limit on damage changes only in the new `membership` schedule |
| `observe_acknowledgement`, the two quorum mutations | Stricter, and equivalent. No existing schedule has other seeds, timeouts or workloads |
| The other cases on containers, FIFOs, foreign directories, `chdir` and mappings | Each demands status 1 and its message, and has an upgrade step. The `chdir` cases also run the remedy |
| sites-upgraded-branch-loads-later-store | The stop must also name `reprise export`, and has an upgrade step |
| refusals.py, pipes-task-messages-shift-held-lines, streams-takeover-store-removal-stops, limits-kept-stream-reads-wide-characters, `WrapperScript`, parallel_test.py | Stricter |
| backups-collect-overwrites-replaced-output | Stricter. It repeats only until `collect` has replaced both files, and that attempt decides |
| numbers-reopen-hides-program-unit | Stricter: it now fails if the task overlaps the program |
| `CheckpointSchedule` | The expected times follow the documented change from `36 C` to `50 C`. They keep both bounds and their precision |
| `ReductionPattern` | It keeps recursive doubling at 2, 3, 5 and 8 nodes, with a maximum delay of 90 µs from 3 on, since 200 µs now selects another pattern. The former configurations remain too |
| All others | Additions, or changed signatures |

## The two observations in `MembershipTest`

**Repeated lines after a coordinator's kill: no new fault.** Under `reprise node`, the coordinator prints a batch before it announces and saves the line count.
docs/guarantees.md states that limit, the code is unchanged, and the existing `MachineRun` tests of total outages also use `dunmere`.
The log was not available, so a repeat of more than one batch is not ruled out. A better test keeps `steps`, permits repeats, and requires every line.

**"closed its connection" after `--resume`: the code has a race that would explain it.** It is not reproduced, and 0.6.0 has the same logic.

1. A searching agent sends `Join` to random nodes. A node that is searching too, and holds no election, does not answer.
2. `Peers::close_unanswered_connections` closes that link 10 ticks later, which is 1.9 s in these tests. Neither a further send nor a new epoch resets the count.
3. If the coordinator is not the election's candidate, its link to a child may have carried only that `Join`. That is possible once lost nodes have reordered the ranks.
4. Without node 0, the epoch starts after about 3.6 s, and those links expire between about 2.6 and 4 s. If one closes as the epoch starts, `EpochMember::handle_lost_peer` ends the epoch.

It costs one recovery, and changes no result. The repair is to reset the counts of all links in `EpochSearch::promise_epoch`, and then to restore the test's recovery count.
