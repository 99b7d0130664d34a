# A script's line after a killed program replaces a line of the program

Cases: clients-wrapper-line-lost-in-recovery. Found by model testing of the part `clients`.

**Symptom.** `model status 137` appeared in place of a step's line.

**Cause.** The agent learned of the death only from the script's exit, and had counted the script's lines by then.

**Fix.** The agent supervises the process that has joined the run. [The entry on stops](bug-clients-wrapper-continues-after-stop.md) has the design, its cost and the
rejected options.

**Tests.** The cases, and `KilledProgram.*`.
