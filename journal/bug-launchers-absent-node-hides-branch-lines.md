# A stale count of printed lines hides the lines of a new branch

Cases: launchers-absent-node-hides-branch-lines, history-power-loss-resume-from-drops-lines. Found by model testers of the parts `launchers` and `history`.

**Symptom.** After `--resume-from`, a later `--resume` dropped the new branch's lines up to the old branch's count, with status 0.

**Cause.** The old count came back, from a node that had been cut off or from a `printed-lines` whose update a power loss had undone. Nothing said which branch it counted.

**Fix.** [Counts name their branch](bug-faults-resume-fallback-loses-lines.md), and one of another branch is ignored. The launcher also syncs its last record, since a completed run resets the count.

**Tests.** The cases, and `OutputBranch.*`. **Cost.** One `fsync` at the end of a command.
