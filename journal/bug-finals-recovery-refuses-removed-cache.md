# A recovery refuses an input that a task of another node has removed

Cases: finals-recovery-refuses-removed-cache, and limits-recovery-accepts-expected-files for several machines. Found by a model tester of the part `finals`. 0.4.0 passes: it is a regression of
bug-core-recovery-reads-edited-input.md, whose fix stays because that bug gave a wrong answer.

**Cause.** `record_task_change` excluded a path only if its own node had read it, and only in its own log, which other machines do not see. The reader found it missing.

**Fix.** A task that changes, removes or renames an existing file or directory writes a note to the journal, which all nodes with that working directory share.
The note holds for one invocation, and replaces the log's own exclusions.

**A mistake of that fix** (descriptors-task-mv-disables-input-check; a model tester of the part `descriptors`). A task's `mv FILE DIRECTORY` first tries to replace the directory, which
fails, but exempted every input below it. A directory now gets the note only as the source of a rename, or if it is empty. Without the latter, a recovery refused the files of a
directory that a task had put in its place (versions-recovery-refuses-rebuilt-cache; a model tester of the part `versions`).

**Cost.** One symbolic link in the journal for each such path.
