# A deposed coordinator's success was confirmed, or removed the run's files

Cases: exits-healed-cut-confirms-deposed-success, exits-deposed-success-releases-copies, endings-deposed-node-unlinks-live-journal. Found by model testers of the parts `exits` and `endings`, as gaps of
[the earlier fix](bug-ledgers-launcher-keeps-deposed-success.md).

**Symptom.** A cut-off coordinator exited with status 0 while the others rewrote its files. Under a launcher, the run ended with status 0 and no outputs on rank 0's host.

**Cause.** The nodes of a later epoch acknowledged the outcome that they ignored. And an agent of a launcher keeps an unconfirmed success, so it
released the output copies in the shared checkpoint directory.

**Fix.** The answer to an outcome of an earlier epoch names no node, also from an agent that is shutting down. An unconfirmed success removes neither
output copies nor pinned code. The first fix forgot the link to `file-versions/`, without which the majority lacked the original of a rewritten input.

**Cost.** Those files stay if a quorum is lost at the very end of a run.
