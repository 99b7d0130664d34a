# A former coordinator gave files their old modes back

Found as a rare failure of `Promises.HoldOutsideTasksWithFormerCoordinators`, at a load of 250. Case: rights-former-coordinator-restores-old-modes.

**Symptom.** "The program diverged". Rank 0 saw the mode 0644 on a file that the program had replaced through `mkstemp`, and the other nodes saw 0600.
Load had cost the second coordinator its rank early, so the first one got rank 0 back. With that order forced, 9 of 48 runs failed.
The same happened after `chmod` and `fchmod`, and with `fchmod` to a directory. A program that does not look at the mode ended with status 0 and a file that all users can read.

**Cause.** An installation keeps the rights of the real file, since the user may have set them, unless a note says that the program has changed them or reused the path.
Only the writer left that note, in the journal of its own machine. The first machine had the file from before the change, and no note.

**Fix.** Every process remembers these changes for itself, so the fast-forward that precedes an installation knows them. 0 of 32 runs with the forced order fail.

**Rejected.** Ignoring the real rights whenever another machine has had rank 0 since. The journal no longer shows that after an epoch that has failed before its installation.
