# A moved case forgot its files outside the working directory

Cases: restores-moved-case-repeats-log-rows, restores-moved-case-accepts-changed-input. Found by a model tester of the part `restores`.

**Symptom.** `../log.txt` got its first rows twice, and a changed `../out/latest.txt` was accepted.

**Cause.** The journal and the input records keep a path outside the working directory as an absolute one.

**Fix.** Both know the former working directories. Each such entry also counts for the path at the same distance from the present one. The
program uses only one of the two, so nothing has to decide how it spelled the path.

**Regression.** The first version took any file at the new path for the run's. When only the working directory had moved, it replaced an
unrelated `../log.txt` (requeues-moved-directory-replaces-parent-log, found by a model tester of the part `requeues`). An entry now moves only if
the run's marker is beside the new path, one of the two paths is missing, or one content continues the other. A copy also cleans up nothing in
its original (requeues-copy-deletes-directory-of-original), and compares an input there only if the program reads it
(requeues-copy-depends-on-input-of-original, requeues-copy-of-copy-is-refused).

**Second regression.** That comparison used only the file of the first case, so a copy of a resumed copy was refused again if the program
rewrites the file (requeues-copy-of-copy-is-refused, found by CI). It now also uses each case to which the entry has moved before.

**Tests.** The cases.

**Rejected.** Storing every path as a relative one, which breaks an absolute path in a moved case instead.

**Limit.** Checkpoints of 0.4.0 do not name their working directory, so only their journal is translated.

**Cost.** Each checkpoint has the working directory's path.
