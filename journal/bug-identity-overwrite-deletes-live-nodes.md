# With machine-local locks, `reprise node --overwrite` deleted its own nodes' directories

Case: identity-overwrite-deletes-live-nodes. Found by a model tester of the part `identity`.

**Symptom.** Two of three nodes exited at the start.

**Cause.** The first version of the deletion relied on locks to tell a peer's directory from a leftover one.

**Fix.** A directory whose state has promised the new epoch stays.

**Tests.** The case, which needs `bindfs`.

**Cost.** None.
