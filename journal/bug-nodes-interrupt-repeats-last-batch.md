# After SIGINT to `reprise node`, the resume repeats lines

Cases: nodes-interrupt-repeats-last-batch and nodes-interrupt-repeats-piped-lines. Found by a model tester's random sequences of operator commands.

**Symptom.** The resume printed the last batch of lines again: 23 of 73 lines with a slow disk, and 1,600 behind a full pipe.

**Cause.** The signal thread ended the process at once. The agent counts a batch after its sync, and saves the count later still.

**Fix.** SIGINT stays pending, so it ends a write to a full or broken pipe at the end of a line. The agent stops its event loop, waits for the
current batch, and then announces and saves the exact count. Unprinted lines are removed from the node's copy.

**Cost.** The exit waits for those syncs, and for 5 s if the disk hangs. The last batch may then still repeat, as after a kill.
