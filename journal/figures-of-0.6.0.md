# Figures of 0.6.0 beside 0.5.0

## Questions for 64 machines

The balancer's load windows, the checkpoint interval, the patterns of reductions and the membership have all changed, and none was timed with the others.
Local runs cannot show their sum, since the cost of a frame and the slow machines exist only on separate machines.

1. Is the small job's rate (H2) or its implicit solver (H4) better or worse than the release's?
2. The interval may now be 50 times the cost of a checkpoint. Does a paused machine (R2) now cost more?
