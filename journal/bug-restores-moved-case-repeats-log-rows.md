# A moved case forgot its files outside the working directory

Cases: restores-moved-case-repeats-log-rows, restores-moved-case-accepts-changed-input. Found by a model tester of the part `restores`.

**Symptom.** `../log.txt` got its first rows twice, and a changed `../out/latest.txt` was accepted.

**Cause.** The journal and the input records keep a path outside the working directory as an absolute one.

**Fix.** Both know the former working directories. Each such entry also counts for the path at the same distance from the present one. The
program uses only one of the two, so nothing has to decide how it spelled the path.

**Tests.** The cases.

**Rejected.** Storing every path as a relative one, which breaks an absolute path in a moved case instead.

**Limit.** Checkpoints of 0.4.0 do not name their working directory, so only their journal is translated.

**Cost.** Each checkpoint has the working directory's path.
