# A repeated removal followed a link of the failed epoch, and deleted the user's files

Case: workflows-recovery-deletes-link-target. Found by a model tester of the part `workflows`.

**Cause.** The program had replaced a tree by a symbolic link. The repeat opened and listed the real paths of that tree, which led through the link.

**Fix.** A real directory below a link is never opened or entered for the view's directory. A directory in the journal has no real entries if its path
leads through a link.

**Cost.** One `lstat` for each component when rank 0 opens a directory or changes an entry.
