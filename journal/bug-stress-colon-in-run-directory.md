# A colon in the run directory disables the pinned libraries

Case: stress-colon-in-run-directory. Found by a model tester of the part `stress`.

**Symptom.** With a directory named by `date -Iminutes`, a recovery after a rebuild ended with "the program's code differs".

**Cause.** `LD_AUDIT` is a list that colons separate, and has no escape.

**Fix.** For such a path, the agent keeps the audit library open and passes `/proc/PID/fd/N`.

**Test.** The case. **Cost.** One descriptor.
