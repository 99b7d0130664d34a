# A rename undid the mode of an output that the program had read

Case: files-rename-loses-mode-of-read-output. Found by a random campaign of file operations, without a fault. Version 0.4.0 has the bug too.

**Symptom.** `main` read an output, gave it the mode 600 and renamed it. The file had the mode 644, with status 0, or the nodes diverged.

**Cause.** The first read copies an output to the journal. The rename linked that copy to the new path. A change of the mode went to that copy too if a
resume had given the real file another inode.

**Fix.** Both use the real file if it has the content of that version.

**Cost.** A comparison of the two files.
