# `reprise status` showed the launcher's state after `reprise node --resume`

Case: operator-status-stale-after-node-resume. Found by a model tester of the part `operator`.

**Symptom.** It said `finished` during and after a command that failed.

**Cause.** The launcher's file always won.

**Fix.** A launcher removes the nodes' files, so any that exist are newer. Among them, a running node and then the highest epoch
win.

**Tests.** The case.

**Cost.** None.
