# A low limit on open files hangs the run

Case: stress-low-descriptor-limit. Found by a model tester of the part `stress`.

**Symptom.** With a hard `ulimit -n` below 214, `reprise run` printed nothing and never ended.

**Cause.** A new child moved its descriptors to numbers from 210 on, and ignored the failure. The agent then read the launcher's own standard input.

**Fix.** No fixed number is left, since the program [receives its link](bug-stress-wrapper-descriptor-200.md) through a socket. The parent duplicates the descriptors
before the `fork`, and reports a failure.

**Test.** The case. **Cost.** None.
