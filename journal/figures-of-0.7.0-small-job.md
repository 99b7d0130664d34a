# The small job of 0.7.0 beside 0.5.0

## Questions for one cluster

It has two groups of 64 one-core machines with 2 spares each, and 8 machines of 8 cores. Local nodes have neither their latency nor their slow machines.

1. What are H2, H3 and H4 with the final code, and what do the hand-written baselines reach on the same machines?
2. What are R1 and R2 with checked results, and what do intervals of 2 and 11 s make of them?
3. What share of plain TCP's rate does the delivery reach (H6)?
4. How much shorter is [the set-up](set-up-and-exit.md) without the chain through the planners?
