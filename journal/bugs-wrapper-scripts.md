# A process of a wrapper script was killed, or its failure went unnoticed

The agent misjudged which process is the program, and which others matter. See [background processes](background-processes.md).

## A background child that sleeps before it opens its file is killed, and the run succeeds without that file

- Case: background-child-killed-before-open, which fails on 3920f81 too, and `WrapperScript.EndsAMonitorLoopBetweenItsWrites`
- Finder: the model that fixed a related bug noted it as a remainder
- Cause: At the end of the command, a process that neither computes nor has a file open for writing counted as idle.
- Fix: Rank 0 also waits up to 30 s while a process sleeps, except for a `sleep` whose parent has ended. The limit for writers now counts from
  the last pause, so a monitor loop is ended between two writes, and does not fail the run.
- Cost: A script that leaves a monitor loop or a watchdog running ends 30 s later.
- Rejected: Ending a process at its second sleep. `for i in 1 2 3; do sleep 1; ...; done` looks like a monitor until it ends.
- Remainder: A child that sleeps or computes for more than 30 s before it opens its file cannot be told from one that never ends. Nor can one
  that waits without a timeout, as `tail -f` and daemons do. [Other waits](bugs-wrapper-scripts.md#a-background-child-that-waits-in-poll-or-for-a-lock-is-killed-before-it-opens-its-file) count as a sleep.

The case background-child-killed-after-timeout shows the remainder, and is expected to fail.

## A background child that waits in `poll` or for a lock is killed before it opens its file

Cases: background-child-killed-in-poll, background-child-killed-at-lock and streams-background-timeout-command-killed. Noted by the model that fixed
[the same bug for `sleep`](bugs-wrapper-scripts.md#a-background-child-that-sleeps-before-it-opens-its-file-is-killed-and-the-run-succeeds-without-that-file).

**Symptom.** `./model; (perl -e 'select undef, undef, undef, 20'; echo done > archive.txt) &` ended with status 0 and no `archive.txt`.

**Cause.** Only `nanosleep` counted as a wait that ends by itself.

**Fix.** The agent reads each thread's system call from `/proc`. A call with a timeout, and a wait for a file lock, count as a sleep.

**Second fix.** A model tester of the part `streams` found that `timeout 3 tail -f log` and `alarm` have no timeout in their call. A POSIX timer and
`pause` now count too.

**Cost.** A leftover daemon that polls with a timeout delays the end of the run by 30 s.

**Remainder.** A wait without a timeout is that of `tail -f` too, so it is still killed at once.

## A background child is killed, and the run succeeds with its file truncated

Case: clients-background-child-truncated. Found by a model tester of the part `clients`.

**Symptom.** `gzip` started with `wait=.false.` left an invalid archive, with status 0.

**Cause.** The agent killed the process group as soon as its child had ended.

**Fix.** The agent is a subreaper, so it knows every descendant. It waits up to 30 s while one computes or, on rank 0, has a file open for writing, and then fails
the run and names the writers. Open files alone are not enough, because the child may not have opened its file yet. Files that the program or its filters had open do not count
for an idle process: a `tail -f` inherits the log and the script's lock.

**Tests.** `WrapperScript.IsOutlivedOnlyByItsWriters`, `WrapperScript.FailsAndNamesAWriterThatDoesNotEnd`.

**Cost.** A run that leaves idle processes ends 0.1 s later. One that leaves `vmstat 1 > log` running now fails; the script must end it.

**Limit.** A child that sleeps before it opens its file looks like a `tail -f`, and is killed.

### Mistakes of the first fix

Cases: scripts-background-writer-killed-in-open, scripts-ended-monitor-fails-run, scripts-orphan-never-reaped. Found by a model tester of the part `scripts`.

- A child whose `open` waited for the file server looked idle. A connection to that server now counts as a file open for writing.
- After `kill $!`, the `sleep` of a monitor loop still had the loop's log, and failed the run. The files of a process that the script signals are now exempt.
- Orphans were reaped only when the program sent something, so `tail --pid` waited for a zombie. The agent now wakes for that.
- With `exec > >(gzip > log.gz)`, an idle process kept the end of file from `gzip`, and both were killed. Now the filters get their turn after the others
  (`WrapperScript.LetsAFilterFinishWhosePipeAnIdleProcessHolds`).

## A wrapper script continues after a stop

Cases: clients-wrapper-continues-after-stop, faults-wrapper-continues-after-stop, reports-stop-looks-like-success, reports-wrapper-lines-lost.
Found by model testers of the parts `clients`, `faults` and `reports`.

**Symptom.** At SIGTERM, `./model && archive` archived half the results, and each line of the script displaced one of the model in the resumed run.

**Cause.** The agent knew only its direct child. The runtime ended a stopped, refused or demoted program with status 0, and the script went on.

**Fix.** `CommandSupervisor` supervises the process that joins the run. The program connects to a socket of the agent, which learns its pid there and
watches it with a pidfd. The runtime ends a program with SIGKILL. Seeing that is not enough, since the shell wakes at the same moment as the agent:

- The preloaded library reports each child that a script reaps, and blocks until the agent has decided.
- The agent holds a write end of the program's pipes, so `sort` or `gzip` behind it gets no end of file until then.

After the program's own exit, the agent releases both. Otherwise it kills the command's whole tree, of which it is the subreaper, since `timeout` and `setsid`
leave the process group. The run no longer cuts short the error branch of rank 0's script, but SIGTERM ends it after 20 s.

**Tests.** `WrapperScript.*`, `KilledProgram.*`, `Promises.HoldBehindAPipeline*`.

**Cost.** A round trip to the agent for each reaped child. Linux 5.3 is required, for `pidfd_open`. A parent without the preloaded library, as in a container, is not
held back, and the agent may then have to infer the signal from the script's status.

**Rejected.** A stand-in process that the shell waits for needs a `fork` in a program that may have threads. `ptrace` excludes debuggers. An announcement by the
exiting program misses `_exit`, and an `exec` after `finish`.

## A killed program in a pipeline ends the run

Cases: clients-wrapper-pipe-no-recovery, faults-wrapper-hides-killed-program. Found by model testing of the part `clients` and `faults`.

**Symptom.** With `./model | tee log`, SIGKILL gave status 1 and no recovery.

**Cause.** The signal was inferred from the script's status, which is that of its last command. A killed filter went unnoticed too.

**Fix.** The agent supervises the process that has joined the run. [The entry on stops](bugs-wrapper-scripts.md#a-wrapper-script-continues-after-a-stop) has the design, its cost and the
rejected options.

**Tests.** The cases, and `KilledProgram.*`, `WrapperScript.RecoversFromAKilledOrSuspendedFilter`.

## A second program in one script hangs

Cases: clients-wrapper-second-program-hang. Found by model testing of the part `clients`.

**Symptom.** A spin-up and a hot start in one script never ended.

**Cause.** The second program inherited the link, and waited for a message that the first had consumed. A run has one stream and one line of checkpoints, so the second request to join now ends it with an error that names the program.

**Fix.** The agent supervises the process that has joined the run. [The entry on stops](bugs-wrapper-scripts.md#a-wrapper-script-continues-after-a-stop) has the design, its cost and the
rejected options.

**Tests.** The cases, and `WrapperScript.CannotStartASecondProgram`.

## A suspended program under a script hangs the run

Cases: clients-wrapper-suspended-hang, faults-wrapper-hides-paused-program. Found by model testing of the part `clients` and `faults`.

**Symptom.** After SIGSTOP to the model, the run stayed at 0 tasks/s.

**Cause.** The agent checked only its direct child. It now checks the program, the shells above it and its filters.

**Fix.** The agent supervises the process that has joined the run. [The entry on stops](bugs-wrapper-scripts.md#a-wrapper-script-continues-after-a-stop) has the design, its cost and the
rejected options.

**Tests.** The cases, and `WrapperScript.RecoversFromAKilledOrSuspendedFilter`.

## A run that is half done succeeds if its repeated script skips the program

Case: endings-recovery-succeeds-without-runtime, which fails on 3920f81 too. Found by a model tester of the part `endings`.

**Symptom.** The user emptied the queue file of a script, and a node failed before the first checkpoint. The status was 0 after 5 of 10 steps.

**Cause.** Inputs are compared only once a process creates the `Runtime`, and the lack of one was an error only if a checkpoint existed.

**Fix.** The run's history records the first `Runtime`, and a later epoch that ends without one fails. That also covers a deleted executable.
The error does not name the changed input, which the tester's case had demanded.

**Cost.** One more write of each agent's state at the start of a run.

## A parent that reads the program's output delays each start by 3 s

Case: histories-reading-parent-delays-start. Found by a model tester of the part `histories`. 0.4.0 was right.

**Cause.** The fix of traces-waiting-filter-repeats-lines counted a reader as busy while a descendant runs. In `result=$(./model)`, the
scanning program is such a descendant.

**Fix.** The program and its children are left out.

## A signal to a process of the script goes unnoticed unless it filters standard output

Formerly `histories-unwatched-script-process`.

Cases: histories-killed-later-pipeline-prints-partial-result, histories-killed-substituted-reader-truncates-file,
histories-suspended-reader-hangs-run. Found by a model tester of the part `histories`.

**Symptom.** SIGKILL to `gzip` in `./model; seq N | gzip | sha256sum` printed a wrong checksum, and SIGKILL to `tee` in
`./model 2> >(tee log)` truncated the log, both with status 0. SIGSTOP to that `tee` hung the run.

**Cause.** The agent watched a list of readers that it had found behind the program's pipes. A later pipeline is behind none of them.
bash starts a substitution from the process that then executes the program, so that reader counted as the program's own child.

**Fix.** The agent scans every process of the script: before it prints, once a second, and for suspensions. The preloaded library reports
the children that a process has when it starts, and those belong to the script. A suspended process counts only if it has a pipe that does
not lead to the agent, since a script may suspend an unrelated one with SIGTSTP.

**Cost.** About three reads of `/proc` for each process of the script and each batch of lines on rank 0, and one `waitid` at each start of a command.

**A wrong guess.** A parent may be descheduled between reaping a killed child and connecting to the agent, and a scan then sees neither.
We left that interval of two system calls open, since a `waitid` with `WNOWAIT` before each wait lets a SIGCHLD handler reap the child first.
The first case then failed once in three runs of the suite under sixfold overload. histories-reaped-child-prints-partial-result widens the interval
with strace, and failed 2 of 2 times. The wait now looks first, unless it blocks with a handler installed and SIGCHLD unblocked, which neither bash
nor dash does. The case passes 10 of 10 times.

### Two further instances

Cases: defaults-group-kill-hides-later-kills, defaults-killed-orphan-prints-partial-result. Found by a model tester of the part `defaults`.

**Symptom.** A killed `gzip` gave a wrong checksum with status 0, after `timeout -s KILL` or in `sha256sum < <(gzip) | cut`.

**Cause.** An announced SIGKILL to a group excused every later one. A killed child whose parent exits without waiting becomes an orphan, which nobody checked.

**Fix.** An announcement covers the members of that group. A process that exits with children has the agent check them first.

**Rejected.** Checking every orphan: the kernel kills those with a parent-death signal, so valid scripts would recover for ever.

**Not covered.** A parent that ends through `_exit` between two scans.

## A reader prints its partial result after a fault, and the real one is dropped

Cases: pipes-killed-filter-prints-partial-result, pipes-killed-program-prints-partial-result, pipes-crash-prints-partial-result,
pipes-stop-prints-partial-result. Found by the model that owns the wrappers, with 33 scripts under five faults each.

**Symptom.** `./model | grep . | wc -l` printed 84 instead of 400 after SIGKILL to `grep`, with status 0, in 19 of 20 runs. So did a
`wc -l` behind `popen` or a FIFO, after a stop, a kill or a crash of the program.

**Cause.** The agent held only the program's own standard streams open. Every other reader saw an end of file, and was faster than the
agent's SIGKILL. Its line then took the index of the real result.

**Fix.** After each read of rank 0's standard output, the agent checks in `/proc` whether the program or a filter is dying. The kernel
sets that status before it closes descriptors, so text that was read before a negative answer is safe. Other text is withheld until
the status is known, and dropped after a fault. The recovery prints it.

**Cost.** One read of `/proc/PID/stat` for the program and for each filter, for each batch of lines on rank 0.

**Rejected.** Holding every pipe of the program keeps the end of file from a reader for which the program waits. Dropping the text
after every crash would hide the last `printf` before a segmentation fault, so that happens only if the program feeds a further pipe.

**Missed at first.** Only the filters of standard output were watched. A model tester of the part `branches` killed the reader of a FIFO
(branches-killed-fifo-reader-prints-partial-result). The script's readers of all the program's pipes are now watched.

**Not covered.** A killed child of the program itself starts no recovery, since the program gets its status.

## The agent holds the wrong pipes of a program

Cases: scripts-held-pipe-deadlock, scripts-substituted-filter-ends-at-stop. Found by a model tester of the part `scripts`.

**Symptom.** A program that sent its own output to a thread or to `tee` hung at its end. With `./model > >(wc -l)`, a stop printed the count of the unfinished run.

**Cause.** The agent [holds the program's pipes](bugs-wrapper-scripts.md#a-wrapper-script-continues-after-a-stop) unless they are the program's own, and guessed that from whether a child reads standard output.
A thread is no child, and the filter of a process substitution is one.

**Fix.** The preloaded library records which pipes a process had at its start, and the agent holds exactly those.

**Tests.** The cases. **Cost.** None.

## Faults of a script's other processes go unnoticed

Cases: scripts-program-killed-before-runtime, scripts-program-suspended-before-runtime, scripts-filter-killed-after-program, scripts-killed-filter-unnoticed.
Found by a model tester of the part `scripts`.

**Symptom.** SIGKILL to the model during its set-up, or to `tee`, gave status 0 with missing output. SIGSTOP during the set-up hung the run.

**Cause.** The agent watched the program only from its join to its exit, and a filter only through a parent that reaps it. In `./model > >(tee log)`, that parent is the model.

**Fix.** `kill()` in a script announces SIGKILL and SIGSTOP to the agent. Any other death by SIGKILL of a script's process is a fault, and so is a suspension while no program
runs. The agent also looks for zombies among the filters.

**Tests.** The cases, and `WrapperScript.SignalsItsHelpersAndUsesAnyDescriptor` for the script's own signals.

**Cost.** A command that the kernel kills every time, for lack of memory say, now ends the run after 25 recoveries even if the script would have ignored it. After a script has signalled
a whole process group with SIGKILL, only the program itself is watched.

## The helpers of a wrapper script ignore SIGTERM

Case: specs-wrapper-children-ignore-sigterm. Found by a model tester of the part `specs`.

**Symptom.** `kill $!; wait` and the exit of a `multiprocessing.Pool` hung.

**Cause.** The agent started the script with SIGTERM ignored, so that it survives a scheduler's signal to every process. All its descendants inherited that.

**Fix.** In the script and its children, the preloaded library installs a handler that drops SIGTERM unless the sender descends from the agent, and hides it behind
`sigaction` and `signal`. The program and its children behave as before.

**Tests.** `WrapperScript.SignalsItsHelpersAndUsesAnyDescriptor`, `WrapperScript.EndsWithItsProgramWhenASchedulerSignalsEveryProcess`.

**Cost.** A handler that a Python wrapper sets no longer runs for a scheduler's SIGTERM. A statically linked helper dies from it.

**Rejected.** Resetting the signal in each child leaves subshells and traps broken, since a shell remembers what was ignored at its start. It also lets the scheduler
kill `tee` or an inner shell before the final checkpoint.

### Mistakes of the first fix

Cases: scripts-sigterm-from-exited-sender, scripts-spawn-pool-ignores-sigterm. Found by a model tester of the part `scripts`.

- A sender that had already exited was assumed to belong to the script, so `pkill` from a terminal could end an inner shell. `kill()` now announces its caller to the agent,
  and the handler asks there.
- Every process that loaded libreprise took itself for the program, a `spawn` worker too. That now happens when the process joins the run.

## A background job that needs a restart is killed, and the run succeeds

Case: streams-local-background-move-dropped. Found by a model tester of the part `streams`.

**Symptom.** Under `--output-location local`, `./model; (sleep 1; mv out archive; echo done > done.txt) &` left neither file, with status 0.

**Cause.** The file server requests a restart by killing the command's process group. The command had already exited with status 0.

**Fix.** After such a request, or a failed disk, the command counts as killed whatever its status.

## A script that uses descriptor 200 ends the run

Cases: stress-wrapper-descriptor-200. Found by model testing of the part `stress`.

**Symptom.** `( flock 200; ./model ) 200> lock` gave status 1 without a cause.

**Cause.** The link was inherited as descriptors 200 and 201. A script that closes descriptors, as Python's `subprocess` does, failed in the same way. The program now receives both through the socket.

**Fix.** The agent supervises the process that has joined the run. [The entry on stops](bugs-wrapper-scripts.md#a-wrapper-script-continues-after-a-stop) has the design, its cost and the
rejected options.

**Tests.** The cases, and `WrapperScript.SignalsItsHelpersAndUsesAnyDescriptor`.
