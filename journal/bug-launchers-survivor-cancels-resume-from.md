# A cut-off node of the previous command cancelled --resume-from

Case: launchers-survivor-cancels-resume-from. Found by a model tester of the part `launchers`.

**Symptom.** The run continued from its newest checkpoint, with status 0.

**Cause.** One agent that had not restarted made the run count as in progress.

**Fix.** Agents save which command has ended, and say so in their first messages. An agent of that command exits without an
outcome, which would end the new ones. If the command was killed instead, a quorum with another `--resume-from` starts a new one.

**Tests.** The case, and `AnAgentOfTheKilledCommandDoesNotCancelResumeFrom`.

**Cost.** The new command waits for the exited node as for any absent one.
