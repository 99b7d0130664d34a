# Second reading of the tests that changed after 9705144d

A model that wrote none of the changes read every modification, deletion and rename under `tests/` from 9705144d to bcfd7cb5, including those of
tests that this range had added. It built nothing and ran no test, so the verdicts do not say that a test passes.

Four existing cases are weaker, all from 029d42ec, and one existing check is weaker in a detail. Five checks are weaker than their first version in this range.

## Existing tests

| Test | Change | Verdict |
| --- | --- | --- |
| appends-task-update-in-place-repeats | Requires a stop instead of the sequential file | **Weaker**, and intended: the restoration [lost data](bugs-task-update-repeats.md), so the promise is narrower. No open case demands the exact result, which would now fail the case |
| updates-locked-file-keeps-other-rows | Requires a stop instead of status 0 and all rows | **Weaker**, for the same reason. The other job's row must still survive. No open case demands that these idempotent updates recover |
| updates-large-file-repeats | The task replaces the file instead of updating it in place, and the case is no longer listed as open | **Weaker:** it passes with another workload. The original one is in updates-uncopied-file-stops-repeat, which requires a stop. So the wrong answer is gone, but the original case would still not pass |
| updates-task-files-are-exact | `late.json` is replaced instead of updated through one descriptor | **Weaker** in workload. The reuse of the descriptor number stays, with an idempotent write |
| `hash_outputs` in record.py | Ignores a path that vanishes during a poll | **Weaker** in a detail: also in runs that remove no output, where the observer used to fail |
| inputs-recovery-repeats-look-ups | Two changes must give the exact result instead of a stop | Stricter |
| admin-rebuilt-library-of-command-accepted | Also runs a command that calls `_exit` | Stricter |
| `RetentionTest.RequestedCheckpointStays...` | The checkpoint stays for 100,000 tasks | Intended change, and stricter: it checks both sides of the limit |
| `MemoryCheckpointStore` | Other nodes may have metadata above 1 MiB | Intended change: they store their large futures |
| The fuzz fixture `create_state` | Sets `output_epoch`, since `load_state` migrates a state without one | As strict: the same property. A new `StateFile` test covers the migration |
| The simulator's checker | Checks the commit of a provisional record like a new one | As strict. The existing schedules draw the same random numbers |
| `ClusterSimulationOpenBug` | Removed; seed 7038 must now pass | Stricter |
| check_record.py, the model and the recorder | Split for sequences of jobs | As strict for a single run: the new exemptions need an earlier job, a removal or a rename. A provisional handover counts as a handover |
| drive_membership.py | Ends a wait when a member exits with 1, and accepts no client error | As strict |
| Markers and tables of delays in four programs | An inline system call replaces `syscall` | As strict |
| The other changed files | Only added tests, fixtures, diagnostics or build rules, and moved models | Stricter, or as strict |

## Tests that this range added, and then changed

| Test | Change | Verdict |
| --- | --- | --- |
| drive_sequences.py (1d7ddbf2, 5713bb35) | A drain may end with status 1 and "only its machine has outputs of an earlier command" | **Weaker.** That status is intended, but the driver accepts it in any job, even the first, and does not check the claim. The disk is still erased, and the job's own files are required |
| `check_history` (5713bb35) | Accepts an incomplete record under either name of a renamed history | **Weaker:** at any time of the job and of later ones, not only during the rename. The final files stay exact. The cause is an open bug that has neither a case nor a known issue |
| `is_foreign_copy` (60d938d7) | A path that this branch has removed may hold another branch's file | **Weaker.** It is meant for the collecting machine, but applies to every directory of a job with a collection. The job's own versions are still rejected |
| scripts-syscall-function-repeats (a44e61cb) | Loses its `syscall` calls with the reverted fix, and is renamed | **Weaker.** The limit is documented, but the open admin-direct-system-calls-repeat uses only an inline call |
| growth-cleared-environment-stops-append (b2ccb9c1) | Requires a pack file instead of an acknowledged position in the status | **Weaker** in that assertion, with no recorded reason. The stores are compared as before |
| recovery-provisional-handover-failure (28d9caeb, 7429a9e0) | The slow disk heals before the kill; 1,200 steps instead of 3,000 | As strict in the kill and the comparison, since etcd is still paused. It changes timing and workload with no recorded reason |
| job.py (fe5171bb) | A branch's new tasks start at its checkpoint, within that step | Stricter |
| Two `requeues-*` cases (12f60fda) | Removed or replaced with the reverted fix | Intended change: backups-requeue-repeats-later-member is open again |

Two of the three sequences in CI omit `history-renames`.

## open-bugs.txt

No case that passed at 9705144d is listed as open. Each new line came with its case. Of the cases whose lines are gone, only updates-large-file-repeats has a changed workload or assertion.
Six new lines have `timing`, and so accept either outcome. gray-handover-stalls-run is no longer open, but is timed, so CI does not run it.

## The claims of [restoring-weakened-tests.md](restoring-weakened-tests.md)

| Id | Verdict |
| --- | --- |
| K69, K72, `--random-demotions`, `check_record_copies`, upgrades-other-rank-zero-after-collect | Confirmed, and stricter than at 9705144d. K72 stays weaker than its originals after a migration, as that file says |
| K68, K70, K71, hard links, records-campaign | Confirmed: the new cases demand the exact result. K70 has the original actions, and asserts the stop. The weakened tests themselves stay |
| K73, `MembershipTest` | Stricter in which lines may repeat. A line may now appear three times, if it ends the output of two killed agents |
| K75, Slurm | As strict. With an interval of an hour, no automatic checkpoint occurs either |
| K74, and the failures of the original tests | Not checked, since that needs runs |

The seeds 230, 236 and 599 of `degraded`, and seed 123 of [`coordinator_link`](coordinator-link-faults.md), are recorded as failing. No test lists them as expected failures.

## Product code

The added lines were searched for environment variables, names of tests and examples, and literal file names; they were not read in full. None special-cases a test.

## After this reading

These changes had no second reader:

- `members-second-run-ends-first-run` hung once in CI, through a [bug of the product](bug-second-run-is-never-reached.md). It is unchanged, but listed as open, so it no longer detects a regression of d2759274.
- `streams-job-output-differs-between-nodes` is open again, since its fix is reverted.
- The new `updates-inherited-descriptor-counts-twice` looks for the refusal in the whole of standard error. Its tester's version saw only the end of the message, which lacks the file's name.
