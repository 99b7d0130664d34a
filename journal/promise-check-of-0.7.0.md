# Checking the promises of 0.7.0 from outside

The check was written by a model that wrote none of the product, from the brief, the invariants and the manual. The product's source was searched for the option that
forces compiled schedules and the functions that run them, and read once to confirm what the status means by "adjacent". tests/promises/README.md describes the programs and the record.

**Checked commit: e53e6472.** `src`, `include` and `bindings` did not change between it and the code cut. The power losses ran earlier, on d30f1744.

**Verdict.** No run gave a wrong value, lost an acknowledged checkpoint, a history record, a file or a line, or had two active epochs.
Two statements of the manual were false: see [Findings](#findings).

## The final check

`tests/promises/run_campaign.py LOGS --first-seed 1001 --count 28 --seconds 130 --jobs 7`, on 10 cores that other work shared. 23 runs had 5 to 12 machines, each with its own
network namespace, host name and disk, and 5 ran under `reprise run`. Every run passed at its first attempt.

They had 4.5 million tasks, 2,403 program processes, 477 epochs, 2,268 acknowledged positions, 165 handovers, 3,328 history records and 2,319 printed lines.
One event in the table may hit several machines, and a compound fault counts once for each of its parts.

| Kind | Events, 519 in all |
| --- | --- |
| Killed programs; killed agents; reboots, 10 of them during a drain | 51; 12; 48 |
| Pauses; partitions | 27; 11 |
| Replaced disks; rolled-back disks | 16; 8 |
| Losses with the disks that the status called survivable: any machines; a failure domain; adjacent machines | 17; 26; 1 |
| Single losses in an attrition. 13 runs went down to 3 machines, 2 of them from 12 or more | 78 |
| Removed machines return with old; empty; rolled-back disks; behind a partition | 34; 23; 9; 19 |
| Joins; resizes; drains; SIGTERM to one or two machines | 26; 31; 24; 12 |
| A join or a drain that a fault interrupts | 17 |
| All machines crash; disks erased meanwhile; SIGTERM to most or all machines | 10; 7; 12 |

One loss of adjacent machines was too few. So the seeds 69, 84, 103, 106 and 118 of `drive_membership.py --seconds 110 --faults lose_claimed_machines lose_claimed_machines return_removed_machines`
followed on the same build, with 12 machines. They had 120 events, 45 of them such losses, and passed. So did `outside_tasks_test.py`, and `drive_faults.py` with a wrapper script.

| Promise | Source | Checks | Verdict |
| --- | --- | --- | --- |
| Every read equals sequential execution, replayed or analyzed, and no trace is applied to a changed stream | Brief, I1, I3, I10 | `check_task_inputs`, `check_program_values`, `check_stream`, `check_replay` | Held |
| The same with 2 to 4 workers and compiled schedules | I13 | The same | Held |
| Forcing has the same values after a recovery or a resume | Issue 45 | `check_task_inputs` | Held |
| No task is dropped, or runs twice in a process | Brief, I6 | `check_task_counts` | Held |
| No acknowledged checkpoint is lost, and a recovery starts from the last one | Brief, I8, I9 | `check_acknowledgements`, `check_task_times`, `check_resumed_positions` | Held |
| No two epochs are active, and removed machines form none | I15, issue 44 | `check_epochs`, `check_minorities` | Held, within the documented limits |
| The run continues down to 3 machines, and removed ones rejoin by themselves | Issue 44 | `check_progress` | Held |
| Kept checkpoints and uncollected outputs outlive the machines that held them | Issue 44 | `check_kept_checkpoint`, and `check_output_files` after `reprise collect` in 8 runs | Held |
| A drain, a SIGTERM to a minority, a join and a resize complete and repeat no work | Issue 44 | `check_planned_changes`, `check_progress` | Held |
| SIGTERM to most nodes stops the run, with the signals 0 to 1.5 s apart, and it resumes | Issue 44 | `check_progress`, `check_exit_statuses` | Held |
| The run survives what the status calls survivable, also straight after another loss | Issue 44 | `check_survivable_losses` | Held |
| No history record is lost, repeated or seen incomplete, and means continue across restarts | Issue 45 | `check_history` | Held |
| Output files and files outside tasks equal the sequential ones | I8, I12 | `check_output_files`, `check_series` | Held |
| Each line is printed once, apart from the documented limit | I8 | `check_standard_output` | Held |
| The status shows the last acknowledged checkpoint | docs/running.md | `check_shown_positions` | Held here, and **violated once after a power loss** |

`checker_test.py` shows that each check rejects a corrupted record. About 75 earlier runs with 1,000 events, on the code of the hour before, led to the findings below.

## Power loss on separate machines

Question: do acknowledged checkpoints, the membership, history records and files survive the loss of unsynced writes, also just after a drain, a join or a removal?
A killed process on one machine keeps its page cache, so only separate machines can show that. Nine machines of two cores suffice.

Two runs shared them for 250 s, one with loop state and one with followers and compiled schedules. There were 20 power losses: 8 of all machines, 9 of a failure domain and 3 of one machine.
Total ones came 3 to 4 s after two joins, a drain and a resize, after an attrition from 9 to 3 machines, and 5 s after a resume. Both runs ended with status 0 on all machines, after 31 and 32 epochs.
All 1.3 million recorded task executions, 1,242 history records, 266 output files and 870 lines equal the model. Every check passed, except `check_shown_positions` once.

The observers lose power too, so the checks that every task and line is in some record were waived. All lines were seen nevertheless, and none twice.
This was not repeated on the final commit, whose only change to checkpoints is their interval between frequent failures.

## Findings

| Finding | Outcome |
| --- | --- |
| All machines lost power within 0.5 s of an acknowledgement. The run resumed from that checkpoint, and ran no earlier task. But for about 1 s, the status showed the position of the previous one | Not fixed. It is in the README's known issues |
| After a total outage with empty disks, a small run that had removed nodes for good waited for ever, although all voters were present (seeds 46 and 72). The manual promised a resume with up to two lost disks | The wait is deliberate, and the manual now says so. The driver passes `--startup-timeout` in exactly the documented cases, of which the final check had none. The message does not name the removed nodes |
| After each restart, the first `load_forcing` took over 10 s with 236 small NetCDF files and 12 nodes on 3 busy cores | No promise. Every node seems to open every file. The check now uses 45 files |

## Errors of the check

- It took a stale status for a second coordinator: a starting agent shows its predecessor's status for a moment. Coordinators now count by machine.
- It took the first position in an epoch's status for the epoch's start, and so reported the stale status above as a lost checkpoint. The start now comes from the log, and `check_shown_positions` keeps the old comparison.
- It counted adjacent machines among the survivors, while the status means the whole host list. Seed 69 thus destroyed nodes 1, 5 and 6 after 2 to 4, and with them all copies of one file.
  The run waited and named the file. The driver now takes the range of the list with the most live machines, and docs/cluster.md says what "adjacent" means. The 28 runs still had the old rule.
- With a text file in the loop, a resume never jumps to the loop state, so the first runs did not test the jump. A third of the seeds now omit the file.
- On shared cores, no schedule is compiled. With `--option is_compilation_forced=true`, 64 of 272 profile samples in the recorder's tasks were in compiled schedules. That was one run without faults; the record has no such count.

## Not checked

| Promise | Why, or what covers it |
| --- | --- |
| Issue 44, large state: the first checkpoint, the loss bound and the disk sizing. The times R4 and R5 | They are measurements. The recorder's state has a few KiB, so copies are rebuilt at once, and few faults fall into a rebuild |
| The 10,000 simulated schedules, and `coastal` outliving its machines | Not repeated; see membership.md |
| Run directories of released versions | tests/compatibility |
| Membership through `--checkpoint-directory` or the site's etcd; domains from a host file or Slurm; a replacement with the same name and a new address; the message of a refused node; a drain that exceeds 25 s; the placement of etcd members and spares | No fault of the drivers uses or observes them |
| That the stop after SIGTERM saves a further checkpoint | Periodic ones came every second, so the record cannot tell |
| Removed machines that are all empty, or several of them rolled back | docs/guarantees.md excludes these |
| Relays | The record does not show whether a frame was relayed, and the runs had at most about 20 machines |
| Histories and forcing in C, Fortran and Python, in single precision, from Zarr, on masked grids, with a changed input or `--resume-from`; that a resume reads no earlier record | The recorder is C++, and reads NetCDF-3 and 4. Its observer reads the history through `.zmetadata` four times a second, and not with xarray |
| Bounded memory, blocking issue, divergence, authentication, full or corrupt disks, NFS | Only the tests that docs/guarantees.md lists |

## Repeat on the final code

An author of the product ran the same campaign on 00bf74fc, whose source equals that of the check above, with the new seeds 1001 to 1024. In 24 runs with 774 faults and changes, every checked promise held.
