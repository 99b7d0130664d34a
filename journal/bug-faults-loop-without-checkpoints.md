# A short loop never gets a checkpoint, and ignores SIGTERM

Case: faults-loop-without-checkpoints. Found by a model tester of the part `faults`.

**Symptom.** A loop with `register_loop_state` or `flush_launches`, a few launches and no wait ran without any checkpoint.

**Cause.** A checkpoint starts only at a candidate: the end of a fragment at a launch, or certain calls. Other calls end fragments without being
candidates, and restart the chunker, so a short step never reached one. The replication of a future, a large `write` and the collection of keys do the same.

**Fix.** The tracer counts the fragments since the last candidate. After two, the next launch ends its fragment. That is a function of the stream, and
stored digests do not cover boundaries.

**Rejected.** Making those calls candidates. `flush_launches` takes no position, so a resume could not find it after a `destroy`, which changes the digest.

**Test.** `ShortLoop.StopsAtACheckpointFromWhichItResumes`.

**Cost.** Such a loop has three fragments in two steps instead of two.
