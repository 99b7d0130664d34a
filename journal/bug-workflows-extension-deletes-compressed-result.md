# An extension deleted the archived results of a finished run

Case: workflows-extension-deletes-compressed-result. Found by a model tester of the part `workflows`.

**Cause.** `gzip`, `cp` and `mkdtemp` create their entries exclusively, which marks them as temporary. The next writer removed them.

**Fix.** The journal notes the epoch of a success, whose entries stay. A resume backs up a temporary directory before it removes that, which
also covers a run that an older version has finished.

**Cost.** Those backups, until the user removes them.
