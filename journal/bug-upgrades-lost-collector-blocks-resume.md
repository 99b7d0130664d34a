# The agents of a lost collector kept the run directory locked

Case: upgrades-lost-collector-blocks-resume. Found by a model tester of the part `upgrades`.

**Symptom.** After the host of `reprise collect` had lost power, `--resume` was refused as "in use" until sshd's keepalive, two hours by default.

**Cause.** `collect-agent` waited for its next request without a timeout, and held a read lock.

**Fix.** The collector sends the launcher's heartbeats, and an agent exits after 15 s of silence.

**Cost.** A collector that is suspended for longer loses its agents, and must be started again.
