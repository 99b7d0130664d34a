# A node that had missed the end cancelled the next --overwrite

Case: identity-survivor-cancels-overwrite. Found by a model tester of the part `identity`.

**Symptom.** The second command recovered the finished first run, and succeeded without computing anything.

**Cause.** The paused node still took itself for a member, and told the new agents that the run was in progress. The first fix
stopped only an agent that had left its epoch.

**Fix.** A member also exits when a peer knows that its command has ended. A new agent ignores the outcome that it has already
received, which a slow node of the previous command repeats.

**Tests.** The case, which passed 7 of 7 runs.

**Cost.** A node that is started again just after the end waits for its peers, as one that is started later does.
