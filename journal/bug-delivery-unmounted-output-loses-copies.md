# An output on an unmounted file system lost its copies

Cases: delivery-unmounted-output-loses-copies. Suspected by a model reviewer, and reproduced by a model that fixed the bugs of outputs.

**Symptom.** The outputs' file system on rank 0's machine was unmounted during a few checkpoints. After a later takeover, the outputs were missing, with status 0.

**Cause.** A missing path counted as a removal by the user, which releases the copies.

**Fix.** A record had the mount point of its delivery. The id of its file system has replaced that: see bug-audits-resume-on-other-hosts-drops-outputs.md.

**Test.** The case.

**Cost.** An optional field in each record.
