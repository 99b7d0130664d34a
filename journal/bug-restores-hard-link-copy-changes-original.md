# A resumed `cp -al` copy changed the result of its original

Case: restores-hard-link-copy-changes-original. Found by a model tester of the part `restores`.

**Symptom.** The original read the value that the copy had written to `counter.txt`.

**Cause.** At its end, a run writes a changed file back to its inode, so that the other hard links get the content.

**Fix.** It does not if a former working directory of the run has that inode at the same relative path.

**Test.** The case.

**Limit.** The original does not know of its copies, and writes through as a program without Reprise does.
