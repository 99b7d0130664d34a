# A cut between the launcher and the coordinator stalled the run

Case: launchers-launcher-link-cut-stalls-run. Found by a model tester of the part `launchers`.

**Symptom.** The run stayed `running` without lines or checkpoints, and the spare was not used.

**Cause.** The coordinator waited for the launcher to confirm its lines, and that channel had no heartbeat.

**Fix.** The launcher sends heartbeats from a thread of its own, and agents echo them. After 15 s of silence the agent exits, and
the launcher reconnects.

**Tests.** The case.

**Cost.** As in bug-launchers-cut-off-host-blocks-requeue.md.

**Failed attempt.** Without the echo, the launcher waited 10 s for the dead connection at the end. The exiting agent also began a
recovery from the death of its own program, which cost 6 s; it is now blocked first.
