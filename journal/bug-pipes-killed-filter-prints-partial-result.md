# A reader prints its partial result after a fault, and the real one is dropped

Cases: pipes-killed-filter-prints-partial-result, pipes-killed-program-prints-partial-result, pipes-crash-prints-partial-result,
pipes-stop-prints-partial-result. Found by the model that owns the wrappers, with 33 scripts under five faults each.

**Symptom.** `./model | grep . | wc -l` printed 84 instead of 400 after SIGKILL to `grep`, with status 0, in 19 of 20 runs. So did a
`wc -l` behind `popen` or a FIFO, after a stop, a kill or a crash of the program.

**Cause.** The agent held only the program's own standard streams open. Every other reader saw an end of file, and was faster than the
agent's SIGKILL. Its line then took the index of the real result.

**Fix.** After each read of rank 0's standard output, the agent checks in `/proc` whether the program or a filter is dying. The kernel
sets that status before it closes descriptors, so text that was read before a negative answer is safe. Other text is withheld until
the status is known, and dropped after a fault. The recovery prints it.

**Cost.** One read of `/proc/PID/stat` for the program and for each filter, for each batch of lines on rank 0.

**Rejected.** Holding every pipe of the program keeps the end of file from a reader for which the program waits. Dropping the text
after every crash would hide the last `printf` before a segmentation fault, so that happens only if the program feeds a further pipe.

**Missed at first.** Only the filters of standard output were watched. A model tester of the part `branches` killed the reader of a FIFO
(branches-killed-fifo-reader-prints-partial-result). The script's readers of all the program's pipes are now watched.

**Not covered.** A killed child of the program itself starts no recovery, since the program gets its status.
