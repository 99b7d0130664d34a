# Known bug 1.11: an input above 8 MiB that differed outside its samples was accepted

Case: known-1.11-large-input-differs. Reproduced by a model tester of the part `known`.

**Symptom.** One byte of a 16 MiB input differed on the machine whose task read it. The total was wrong, with status 0.

**Cause.** Only the size and 16 samples were compared between machines.

**Fix.** In a run on several machines, each one hashes the large files that it reads from a local file system, in the background. Its
records leave only with those hashes, so no checkpoint and no successful exit precedes the comparison. The checkpoint keeps the hash for
the machines that read the file later.

**Tests.** The case, `LargeInputsAreComparedWhole` and `ALargeInputIsComparedWithThatOfTheCheckpoint`.

**Rejected.** Comparing after the checkpoint: a resume with the repaired file would continue from wrong data. Hashing on every file
system: 800 nodes would each read all of a shared forcing file. Two different network file systems at one path are therefore still
compared by samples.

**Cost.** The run pauses at the first checkpoint after such a file is opened, until it has been read once. Holes are skipped, and the
journal keeps the hash for later epochs.
