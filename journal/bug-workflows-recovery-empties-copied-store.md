# A recovery emptied a saved store that `cp -r` had created

Case: workflows-recovery-empties-copied-store. Found by a model tester of the part `workflows`.

**Cause.** An output cleared the temporary flag of its path and of the directories above, but not those of a store's members.

**Fix.** It clears those too.

**Cost.** One journal entry for each such member.
