# A resume that falls back to an older checkpoint drops new lines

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

## A shorter run with the same command

Case: scripts-shorter-resume-drops-result, found by a model tester of the part `scripts`. With the step count in the environment, the arguments are equal and the result
was dropped. A run that completes with fewer lines than were printed cannot be the same run, so it now prints its last dropped lines, except those whose hashes are equal.
This also covers a killed launcher. Still open: equal arguments, other values, and at least as many lines. Those cannot be told from timings.
