# `reprise node --resume` on fewer nodes hung

Cases: faults-node-resume-on-fewer-nodes, operator-node-resume-fewer-nodes. Found by model testers of the parts `faults` and
`operator`.

**Symptom.** The run waited for copies that were intact in the same run directory.

**Cause.** Only launchers told the agents of the directories without a node.

**Fix.** All three commands call `list_extra_directories`.

**Tests.** The cases.

**Cost.** None.
