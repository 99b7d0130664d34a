# An open action of `posix_spawn` truncates another file

Cases: specs-spawn-chdir-truncates, reports-spawn-chdir-truncates. Found by model testers of the parts `specs` and
`reports`.

**Symptom.** A file in the parent's directory was emptied.

**Cause.** The file was opened when the action was added.

**Fix.** The actions are carried out on the view at the spawn, in order, following `chdir`, `fchdir` and `dup2`. The
child reopens the parent's descriptors through `/proc`, which no earlier action can disturb.

**Tests.** `tests/bugs/cases/child-process-calls`.

**Cost.** It reads glibc's private list of actions, whose layout that test checks.
