# A run without joined machines never ends a second run

**Open, with no attempt yet.** Found by a model acting as a tester. A majority of the host list is drained, and restarts with empty disks during a cut. Both runs continue to their ends after the cut has healed.

**Cause.** Only an invitation of the first run ends the second, and `Coordinator::invite_absent_nodes` sends none unless machines have joined.

**Test.** `members-second-run-is-never-reached`, expected to fail.
