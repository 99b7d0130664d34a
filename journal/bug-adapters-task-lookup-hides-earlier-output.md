# A task's use of one version of an output was attributed to a later one

Cases: adapters-task-lookup-hides-earlier-output, adapters-task-read-store-not-kept, adapters-task-lookup-loses-checkpoint-output.
Found by a model tester of the part `adapters`. 0.4.0 has only the first.

**Symptoms.** Each task continued a history if that existed, and only the last row remained, with status 0. A recovery lacked an input store.
A run without faults stopped because it had not kept a version.

**Cause.** A task's look-up of an earlier version marked the path as used. The next launch therefore added the latest version to the journal, with the state of the
real file and without content, although it might be unpublished. Later tasks took that entry.

**Fix.** The use of a version that a launch has superseded marks nothing. A look-up by `main` also leaves an entry without content, so after
a restart with synchronous outputs a task reads the real file if that is still the entry's inode.

**First attempt.** Ignoring the mark of any unpublished version would have ignored that of `load_fields` too.

**Cost.** None.
