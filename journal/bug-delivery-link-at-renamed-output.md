# A recovery replaces a renamed output by a symbolic link to itself

Cases: delivery-link-at-renamed-output, delivery-link-at-renamed-directory. Found by a model tester of the part `delivery`.

**Symptom.** `main` renames the result of a launch, and creates a symbolic link at its old path. After a recovery, the new name is a
link and the outputs are gone, with status 0.

**Cause.** The journal had no entry for the time before the first output, so a fast-forward took the real link for an original, and resolved
the early launch through it.

**Fix.** Before a symbolic link gets a real path without such an entry, the writer records that the path was absent.

**Missed at first.** With two launches of the path, the second resolved the first one's output to the real link
(branches-link-replaces-rewritten-output, found by a model tester of the part `branches`). A real link no longer stands for an output whose
path the program has changed.

**Rejected.** An entry for every output path would double the journal.
