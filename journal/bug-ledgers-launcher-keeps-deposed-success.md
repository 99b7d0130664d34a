# The launcher keeps the success of a coordinator that was cut off

Cases: ledgers-launcher-keeps-deposed-success, ledgers-node-reports-deposed-success. Found by a model tester of the part `ledgers`. 0.4.0 has it too.

**Symptom.** Status 0 with 2 of 60 rows, after SIGTERM.

**Cause.** The outcome reached the launcher and no other node. They started a new epoch, which rewrote the files, and the launcher kept the first outcome.

**Fix.** The status of a later epoch withdraws the outcome, also while the launcher closes its connections. Without a launcher, the coordinator
exited with status 0 during that repeat. It and the nodes that it reaches now exit with 143 if those that have not acknowledged the outcome are a quorum.

**Not covered.** A node that has the outcome, and then loses the coordinator and all others before the release.

**Cost.** Status 143 on that side of a cut also if only the acknowledgements were lost.
