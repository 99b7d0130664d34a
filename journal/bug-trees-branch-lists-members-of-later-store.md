# A repeated listing of a renamed store had the members of a later save

Case: trees-branch-lists-members-of-later-store. Found by a model tester of the part `trees`.

**Symptom.** The program renamed a store, listed it and saved over it. After `--resume-from`, the listing also had the new members, with status 0.

**Cause.** The renamed directory is the program's, and the view takes every real entry in such a directory for an original unless the journal knows the path.

**Fix.** Before a store replaces such a directory, the journal records the absence of the members that it adds.

**Cost.** One entry for each of them.
