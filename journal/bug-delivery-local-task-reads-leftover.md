# With `local`, a task read a leftover file instead of an output

Cases: delivery-local-task-reads-leftover. Found by reading, by a model that fixed the bugs of task inputs.

**Symptom.** A task read an output that a task on another machine had written. It got an earlier version, or the file of a previous job, with status 0.

**Cause.** Under `local`, any file at the path counted as the output.

**Fix.** Each local publication, and each delivery to rank 0, notes its task's position in the machine's journal. A task without rank 0 reads the file
only if that position lies between the output's launch and its own. Otherwise the run stops with the documented error for a task that uses an output
without a shared working directory.

**Test.** The case. Its control reads on the machine that has written.

**Cost.** One request to the agent for each local output, and a symbolic link for each path. A task that reads the path of a skipped task also stops the run.

**Rejected.** Fetching the version: only rank 0 has the catalog.
