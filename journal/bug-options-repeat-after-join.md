# `--overwrite` and `--resume-from` took effect again after machines had joined

**Found by** a model acting as a tester of 0.7.0. A drained machine that repeated its command with `--overwrite` started a second run, and deleted the live one's checkpoints.
A reboot of the listed machines took the run back to the checkpoint of `--resume-from`.

**Cause.** `--overwrite` discarded the saved membership before it had asked the added nodes. A `--resume-from` counted as new unless a running agent had it on its own command line.

**Fix.** A repeated `--overwrite` waits until each earlier voter has answered or refused the connection, and for one failure timeout, in which a coordinator can invite it. The name is compared with that of the running command.

**Cost.** If the joined machines are gone without a recorded end, that command needs `--startup-timeout`.

**Test.** `Bugs.members-overwrite-return-starts-second-run`, `Bugs.members-rebooted-majority-rewinds-joined-run`.
