# `--resume-from ""` acted as `--resume`

**Found by** a model acting as a tester of 0.7.0. A script passed an unset variable, and got the newest branch.

**Cause.** An empty name stands for the newest checkpoint inside the agents.

**Fix.** The command line refuses it.

**Test.** `Bugs.commands-empty-resume-name-continues-newest`.
