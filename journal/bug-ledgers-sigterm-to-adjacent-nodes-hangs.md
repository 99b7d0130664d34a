# SIGTERM to three adjacent nodes takes all copies of a pack

Case: ledgers-sigterm-to-adjacent-nodes-hangs. Found by a model tester of the part `ledgers`.

**Symptom.** The others waited for the three nodes, and named the missing file.

**Cause.** Signalled nodes left as failed ones do, and copies are on consecutive machines.

**Fix.** Under `reprise node`, once three nodes have the signal, each leaves as before but keeps its storage server for 20 s. The next epoch restores from it and rebuilds the copies.

**Rejected.** A stop of the whole run would also end those whose signalled nodes are not adjacent, which recover.

**Cost.** Such nodes exit 20 s later.

**Limit.** If the restart and the repair take longer than that, the run waits for those nodes as before.
