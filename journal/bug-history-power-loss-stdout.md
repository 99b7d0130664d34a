# A power loss loses lines of standard output

Case: history-power-loss-stdout. Found by a model tester of the part `history`.

**Symptom.** After the coordinator's machine lost power, the lines that it had printed were in no `node-INDEX/stdout`, although they preceded an acknowledged checkpoint.

**Cause.** The count of printed lines was synced, and the lines were not. `reprise run > log` had the same gap.

**Fix.** `reprise node` syncs its copy, and a standard output that is a regular file, before it confirms a batch of lines. A launcher syncs before each commit and at its
end. Its record names the file's size, so after a power loss a resume notices a shorter file, and prints again from the checkpoint.

**Tests.** The case, and `PrintRecord.*`.

**Cost.** One or two `fsync` calls for each batch under `reprise node`, off the agent's main thread, and one for each checkpoint under a launcher.

**Rejected.** A sync for each batch in the launcher too is simpler, but makes a model that prints every step sync a shared file system all the time.

**A mistake of the first fix.** A rotated log is a shorter file too, so its lines were repeated (scripts-rotated-log-repeats-lines, found by a model tester of the part `scripts`).
The record now names the inode.
