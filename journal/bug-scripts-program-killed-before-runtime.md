# Faults of a script's other processes go unnoticed

Cases: scripts-program-killed-before-runtime, scripts-program-suspended-before-runtime, scripts-filter-killed-after-program, scripts-killed-filter-unnoticed.
Found by a model tester of the part `scripts`.

**Symptom.** SIGKILL to the model during its set-up, or to `tee`, gave status 0 with missing output. SIGSTOP during the set-up hung the run.

**Cause.** The agent watched the program only from its join to its exit, and a filter only through a parent that reaps it. In `./model > >(tee log)`, that parent is the model.

**Fix.** `kill()` in a script announces SIGKILL and SIGSTOP to the agent. Any other death by SIGKILL of a script's process is a fault, and so is a suspension while no program
runs. The agent also looks for zombies among the filters.

**Tests.** The cases, and `WrapperScript.SignalsItsHelpersAndUsesAnyDescriptor` for the script's own signals.

**Cost.** A command that the kernel kills every time, for lack of memory say, now ends the run after 25 recoveries even if the script would have ignored it. After a script has signalled
a whole process group with SIGKILL, only the program itself is watched.
