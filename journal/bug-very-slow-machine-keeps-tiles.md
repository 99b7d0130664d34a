# A machine that became 100 times slower kept its tiles for minutes

**Found by** a model acting as a tester of 0.7.0. With tasks of 400 ms instead of 4 ms on one of 12 machines, the run printed no step for a minute.

**Cause.** A window needs 12 samples of each tile, and ends only when issuing advances. The program waited 32 s for 10 steps, and a change of speed needs several windows.

**Fix.** Each node compares its tasks with its own earlier ones once a second (`SlowdownDetector`), and tells node 0, which empties it unless many nodes have slowed. The `NodeSelector` hides it from the
balancer for a time that doubles. The case has its earlier rate again after 32 s, which is the time of the steps that were already issued.

**Rejected.** Excluding the node in favour of a spare would also drop the issued steps, but an uneven load looks the same, and must exclude nobody. A wrong migration costs only one node's share for a minute.
Shorter windows would disturb the model's speeds and noise, which all other decisions use.

**Tests.** `SlowdownDetector`, `NodeSelector.EmptiesASlowNodeForAGrowingTime`, `gray-very-slow-machine-keeps-tiles`.
