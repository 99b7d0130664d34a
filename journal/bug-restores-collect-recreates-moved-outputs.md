# `collect` recreated delivered outputs that the user had moved away

Case: restores-collect-recreates-moved-outputs. Found by a model tester of the part `restores`.

**Cause.** Unlike a resume, `collect` ignored the marks of delivery.

**Fix.** It skips a missing output that was delivered to this machine, if the output's directory is still there. Without that directory, or
for a bare file name, it cannot tell a removal from a command in another working directory, and restores the file.

**Test.** The case.

The same tester saw two more defects by reading. `collect` took no lock, so a run could start during it; it now holds a shared one. Without
`--hosts`, one machine counted as a majority and released its copies; it now needs the states of most nodes for that.
