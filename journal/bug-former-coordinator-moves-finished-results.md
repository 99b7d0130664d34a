# A former coordinator moved the results of an earlier command aside

**Found by** a model acting as a tester. On separate disks, `main` wrote a summary at the end of a job. During the extension, rank 0 moved, and its machine returned as a spare.
At the end, no working directory had the summary: it was in `replaced-files/`, with a message that the run had regenerated it.

**Cause.** `back_up_abandoned_files` took every file that the program had ever changed on that machine for an incomplete one. The extension never repeats the end of the first job.

**Fix.** A file stays if it has not been written since the last success on that machine. The journal's versions cannot tell that, since a write through an open descriptor adds none, so the rule compares the file's
time with that of the success note. A log that the extension has continued there is still moved.

**What remains.** The summary is on the former coordinator's machine only. A log that the extension has continued only elsewhere stays there in its earlier, complete state.

**Test.** `drains-restart-moves-finished-results`.
