# A large read returned zeros after a sequential resume

Case: schedules-sequential-resume-reads-zeros. Found by a model acting as a tester.

**Symptom.** After `--resume --sequential`, a `read` of 1 MiB or more gave zeros and status 0, if the checkpoint directly followed it.

**Cause.** The parallel backend reads without a future, so its checkpoint has none. The sequential backend waits for one. The restore
happened inside that wait, found no saved value, and cleared the one from the log. The read then copied an empty string.

**Fix.** A restore keeps every value for which the program has waited, whichever backend saved the checkpoint. A wait checks for a missing
value after the restore too, and a read checks the size of its result. So a missing value is an error, and never an empty one.

**Cost.** None.

**Test.** The case. `RandomCombinations` resumes automatic checkpoints in other modes, with large reads.
