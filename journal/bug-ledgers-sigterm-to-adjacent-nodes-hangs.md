# SIGTERM to three adjacent nodes takes all copies of a pack

Case: ledgers-sigterm-to-adjacent-nodes-hangs, which is expected to fail. Found by a model tester of the part `ledgers`.

**Symptom.** The others wait for the three nodes, and name the missing file.

**Cause.** Signalled nodes leave as failed ones do, and copies are on consecutive machines.

**Fix.** None yet.
