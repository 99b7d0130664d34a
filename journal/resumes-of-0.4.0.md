# Where 0.4.0 has saved too little for an exact resume

**Problem.** Some resumes of its run directories gave wrong lines or results with status 0. Refusing all such directories was rejected: most
resume exactly. Each stop below needs evidence that the missing record matters, and `reprise export` works in all of them.

| Missing record | The resume stops if | It continues if |
| --- | --- | --- |
| The text of lines that a script printed after a stop | The count exceeds that of the checkpoint, and no host has a `program.log` | The command is the program itself. `--resume-from` resets the count |
| The files of the iterations that loop state skips | The wait log is incomplete, and a file or pipe is open at the start of the loop; or the loop both writes outputs and uses a path | The loop only opens and closes inputs, or uses no file |
| Which run an `--overwrite` has replaced | Node 0 alone holds one run, and several nodes another | The single disk is that of another node |

**Failed attempt.** The first stop at first applied to every command, and refused the stored runs of 0.2.0, which have no logs and no script.

**Cost.** The third stop also hits an old disk at node 0 of such a run, which leaves the same states. Moving that directory away resolves both.
