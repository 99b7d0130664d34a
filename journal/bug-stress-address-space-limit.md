# No run can checkpoint under ulimit -v of 8 GiB

Case: stress-address-space-limit. Found by a model tester of the part `stress`.

**Symptom.** "cannot use etcd: cannot allocate memory" at the first checkpoint.

**Cause.** Without a quota, etcd maps 10 GiB.

**Fix.** The members get their default quota of 2 GiB explicitly, or an eighth of the limit if that is less.

**Test.** The case. **Cost.** Under a limit below 16 GiB, etcd has less space for revisions.
