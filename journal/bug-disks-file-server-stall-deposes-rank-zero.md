# A stall of the shared checkpoint directory moved rank 0

Case: disks-file-server-stall-deposes-rank-zero. Found by a model tester of the part `disks`.

**Symptom.** A regression of the fix in bug-traces-coordinator-hung-disk-hangs-run.md. After 32 s rank 0 left, which stopped a run whose log existed only on its machine.

**Cause.** The timeout of a write of the agent's state included the coordinator's copy in the shared directory.

**Fix.** That copy has no timeout, since a successor would need the same directory.

**Test.** The case. **Cost.** None.
