# A long exception message kills the agents in turn

Case: stress-long-exception-message. Found by a model tester of the part `stress`.

**Symptom.** A message of 5 MB ended the run with "the agent of node 2 failed 8 times in a row".

**Cause.** The agents pass the message on in one frame, which holds at most 4 MiB.

**Fix.** The program sends its agent the first 64 KiB, which name the task, and the full size.

**Test.** The case. **Cost.** The rest is only in standard error and `program.log`.
