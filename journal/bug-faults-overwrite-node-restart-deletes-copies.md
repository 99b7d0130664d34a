# Restarting `reprise node --overwrite` deleted the live run's copies

Cases: faults-overwrite-node-restart-deletes-copies, operator-node-rejoin-with-overwrite. Found by model testers of the parts
`faults` and `operator`.

**Symptom.** Three crashed nodes were started with the same command. They deleted all copies of some packs, and the run waited for
ever.

**Cause.** The node cleared its directory before it had contacted any peer.

**Fix.** The election decides. It starts a new run only if a quorum has the option and no agent knows of a live run. Each node
deletes the earlier run when it enters the new one. It renames the files and removes them in the background, so that it misses no
heartbeat.

**Tests.** The cases, and `OverwritesOnlyWithAQuorumAndNoSignOfALiveRun`.

**Cost.** The new run's epochs continue from the earlier run's. Above 9 nodes, its first epoch needs an election.
