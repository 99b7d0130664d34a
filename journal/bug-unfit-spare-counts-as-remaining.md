# An unfit spare counted as a remaining node

**Found by** a model acting as a tester, before a release. A drain of all other nodes waited for ever. After SIGTERM to the last of them, the spare got the rank and failed the run.

**Cause.** The commands and the coordinator counted every spare, but a handover takes only a fit one.

**Fix.** A drain must leave a node that can run the program. Signals that leave none stop the run at a checkpoint.

**Test.** `Bugs.departures-drain-onto-unfit-spare-hangs`, `Bugs.departures-sigterm-hands-run-to-unfit-spare`.
