# A requeued job continued the run of another command

**Found by** a model acting as a tester of 0.7.0. With loop state, it printed the result of another job's branch, or of its own later `--overwrite`.

**Cause.** The job's last command in the lineage was taken for the one that had saved the newest checkpoint, and the arguments were compared only for `--resume-from`.

**Fix.** The last command of the lineage is the saver. A command that starts a run is noted in `job-commands`; if the lineage lacks it later, it is repeated as given.
Repeating every `--overwrite` with other arguments was rejected: arguments that vary between starts, such as a date, would delete the job's progress.
A lineage has only the last 64 commands, so a full one proves nothing, and the command continues the run. The first fix had missed that, and deleted the run.

**Test.** `Bugs.commands-requeue-continues-branch-of-other-job`, `Bugs.commands-requeue-resumes-overwritten-member`, `Bugs.departures-requeue-overwrites-after-64-commands`.
