# A placement hint made the tile map list millions of homes

**Found by** a model acting as a tester. One `launch_at(Placement{cell, 8000000})` in each step caused a migration of 5.3 million tiles without data, and peaks of up to 887 MB on node 0 instead of 22.

**Cause.** The steal policy, the trial of fewer nodes and the balancer each listed a home for every tile of any tile count that had had a task.

**Fix.** `PlacementPlanner` removes such tile counts from a window before any of the three sees it: those above 65,536 that have no field, and tasks on under a sixteenth of their tiles. Those tasks keep their
default nodes, even on a machine that is left empty. The tester's run now peaks at 22 MB.

**Test.** `PlacementPlanner.ListsNoHomesForAHintWithManyUnusedTiles`.
