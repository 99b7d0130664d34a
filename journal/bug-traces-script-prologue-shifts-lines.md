# A script that prints another number of lines before a filtered program shifts its lines

Case: traces-script-prologue-shifts-lines. Found by a model tester of the part `traces`. 0.4.0 was right.

**Symptom.** `env; ./model | awk '{ print }'` lost five result lines at a resume with five variables fewer. Behind `tee`, more variables repeated lines.

**Cause.** Behind a filter, a fast-forward's lines are counted from the start of the script.

**Fix.** A program that writes to a pipe marks the output when it joins the run. Checkpoints record the number of that line, and a later start
continues counting from it.

**Cost.** One wait for the filters at the start, and an optional member in the output position of a checkpoint.
