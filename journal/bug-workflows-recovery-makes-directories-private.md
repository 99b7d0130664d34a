# A recovery gave directories the mode 0700

Case: workflows-recovery-makes-directories-private. Found by a model tester of the part `workflows`. A regression against 0.4.0.

**Cause.** After `mv case previous && cp -a previous case`, the journal took the mode with which `cp` creates a directory for the first mode of that path.
The repeat gave it to the original, and `cp` copied it from there.

**Fix.** The first mode of a path is that of its original directory, if it had one. The directory that replaces it gets its mode from the view.
So does an original that the program renames to such a path (trees-recovery-gives-renamed-directory-other-mode; a model tester of the part `trees`).

**Cost.** None.
