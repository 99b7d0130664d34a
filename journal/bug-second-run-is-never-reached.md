# A run without joined machines never ends a second run

**Open, with no attempt yet.** Found by a model acting as a tester. A majority of the host list is drained, and restarts with empty disks during a cut. Both runs continue to their ends after the cut has healed.

**Cause.** Only an invitation of the first run ends the second, and `Coordinator::invite_absent_nodes` sends none unless machines have joined.

**Test.** `members-second-run-is-never-reached`, expected to fail.

## Two machines with one id

**Open, with no attempt yet.** `members-second-run-ends-first-run` failed once in CI: a node of the first run did not exit within 90 s. In one of six further runs, which passed, the second run's machines joined the first
instead of ending. Each run had given the id 3 to a joined machine, and those two then displaced each other, with a restart each time. The one that is outside at the end presumably waits for the rejoin timeout.
