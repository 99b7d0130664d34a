# Printed lines were repeated or lost

The count of printed lines did not match the checkpoint, or a filter held lines back. See [standard output](standard-output.md).

## All lines since the last checkpoint repeat after the loss of a machine with the ranks 0 to 2

Case: audits-lost-machine-repeats-lines. Found by a model tester of the part `audits`. It fails on 3920f81 too.

**Symptom.** After an outage of 4 machines with 3 nodes each, a resume without the first printed 100 lines again.

**Cause.** Only the ranks 0 to 2 and the spares saved the count of printed lines, wherever they ran.

**Fix.** The first rank on each of the first three machines saves it too.

## Two branches with checkpoints at one position shared their position in standard output

Case: branches-sibling-checkpoint-shifts-lines. Suspected by reading, and reproduced by the model that fixed it.

**Symptom.** `--resume-from` began with the unterminated line of the other branch. Behind a filter, it repeated lines if the other branch had printed fewer.

**Cause.** The output positions of the kept checkpoints were keyed by stream position alone.

**Fix.** The agents store one for each kept checkpoint, and find it by origin epoch and position.

**Cost.** The member `outputs_by_index` in the agents' state. The former `retained_outputs` is still read.

## A script's line after a killed program replaces a line of the program

Cases: clients-wrapper-line-lost-in-recovery. Found by model testing of the part `clients`.

**Symptom.** `model status 137` appeared in place of a step's line.

**Cause.** The agent learned of the death only from the script's exit, and had counted the script's lines by then.

