# Known bug 1.2: a log that only the lost machine had starts anew

Case: known-1.2-log-starts-anew. Reproduced by a model tester of the part `known`.

**Symptom.** Only node 0 had `jobs.log`, and was lost before `main` appended to it. The new rank 0's log had only the new row, with status 0.

**Cause.** Rank 0 reported a continued file only when it opened it.

**Partial fix.** Rank 0 reports the sizes of the files in its working directory at the start, up to 4,096 entries. A later rank 0 stops
before it appends to a file whose size differs. The case now ends with that error.

**Why the run cannot continue.** The rows were on one disk, and the program had not named the file. To survive that, Reprise would have to
replicate every file that the user can write.

**What stays undetected.** A stop must not hit a program that would have removed the file. `if exists: remove` and `if not exists: write the
header` make the same calls on a machine without the file, so a file that the program has looked for is exempt. So is an open without
`O_APPEND`: gfortran opens a file in the same way whether it will overwrite it or seek to its end.

**Tests.** The case, `AFirstAppendAfterATakeoverNeedsTheRowsOfTheLostMachine` and
`AFileOfTheLostMachineIsNotNeededIfTheProgramRemovesOrOverwritesIt`.

**Cost.** On a local file system, rank 0 of a run on several machines makes up to 4,096 calls of `lstat` in each epoch, and a checkpoint
grows by up to 120 kB.

**Failed attempt.** Commit 85088bc5 also recorded 128 KiB of the newest text files, and gave them to a new rank 0 that lacked them. The case passed. A model
tester of the part `trees` then deleted a marker on all machines, which the new rank 0 brought back (trees-takeover-restores-deleted-file). A log that
had grown since the start silently lacked its newer rows. No survivor can tell whether such a copy is current, so the attempt was undone.
