# After a kill of the launcher, a resume with other arguments omitted changed lines

Case: sites-resume-after-kill-drops-changed-lines. Found by a model tester of the part `sites`. It fails on 0.4.0 too.

**Symptom.** The lines after the checkpoint never appeared with their new values, and the status was 0.

**Cause.** Only the launcher's last record had the hashes of the printed lines. The others had just their count.

**Fix.** Every record has them, with a checksum against a torn write.

**Rejected.** Printing from the checkpoint whenever the command differs: an extension would repeat equal lines.

**Not covered.** `reprise node`, whose nodes save only the count.

**Cost.** Each batch of lines rewrites up to 8 KiB of `printed-lines`, without an fsync.
