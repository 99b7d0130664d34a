# `--resume-from` leaves a later version of an output that `main` rotates

Cases: branches-rotated-output-not-restored, and branches-repeat-loses-inherited-mode, in which a repeated task found no file to take the mode from. Found by a model tester of the part `branches`.

**Symptom.** `main` renames or removes `restart.txt` before each new version. A short run from an earlier checkpoint ended with the first run's
last version, or without the file, and status 0.

**Cause.** A checkpoint keeps a version only when a publication replaces it. The journal had this one, but nothing put it back, since a
recovery repeats the rename anyway.

**Fix.** After `--resume`, the installation restores each output whose version the program has ended after the checkpoint.

**Not covered.** The journal has no content of a removed output above 16 MiB that nothing has read.
