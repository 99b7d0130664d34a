# A copy without times must have all its outputs

**Problem.** A resume accepts a missing output, since users archive them. It told an early backup from an archived case by the
[time of the directory](bugs-copies-and-backups.md#the-check-of-a-backup-missed-outputs-and-refused-a-directory-that-was-no-backup), which `cp -r` loses. restores-live-backup-without-times ended with status 0
and without 2 of its 6 outputs. An empty directory and the outputs of `coordinator` were not checked at all.

| Option | Result |
| --- | --- |
| Refuse every missing output | Refuses each job chain that archives between jobs, and a new case that starts from a copy of the run directory |
| Stop at the program's look-up of a missing output | Refuses a program that removes its old restart files after the user has. Outputs that nobody reads stay lost |
| Hash every output at each resume | Reads terabytes for each job |
| Demand all outputs, with their hashes, only in a directory where none has its recorded time | Chosen. Such a copy has just been read once anyway, and the next resume finds new outputs with their times |

The log of publications now has each hash, and a record where the run removes or changes an output, so a copy of a program that
rotates its files resumes. A directory without outputs takes its evidence from the rest of the working directory.

A delivered output is only checked for its presence, since a resume restores one that differs. Its record has the birth of the hidden
directory as its time. With the time of the staged file, a kill between the record and the rename would look like an early backup.

**Precondition.** A backup without any output has no evidence, [unless it is restored in place](bugs-backup-without-outputs-resumes.md). It equals the two valid states in the first row, which
restores-removed-outputs-are-no-backup demands to resume, so neither of the first two stops can be limited to it.
