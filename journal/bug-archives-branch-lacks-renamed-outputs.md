# A branch lacked the outputs that another one had moved with their directory

Case: archives-branch-lacks-renamed-outputs. Found by random branches of one program.

**Symptom.** After `--resume-from`, a renamed store was missing or had another branch's version, with status 0, if the program had used no file before the checkpoint.

**Cause.** One rename of the real directory follows the changes of the view. The checkpoints were therefore not told that the program had ended their outputs,
and the resume did not look for any to put back.

**Fix.** They are told before the view changes.

**Cost.** An entry for each such output and kept checkpoint, as for the rename of a file.
