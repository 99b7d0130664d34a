# A restored run directory read an output from after its checkpoint

Case: restores-run-directory-backup-reads-later-output. Found by a model tester of the part `restores`.

**Symptom.** `main` read the `out/latest.txt` of step 20 at step 15, with status 0.

**Cause.** An output on a shared file system has no record. A resume took the real file unless its own journal knew of a later one, and the
backup's journal did not.

**Fix.** Rank 0 keeps a hash of samples of each output that it publishes, in one of 1,024 slots. After `--resume`, an output that differs
counts as lost, so a read stops the run and names it.

**Test.** The case.

**Rejected.** Comparing times: an equal copy has a later one, and so has an output that was published again with equal content. Hashing
whole outputs: every byte would pass through rank 0.

**Later.** [Hashes of whole outputs](bug-restores-live-backup-mixes-times.md) have replaced the samples.
