# The launcher keeps the success of a coordinator that was cut off

Case: ledgers-launcher-keeps-deposed-success. Found by a model tester of the part `ledgers`. 0.4.0 has it too.

**Symptom.** Status 0 with 2 of 60 rows, after SIGTERM.

**Cause.** The outcome reached the launcher and no other node. They started a new epoch, which rewrote the files, and the launcher kept the first outcome.

**Fix.** The status of a later epoch withdraws the outcome.

**Cost.** None.
