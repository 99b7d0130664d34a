# A signal to a process of the script goes unnoticed unless it filters standard output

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

## Two further instances

Cases: defaults-group-kill-hides-later-kills, defaults-killed-orphan-prints-partial-result. Found by a model tester of the part `defaults`.

**Symptom.** A killed `gzip` gave a wrong checksum with status 0, after `timeout -s KILL` or in `sha256sum < <(gzip) | cut`.

**Cause.** An announced SIGKILL to a group excused every later one. A killed child whose parent exits without waiting becomes an orphan, which nobody checked.

**Fix.** An announcement covers the members of that group. A process that exits with children has the agent check them first.

**Rejected.** Checking every orphan: the kernel kills those with a parent-death signal, so valid scripts would recover for ever.

**Not covered.** A parent that ends through `_exit` between two scans.
