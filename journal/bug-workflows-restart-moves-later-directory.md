# A repeated rename moved a directory of the failed epoch

Case: workflows-restart-moves-later-directory. Found by a model tester of the part `workflows`.

**Cause.** The directories that a task creates for its output have no journal entry. Below a path that the program had renamed, they counted as originals.

**Fix.** The entry of a removed or renamed original directory is complete: the journal has all its former entries.

**Cost.** None.
