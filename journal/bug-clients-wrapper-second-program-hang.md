# A second program in one script hangs

Cases: clients-wrapper-second-program-hang. Found by model testing of the part `clients`.

**Symptom.** A spin-up and a hot start in one script never ended.

**Cause.** The second program inherited the link, and waited for a message that the first had consumed. A run has one stream and one line of checkpoints, so the second request to join now ends it with an error that names the program.

**Fix.** The agent supervises the process that has joined the run. [The entry on stops](bug-clients-wrapper-continues-after-stop.md) has the design, its cost and the
rejected options.

**Tests.** The cases, and `WrapperScript.CannotStartASecondProgram`.
