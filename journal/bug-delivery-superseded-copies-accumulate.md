# The copies of an overwritten output accumulated on a busy machine

Test: `LocalRunOutputTest.CopiesOfAnOverwrittenFileDoNotAccumulateBetweenCheckpoints`, which failed under load. Found by the project's own test run.

**Symptom.** A file of 1 MiB is overwritten 200 times. On one core with three busy loops, a node held 195 MiB of copies at the peak.

**Cause.** The removal of superseded packs was a job of the delivery pool, whose threads have a low priority. Nothing made the writers wait for it, or for
node 0 to process their reports.

**Fix.** Node 0 removes the packs in the thread that processes the reports, with concurrent requests. After each 8 MiB of overwriting versions, a writer
waits for an acknowledgement through the report tree. The peak is 39 MiB under the same load. A holder that exceeds the transfer timeout is skipped for a minute.

**Cost.** One round trip to node 0 for each 8 MiB that a node overwrites. Files that are written once, and a shared file system, are not affected.

**Rejected.** Blocking the issuing thread: each node may already have confirmed 256 MiB.
