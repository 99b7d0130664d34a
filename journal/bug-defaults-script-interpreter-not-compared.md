# A resume accepted the rebuilt interpreter of a script

Case: defaults-script-interpreter-not-compared. Found by a model tester of the part `defaults`.

**Symptom.** An extended run mixed the results of two versions of the program in a `#!` line, with status 0.

**Cause.** The kernel opens the interpreter itself, so only the script became an input.

**Fix.** Each `exec` reads that line and reports the interpreter as executed, and in turn the interpreter of that.
A symbolic link through which `main` starts a child is compared too (identity-relinked-child-executable, found by reading), unless it leads to the
pinned executable (identity-linked-executable-refuses-recovery).

**Not covered.** The command of `reprise run` itself, unless it is the runtime's executable: the agent starts it without the preloaded library.

**Cost.** Four system calls for each `exec`.
