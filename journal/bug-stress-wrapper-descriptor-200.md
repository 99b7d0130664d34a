# A script that uses descriptor 200 ends the run

Cases: stress-wrapper-descriptor-200. Found by model testing of the part `stress`.

**Symptom.** `( flock 200; ./model ) 200> lock` gave status 1 without a cause.

**Cause.** The link was inherited as descriptors 200 and 201. A script that closes descriptors, as Python's `subprocess` does, failed in the same way. The program now receives both through the socket.

**Fix.** The agent supervises the process that has joined the run. [The entry on stops](bug-clients-wrapper-continues-after-stop.md) has the design, its cost and the
rejected options.

**Tests.** The cases, and `WrapperScript.SignalsItsHelpersAndUsesAnyDescriptor`.
