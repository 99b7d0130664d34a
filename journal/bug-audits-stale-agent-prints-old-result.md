# An agent of an ended command joined the next one

Cases: audits-stale-agent-prints-old-result, audits-stale-agent-ends-extended-run. Found by a model tester of the part `audits`. 0.4.0 has it too.

**Symptom.** A node that was cut off during a stop ran its old arguments in the resumed run. As rank 0 it printed the old result, with status 0.

**Cause.** Only the messages of an election told an agent that its command had ended, and the members of a running epoch send none.

**Fix.** `RunHistory::command_change_epoch` names the first epoch of the latest command that followed an outcome or had other arguments. An agent that has run since
before it exits with status 143 when it gets an epoch's start or a member's state.

**Mistake of the first fix.** It took every command with `--accept-changed-program` for another one, so a survivor left a repeated command
(quorums-survivor-exits-after-repeated-command, found by a model tester of the part `quorums`). The saved hash now covers the arguments and that option.

**Rejected.** An exit after every later command. Machines that reboot and repeat their command with `--resume` would lose a survivor for no reason.

**Not covered.** The old command was killed, and only the environment differs. [A later fix](bug-commands-survivor-keeps-old-arguments.md) covers the new command's first election.

**Cost.** One member in the agents' state. After a stop, such a node must be started again even if the arguments are equal.
