# The main job and its target

The job is a coastal model of five independent libraries on 800 one-core nodes, with checkpoints on, no trace
annotations and results bit-identical to sequential execution. The number that matters is sustained timesteps per
second. Next come the slowest steps and the time lost for each failure.

One step is 30,000 tasks of 50 to 200 us, or 3.75 core-seconds: 4.7 ms on 800 nodes, 213 steps/s. Every node sees every
launch, so 100 ns for each launch would already take 3 ms of that. The target is twice the rate of per-library
message-passing code and at least that of hand-tuned code.

We expected two bottlenecks in turn, and found them in that order:

1. The cost of a launch. Fresh analysis takes about 520 ns, and a replayed launch of another node 11 ns
   ([analysis-and-replay.md](analysis-and-replay.md), [launch-path.md](launch-path.md)).
2. Message rounds. A step has 4 on its critical path, and each takes 2 ms or more between small virtual machines
   ([latency-scheduling.md](latency-scheduling.md)).

Commit a3fa87c is the baseline: the first that ran the whole job. [baseline.md](baseline.md) has its figures.

Those figures are for stand-in tasks. The real model ran 9.3 steps/s from launch to exit at 3b7f069, and the target became 45.
Its bottlenecks were output through node 0, set-up, uneven load and repeated work after a failure.
[800-machines.md](800-machines.md) has the result.
