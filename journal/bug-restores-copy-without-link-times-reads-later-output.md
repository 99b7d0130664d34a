# Kept checkpoints lose their outputs when the time of the first publication is lost

Cases: restores-copy-without-link-times-reads-later-output, restores-extension-forgets-outputs-after-journal-removal. Found by a model tester
of the part `restores`.

**Symptom.** After an upgrade, a copy by `tarfile`, or the extension of a run whose journal had been removed, `--resume-from` gave a later
version of an output, with status 0.

**Cause.** Only files newer than a symbolic link counted as the run's own, and that link had become newer than the outputs.

**Fix.** The link holds the time as its text. A resumed run that finds none treats every file as its own.

**Cost.** Such a run may keep a file of the previous job as a hard link, until its checkpoints are released.
