# A renamed file kept a second link after the run

Case: limits-gzip-refuses-renamed-output. A known issue.

**Symptom.** `gzip` refused a log or an output that the program had renamed.

**Cause.** The journal keeps a hard link, from which a resume repeats the rename.

| Option | Result |
| --- | --- |
| Drop the link at the end | A branch from before the rename needs the content, which the user may have changed by then |
| Replace every link by a copy | Doubles the space of a program that writes each output under a temporary name |
| Copy the smallest files, up to 256 of them and 256 MiB | Chosen. It covers rotated logs and restart files of small runs |

**Cost.** Those copies, at the end of a successful run.

**What remains.** The other files keep their link (limits-gzip-refuses-large-renamed-file).

**Why no fix exists.** `gzip` deletes the visible file. A branch from before the rename must still find that content, so the run directory needs either a second link or its own blocks.
The first is this bug, and the second doubles the space, except on a file system that shares blocks. Linking the file again at a resume works only while it is unchanged: after `gzip`, a branch
that is exact today would stop, which is worse than a refusal that `-f` overrides.
