# After a recovery, a store of `main` had the chunks of a later save

Case: workflows-recovery-shows-later-chunks. Found by a model tester of the part `workflows`, whose random programs also gave
layer-recovery-mixes-removed-store.

**Cause.** The recovery installed the program's members into the store that the failed epoch had saved. Its other members counted as originals.

**Fix.** The journal notes each path of the program, also a removed one, that a store gets. In later epochs, a directory there has no originals, and an installation moves its
other real entries to the backups.

**Cost.** After a restart, one `readlink` for each directory of the program in a path.

**Rejected.** Treating all directories of the program so. The user and the tasks of other nodes may put files there.
