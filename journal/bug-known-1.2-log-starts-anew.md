# Known bug 1.2: a log that only the lost machine had starts anew

Case: known-1.2-log-starts-anew. Reproduced by a model tester of the part `known`.

**Symptom.** Only node 0 had `jobs.log`, and was lost before `main` appended to it. The new rank 0's log had only the new row, with status 0.

**Cause.** Rank 0 reported a continued file only when it opened it.

**Partial fix.** Rank 0 reports the sizes of the files in its working directory at the start, up to 4,096 entries, and the contents of the newest
writable text files, up to 128 KiB in all. A later rank 0 that lacks such a file adds that content to its journal at the program's first call on
the path. If its fast-forward has missed the file, it restarts. It stops before it appends to any other file whose size differs.

**Why no complete fix exists.** The rows were on one disk, and the program had not named the file. To survive that, Reprise would have to
replicate every file that the user can write.

**What stays undetected** without a recorded content. A stop must not hit a program that would have removed the file. `if exists: remove` and `if not
exists: write the header` make the same calls on a machine without the file, so a file that the program has looked for is exempt. So is an open without
`O_APPEND`: gfortran opens a file in the same way whether it will overwrite it or seek to its end. A recorded content is not used either if the program has
missed or listed the file's directory.

**Tests.** The case, `ATakeoverContinuesTheSmallLogsOfTheLostMachine`, `AFirstAppendToALargeLogNeedsTheRowsOfTheLostMachine` and
`AFileOfTheLostMachineIsNotNeededIfTheProgramRemovesOrOverwritesIt`. The second, and
`AnAppendBeforeTheFirstCheckpointIsNotRegeneratedWithoutTheEarlierContent`, expected their stops for a log of 4 bytes, which is now continued.

**Cost.** On a local file system, rank 0 of a run on several machines makes up to 4,096 calls of `lstat` in each epoch. A checkpoint
grows by up to 300 kB, and holds text files that the program may never use.