**Fix.** The agent supervises the process that has joined the run. [The entry on stops](bugs-wrapper-scripts.md#a-wrapper-script-continues-after-a-stop) has the design, its cost and the
rejected options.

**Tests.** The cases, and `KilledProgram.*`.

## Lines appear twice if the coordinator's disk hangs

Case: disks-hung-coordinator-repeats-lines. Found by a model tester of the part `disks`.

**Symptom.** About ten lines of standard output are repeated after the coordinator has left. The run used to hang instead.

**Cause.** The printer wrote a batch and then blocked on its copy, so the batch never counted as printed.

**Fix.** The copy is written and synced first. The case then passed 10 of 10 times.

**Second cause.** It failed again on a loaded machine. A printed batch counted only once no event was pending, and the next batch or status may
already be queued and then block on the disk. A batch now [waits for the previous one](bugs-printed-lines.md#while-standard-output-is-slow-reprise-node-commits-no-checkpoint-and-a-successor-repeats-all-lines), and other events do not delay the count.

## A resume that falls back to an older checkpoint drops new lines

Cases: faults-resume-fallback-loses-lines, operator-fallback-resume-drops-output. Found by model testers of the parts `faults` and `operator`.

**Symptom.** After a stop at step 300, `--resume` with 255 steps went back to step 200 and printed nothing, with status 0.

**Cause.** Lines are dropped by their index, up to a count of printed lines. The count was reset by the option `--resume-from`,
and not by the fact that the run had gone back.

**Fix.** A count belongs to a *branch*. Going back starts one (`choose_output_branch`), and every commit record and every batch of lines
names its branch. The launcher resets its count at the first line of another branch. Under `reprise node`, an election ignores the counts
of nodes that have missed a new branch, a new command or the completion.

The same loss needs no fallback: after SIGINT at step 300 with a checkpoint at 250, a run of 255 steps matches that checkpoint. The hashes
of the last lines, which only a failed run kept, are therefore compared whenever the arguments differ or `--accept-changed-program` is given.
They now reach whichever node becomes the coordinator.

**Tests.** `StandardOutput.IsRewoundByAFallbackToAnEarlierCheckpoint`, `OutputBranch.*`, `PrintedLines.*`.

**Cost.** Added members in commit records, agent states and `printed-lines`; old ones read as branch 0. After a changed command, a line
with a timing between the checkpoint and the stop appears twice.

**Rejected.** Always comparing hashes repeats every line with a timing after each Ctrl-C. Hashes of all lines grow without a bound, so lines
more than 1,024 before the end, and those of a killed launcher, are still matched by index alone.

### A shorter run with the same command

Case: scripts-shorter-resume-drops-result, found by a model tester of the part `scripts`. With the step count in the environment, the arguments are equal and the result
was dropped. A run that completes with fewer lines than were printed cannot be the same run, so it now prints its last dropped lines, except those whose hashes are equal.
This also covers a killed launcher. Still open: equal arguments, other values, and at least as many lines. Those cannot be told from timings.

## A filter behind the program repeats lines in a recovery

Case: faults-wrapper-pipeline-repeats-lines. Found by a model tester of the part `faults`.

**Symptom.** With `./model | sed -u ...`, a recovery repeated up to 1,000 lines. A filter that lagged at the checkpoint lost lines instead.

**Cause.** The mark of a checkpoint goes straight to the agent's pipe, and overtook the lines in the filter.

**Fix.** Three parts:

1. Before a mark, the program follows its pipes through `/proc`, and waits until each is empty and its readers are idle (`FilterDrainer`).
2. The preloaded library makes `stdout` line-buffered in a script's child that has pipes on both sides, so `grep` and `sed` hold nothing back.
3. Some filters still do. At the end of a fast-forward behind a filter, the next index is the higher of the checkpoint's and the fast-forward's own count.
   That is exact if the filter holds back the same lines both times or more the first time, and otherwise repeats lines but loses none.

**Tests.** `KilledProgram.*`, `OutputTracker.BehindAFilter*`, `Promises.HoldBehindAPipeline*`.

**Cost.** Rank 0 waits for its filters at each checkpoint, and for 2 s, then less, if one stays busy without consuming input. A script's pipelines write line by line.

**Rejected.** Counting from the first line needs no marks, but with `2>&1 | tee` the messages of tasks are among the lines. A fast-forward does not repeat
those, so as many real lines would be dropped. A mark sent through the filter would be changed or removed by it, and would end up in `tee`'s file.

### Further instances

Cases: scripts-buffering-filter-repeats-lines, scripts-tail-follows-log. Found by a model tester of the part `scripts`.

- Behind `mawk`, lines with timings shift the block boundaries, and the higher count repeated up to 230 lines. If a filter is known to hold lines back (it has written whole
  blocks only, is `mawk`, follows a file, or did not drain), the fast-forward's own count now decides, unless standard error is among the lines.
- That first lost 600 lines after a handover, because a standby's count began at its promotion. The agent now numbers every process's lines from its start, and keeps the last 256 KiB.
- `tail -f` put its inotify watch on the real file, which the fast-forward's copy then replaced. The preloaded library now watches the view's file.

## A refused --resume-from makes the next resume repeat lines

Cases: faults-wrong-resume-name-repeats-lines, operator-mistyped-resume-repeats-lines. Found by model testers of the parts `faults` and `operator`.

**Symptom.** After a mistyped name, `--resume` printed every line since the last checkpoint again.

**Cause.** The launcher started from a count of 0 because of the option, and saved that count although no program had run.

**Fix.** The branches of [the fallback's fix](bugs-printed-lines.md#a-resume-that-falls-back-to-an-older-checkpoint-drops-new-lines). A command that prints nothing leaves `printed-lines`
as it is. Under `reprise node`, a valid name with a changed program is refused only after an epoch has reset the count, so the history keeps the
parent branch's count until the new branch commits a checkpoint.

A related repeat is gone too: a launcher that died between a write and its record. If standard output is a regular file, the record now precedes
the write, with the path, offset and hash, and the next command looks whether the bytes are there. A pipe cannot be checked, and under
`reprise node` the successor is on another machine, so both still can repeat the last lines.

**Tests.** `StandardOutput.IsNotRewoundByARefusedCommand`, `PrintRecord.*`.

**Cost.** One more small write for each 4 KiB that goes to a regular file.

## A busy filter seems idle, and a recovery repeats its lines

Formerly `histories-busy-filter-seems-idle`.

Cases: histories-polling-filter-repeats-lines, histories-xargs-race-repeats-lines. Found by a model tester of the part `histories`.

**Symptom.** Behind a filter that waits in `select` after each line, 80 of 200 lines appeared twice. Behind `xargs`, one recovery in ten repeated lines.

**Cause.** Any wait other than a sleep counted as idle, and one scan of `/proc` counted as proof if every reader was in `read`. `xargs` reads
a pipe of its child, which can end within the scan.

**Fix.** Two scans must agree, also in the bytes that the readers have written. A stage that is not blocked in `read`, or has a child, counts as holding lines,
so the fast-forward's own count decides.

**Cost.** 2 ms for each checkpoint behind a filter. Behind one that waits in `poll`, lines that tasks or the clock choose shift the count.

**Failed attempt.** Without the rule for children, `xargs` failed 10 of 10 times on two overloaded CPUs. By reading, its child waited for the file server during both scans.

## A shorter prologue loses lines of a log that the script follows

Case: histories-prologue-shifts-followed-log. Found by a model tester of the part `histories`. 0.4.0 lost more lines.

**Symptom.** `env; ./model >> log & tail -f log` lost five lines at a resume with five variables fewer.

**Cause.** Behind a followed file, lines are counted from the start of the script.

**Fix.** The program marks its start, as behind a pipe. That mark would race with `tail` and with the script's next `echo`, so the program first
waits until the other processes are blocked. It marks only if the follower has read the whole file, and the others wait for a child or a pipe.

**Cost.** A program whose standard output is a file starts about 10 ms later, and 2 s later while another process of its script computes.

**Remainder.** While such a process computes or sleeps, there is no mark, and lines are counted from the start of the script.

## A run with loop state loses lines if it is resumed behind a buffering filter

Cases: histories-resume-behind-new-filter-loses-lines, and histories-resume-behind-new-filter-repeats-lines, which is expected to fail.
Found by a model tester of the part `histories`, whose check the second case keeps.

**Symptom.** `./model`, resumed as `./model | mawk ...`, never printed 83 of 200 lines. 0.4.0 lost none, and repeated one.

**Cause.** Behind such a filter, lines are counted from the program's start. The first run had no pipe, so its checkpoint allowed a jump,
and the count lacked the skipped lines.

**Fix.** A process that has jumped continues with the checkpoint's count.

**Open.** The filter still holds the lines of the set-up and of the one repeated iteration, which then appear again. The jump cannot be
avoided, because the wait log is gone, and the number of lines in a filter's buffer cannot be read.

**Rejected by reading.** Each of these would turn the repeated lines into lost ones for another script.

- Counting the filter's input as its output is wrong for `mawk '/step/'`.
- Dropping lines whose text was the last to be printed loses those that recur, such as a separator.

**Failed attempt.** A prototype sent the output of the resume's fast-forward to `/dev/null`. The case passed, but a line that the checkpoint
divides lost its start, and a later recovery repeated a line, because its filter had seen other input. A filter such as `sort` would also
miss the set-up's lines.

## A recovery repeats lines that reach standard output through another pipe

Case: histories-second-pipe-filter-repeats-lines. Found by a model tester of the part `histories`.

**Symptom.** `./model >(xargs -L 1 echo) > log` repeated 86 of 200 lines.

**Cause.** A mark waited only for the filters of descriptor 1, and overtook the lines in the others.

**Fix.** It also waits for the readers of the program's other pipes and files, if one of them has the run's standard output. Pipes of which
the program has both ends are left out: a forked worker inherits those, and may be busy for a long time.

**Cost.** A checkpoint waits up to 2 s for such a reader while it is busy. Every mark lists the command's processes.

**Under load.** The case still failed now and then. A trace of the scans showed `xargs`, or its child before `exec`, blocked in a request
to the file server for four scans in a row, which counted as idle. Such a request now counts as running, for every filter and its children.
A filter with a sequenced-packet connection of its own is taken for busy, and delays a checkpoint by up to 2 s.

## A recovery repeats lines behind a slow filter

Case: histories-slow-filter-repeats-lines. Found by reading the code, after a failure of histories-second-pipe-filter-repeats-lines.

**Symptom.** Behind `xargs -L 1` with a command of 50 ms, a recovery repeated 49 to 75 of 200 lines.

**Cause.** `xargs` reads the lines of a fast-forward at once. Only reads counted as progress, so the mark overtook them after the timeout of 2 s.

**Fix.** At the end of a fast-forward, writes count as progress too, until 30 s after the last read. A filter that needs longer for one read,
or neither reads nor writes for 2 s, is still overtaken.

**Cost.** A filter that stays busy and writes without input delays a recovery by up to 32 s. Checkpoints are unchanged.

## The line count of an overwritten run dropped lines of the new one

Case: identity-stale-line-count-drops-output. Found by a model tester of the part `identity`.

**Symptom.** A resume from the host that had launched the earlier run omitted about 400 lines.

**Cause.** `printed-lines` named no run, and only the launcher of `--overwrite` deleted its own.

**Fix.** It names the run, as each batch of lines does. The count of another run is dropped.

**Tests.** The case.

**Cost.** One more line in `printed-lines`.

**Limit.** A file of 0.4.0 names no run, and still counts.

## A stale count of printed lines hides the lines of a new branch

Cases: launchers-absent-node-hides-branch-lines, history-power-loss-resume-from-drops-lines. Found by model testers of the parts `launchers` and `history`.

**Symptom.** After `--resume-from`, a later `--resume` dropped the new branch's lines up to the old branch's count, with status 0.

**Cause.** The old count came back, from a node that had been cut off or from a `printed-lines` whose update a power loss had undone. Nothing said which branch it counted.

**Fix.** [Counts name their branch](bugs-printed-lines.md#a-resume-that-falls-back-to-an-older-checkpoint-drops-new-lines), and one of another branch is ignored. The launcher also syncs its last record, since a completed run resets the count.

**Tests.** The cases, and `OutputBranch.*`. **Cost.** One `fsync` at the end of a command.

## A coordinator that has lost a majority of spares goes on printing

Case: ledgers-deposed-coordinator-prints-lines. Found by a model tester of the part `ledgers`. 0.4.0 has it too.

**Symptom.** Under `reprise node`, 380 lines appeared twice, up to 8 s after a cut.

**Cause.** A line needs the confirmation of all children, and silent spares stop being children.

**Fix.** It also needs the active nodes and the remaining spares to be a quorum.

**Cost.** None.

**Limit.** By reading: if a minority holds the coordinator and all its children, which needs over 18 nodes, it prints until the failure timeout, and its successor repeats those lines.

## A resume drops lines if their number depends on the clock

Case: limits-clock-dependent-lines, which is expected to fail. The model that owns the wrappers wrote it for a known issue.

**Symptom.** A program that adds a message to each step of its first 3 s lost 109 of 300 result lines after SIGINT and `--resume`.

**Cause.** A repeated line is recognized by its number. The repeated steps print fewer lines, so new ones get numbers that were printed.

**Open.** Comparing texts instead would repeat every line that shows a timing. Nothing tells such a line from a new one. No fix was attempted.

## After SIGINT to `reprise node`, the resume repeats lines

Cases: nodes-interrupt-repeats-last-batch and nodes-interrupt-repeats-piped-lines. Found by a model tester's random sequences of operator commands.

**Symptom.** The resume printed the last batch of lines again: 23 of 73 lines with a slow disk, and 1,600 behind a full pipe.

**Cause.** The signal thread ended the process at once. The agent counts a batch after its sync, and saves the count later still.

**Fix.** SIGINT stays pending, so it ends a write to a full or broken pipe at the end of a line. The agent stops its event loop, waits for the
current batch, and then announces and saves the exact count. Unprinted lines are removed from the node's copy.

**Cost.** The exit waits for those syncs, and for 5 s if the disk hangs. The last batch may then still repeat, as after a kill.

## While standard output is slow, `reprise node` commits no checkpoint, and a successor repeats all lines

Cases: nodes-slow-output-repeats-lines and nodes-cut-coordinator-repeats-lines. Found by the model that owns the wrappers, from a failure of
`MachineRun.ACutOffCoordinatorIsReplacedAndRejoins` on a loaded machine. 0.4.0 passes, since it did not sync.

**Symptom.** With a sync of 0.5 s, the successor of a killed coordinator repeated all 219 lines.

**Cause.** The count of printed lines was sent, and a checkpoint committed, only while no event was pending. But the next batch was queued
behind the current one, so the queue of a program that prints faster than a sync rarely became empty.

**Fix.** A batch waits until the children have answered a heartbeat with the count of the previous one. Lines after a checkpoint wait for
its commit to begin, as they do with a launcher.

**Cost.** A line may appear one heartbeat later.

**What no protocol can fix.** The last batch may still repeat, which docs/guarantees.md allows. A successor cannot tell a cut after the sync
from a power loss before it, so a count that is sent earlier would lose lines. The window lasts as long as the sync.

**Replaced test.** That test demanded no repeat after a cut at any moment, and cut right after a checkpoint, when the next batch is being
synced. It now pauses the other nodes until the coordinator is idle, cuts, and lets them continue. It still allows no repeated line.
A second reader found that less strict, so the second case cuts during a sync, and allows only that batch to repeat.

## A resume repeats lines behind `2>&1 | perl`

Case: pipes-merged-error-repeats-held-lines, and `OutputTracker.KeepsItsOwnCountOnlyAfterEqualMessages`. Found by the model that owns the wrappers.

**Symptom.** 51 of 200 lines appeared twice after their length had changed.

**Cause.** A fast-forward does not repeat the messages of tasks, so with standard error in the pipe its own count may be too low, and the
checkpoint's is used. That is too high if the filter now holds more lines back.

**Fix.** The preloaded library counts the writes to standard error, and the writes to standard output and the child processes of tasks. A
checkpoint stores that number. If a fast-forward has the same one, the filter has seen the same lines, and its own count is exact.

**Remainder.** Otherwise the checkpoint's count is used, as before. Adding the number of missing messages would be exact for a filter that
passes them on, but would repeat lines behind one that drops them, which is right today.

The case pipes-task-messages-shift-held-lines shows the remainder, and is expected to fail.

## A script that copies the job's output file gets it without the last lines

Case: restores-script-copies-truncated-job-output. Found by a model tester of the part `restores`.

**Symptom.** `reprise node -- bash -c './model; seq 20000; cp job.out archive.out' > job.out` archived 20 of 20,020 lines, with status 0.

**Cause.** Lines reach the file through the agent, which prints them only after a heartbeat. A launcher has a shorter delay.

**Fix.** The file server knows the path of standard output. It makes rank 0 retry an `open` or `stat` of that file while text is in the
program's pipes, in the agent's queues or with the printer.

**Cost.** Such a call waits for a heartbeat, and for 30 s if another process prints without a pause.

**Not covered.** Behind a pipe, `srun` or `mpirun`, another process writes the file, and does so asynchronously without Reprise too.
A link with another name is not recognized.

## A briefly full disk removes lines from the file of `./model > log`

Case: scripts-full-disk-drops-printed-lines, which fails on 3920f81 too. Found by the model that owns the wrappers, while it looked for the
cause of one wrong file of `tee >(grep ... > file)` after disk faults. That script itself gave no wrong file with status 0 in 9 further faults.

**Symptom.** After a resume with status 0, the log had 20,061 of 30,000 lines.

**Cause.** A fast-forward writes a private copy, which then replaces the log. The preloaded library reports a failed write to it, but did
not wrap `printf`, `puts`, `putchar`, `perror` and the out-of-line `putc_unlocked`. The server's check of the free space runs only once a second.

**Fix.** Those functions take the path of `fprintf`.

**Cost.** As for `fprintf`: while a file is open for writing, `printf` formats its text twice.

**Remainder.** The wide-character functions, `err` and `warn` are not wrapped.

## A resume loses or repeats lines if the script starts to follow the log late

Case: scripts-late-follower-loses-lines. Found by the model that owns the wrappers.

**Symptom.** `./model > log & sleep 2; tail -n +1 -f log` repeated 1,235 lines after a kill. Without `-n +1`, the lines after the checkpoint were lost.

**Cause.** The mark at the end of the fast-forward found no follower, and so counted as exact. If it found one, lines were counted from the
start, although `tail -f` may have skipped most of the fast-forward's.

**Fix.** A checkpoint records whether the log was followed, and rank 0 then waits for the follower before that mark. A follower at the end of
its file holds no line back, so the count is at least the checkpoint's.

**Cost.** A recovery lasts until the script has reached its `tail`, at most 30 s.

**Rejected.** Counting from the start whenever the checkpoint had a follower is exact for `-n +1`, but loses every line up to the checkpoint's count without it.

**Remainder.** A follower that starts later than that, or only once the program has passed the checkpoint. The case
limits-follower-starts-after-timeout shows it, and is expected to fail. A longer wait would only move the limit, and an unlimited one would
hang a script that no longer starts its `tail`.

## After a kill of the launcher, a resume with other arguments omitted changed lines

Case: sites-resume-after-kill-drops-changed-lines. Found by a model tester of the part `sites`. It fails on 0.4.0 too.

**Symptom.** The lines after the checkpoint never appeared with their new values, and the status was 0.

**Cause.** Only the launcher's last record had the hashes of the printed lines. The others had just their count.

**Fix.** Every record has them, with a checksum against a torn write.

**Rejected.** Printing from the checkpoint whenever the command differs: an extension would repeat equal lines.

**Not covered.** `reprise node`, whose nodes save only the count.

**Cost.** Each batch of lines rewrites up to 8 KiB of `printed-lines`, without an fsync.

## Other ranks read the file of the job's output without its last lines

Case: streams-job-output-differs-between-nodes, which is expected to stop. Found by a model tester of the part `streams`.

**Symptom.** `./model; echo converged; grep -q converged job.out` ends with status 1. `echo start; cp job.out header.txt; ./model` stops because
that input differs between nodes. It does so more often since [rank 0 waits](bugs-printed-lines.md#a-script-that-copies-the-jobs-output-file-gets-it-without-the-last-lines), where all nodes used to copy an empty file.

**Cause.** The file has the lines of rank 0, and another rank reads it at an unrelated moment.

**Open; the following fix (1ec27ef1) is reverted.** A tester found that it stalled a run for 30 s if `main` looked the file up in each step (`streams-lookup-of-job-output-stalls`): rank 0 seems to need the node that waits for its note.

Rank 0 notes the size and the time at each of its first 64 calls on the file. The call with the same number on another node waits for that note, and gets a private prefix, as a fast-forward does for a grown input.

**Failed attempt.** With the notes in the journal alone, a node on another disk waited out the timeout of 30 s. Between machines, they now take the agents' tree.

**Cost.** Each other node waits for rank 0, and copies the file.

**What remains.** A second read after further lines is still a changed input.

**Rejected by reading.**

- Leaving the file out of the inputs lets a recovery repeat the copy with later lines, which turns a stop into a wrong file.
- Another rank cannot wait for a size, since lines may show timings, and rank 0 may have printed further ones by then.

## A script that prints another number of lines before a filtered program shifts its lines

Case: traces-script-prologue-shifts-lines. Found by a model tester of the part `traces`. 0.4.0 was right.

**Symptom.** `env; ./model | awk '{ print }'` lost five result lines at a resume with five variables fewer. Behind `tee`, more variables repeated lines.

**Cause.** Behind a filter, a fast-forward's lines are counted from the start of the script.

**Fix.** A program that writes to a pipe marks the output when it joins the run. Checkpoints record the number of that line, and a later start
continues counting from it.

**Cost.** One wait for the filters at the start, and an optional member in the output position of a checkpoint.

## A recovery loses lines of a program that mixes `printf` and an unsynchronized `std::cout`

Case: traces-unsynchronized-cout-loses-lines. Found by a model tester of the part `traces`.

**Symptom.** About 40 lines were lost and as many repeated, with status 0.

**Cause.** The flush at each checkpoint decided the order of the two streams' lines, and repeats are recognized by their number.

**Fix.** An unsynchronized `std::cout` gets `unitbuf` when the program joins the run.

**Cost.** One `write` for each insertion into that stream.

**Not covered.** A program that calls `sync_with_stdio(false)` after it has created the `Runtime`.

## Behind `xargs`, a resume repeats earlier lines

Case: traces-waiting-filter-repeats-lines. Found by a model tester of the part `traces`.

**Symptom.** About 50 lines appeared twice. A later recovery could lose as many.

**Cause.** `xargs` had read all lines of the fast-forward and waited for a command, which counted as idle.

**Fix.** A stage is busy while all its readers wait for a child, or while one of their descendants runs or sleeps.

**First attempt.** The wait alone was not enough: `xargs` also reads a pipe from each child until its `exec`, which was taken for a proof that it
waits for input. That proof now needs a reader without children.

## A script that 0.4.0 has stopped loses lines at its resume

Cases: upgrades-stopped-script-loses-lines, upgrades-stopped-script-on-other-hosts, and `PrintedLines.ComparesLinesWithALog`.
Found by a model tester of the part `upgrades`.

**Symptom.** 0.4.0 stopped `./model; echo end`. The resume omitted the model's next line.

**Cause.** 0.4.0 let the script continue, and recorded `end` as a printed line. Its record is only a number.

**Fix.** 0.4.0 has also written the text, to `program.log`. If its status is a stop at a checkpoint, a launcher or the former coordinator
compares the last 1,024 lines with that, as after any change of the program. The log includes standard error, so a text that it has exactly
once counts at any index. With the real 0.4.0 and a refused resume in between, no line was lost under `reprise run` and `reprise node`, without a
filter and behind `tee`, `grep`, `mawk` and `tail -n 1`.

**Cost.** The lines that a filter held at that stop appear again if they show timings.

**Second fix.** A launcher whose machine has no active node's directory kept the count of 0.4.0. It now asks the hosts for their logs in the set-up.
A model tester of the part `streams` found that a failed set-up forgot this (streams-upgrade-failed-setup-loses-lines), so `printed-lines` keeps those nodes until then.

**Remainder.** If no host has a log, nothing records what the lines were, and the count stays.

**Failed attempt.** Discarding the count of 0.4.0 after a stop gave exact output in 4 of 4 runs without a filter, with and without `echo`. Behind
`mawk` it repeated 183 and 207 of 1,500 lines: the filter printed at its exit what it had held at the checkpoint. Both kinds of line
only raise the count above the checkpoint's, and so do the lines of a run that was killed.

The case upgrades-stopped-script-without-log shows the remainder, and is expected to fail.
