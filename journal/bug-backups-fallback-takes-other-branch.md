# A fallback continued another branch

Case: backups-fallback-takes-other-branch. Found by a model tester of the part `backups`. 0.4.0 has it too.

**Symptom.** After a return to one member of an ensemble, its extension ended with another member's result, with status 0.

**Cause.** The fallback and its retention took the next checkpoint in the list. The digest covers neither the iterations that loop state skips, nor accepted task code.

**Fix.** The commit record lists each epoch that has resumed from another checkpoint than the newest, with that checkpoint. This gives the ancestors of any checkpoint, and only they are fallbacks.

**Not covered.** Branches that 0.4.0 has made, and those before the last 1,000 forks, count as one.

**Cost.** About 20 bytes in the record for each branch or extension. `--resume` no longer finds a matching checkpoint of another branch: it takes a common ancestor, or is refused.
