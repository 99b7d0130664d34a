# A change of the files, days before a failure, stopped its recovery

**Found by** the tests of 0.6.0, and documented as a limit: an input had grown, or a file that a task tests for had appeared or gone.

**Cause.** A fast-forward read the grown file. For the tasks of a lost machine, any change since the start counted as one that they might not have seen.

**Fix.** No node passes a checkpoint before the previous one has ended. So each checkpoint has the time of its predecessor, less 2 s for the clocks, and earlier changes were seen by every run of a later task.

Each agent logs the inputs that the program has closed unchanged, and a fast-forward gets a copy of that prefix. Giving it the grown file, as a resume does, was rejected: lines after the checkpoint are already printed.
Giving the prefix without that evidence was rejected too: a program that keeps the file open may have read the new rows.

**Still refused:** a change within two checkpoint intervals of the failure; a grown file that is open, was opened again, or is read by a node that has no log of it; a polled file that changes before its third look-up;
and, without a shared working directory, a new entry of a directory that `main` lists.

**Cost.** On several machines, rank 0 encodes the input records for every checkpoint. A recovery copies the prefix of a grown input.

**Test.** `Bugs.inputs-earlier-changes-stop-recovery`.
