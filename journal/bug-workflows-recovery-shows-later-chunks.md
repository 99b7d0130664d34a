# After a recovery, a store of `main` had the chunks of a later save

Case: workflows-recovery-shows-later-chunks. Found by a model tester of the part `workflows`.

**Cause.** The recovery installed the program's members into the store that the failed epoch had saved. Its other members counted as originals.

**Fix.** The journal notes each directory of the program that a store replaces. In later epochs, it has no originals, and an installation moves its
other real entries to the backups.

**Cost.** After a restart, one `readlink` for each directory of the program in a path.

**Rejected.** Treating all directories of the program so. The user and the tasks of other nodes may put files there.
