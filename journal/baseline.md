# The baseline commit

a3fa87c is the first commit that ran the whole job, so later speed work is compared with it. Its step timer did not drain
the pipeline after the warm-up, which overstates short runs by up to 4 times: compare with it on long runs only.

One comparison on an idle 32-core AMD EPYC VM, as the range of 3 alternating runs of each commit:

| Measurement | a3fa87c | ec359c5 |
| --- | --- | --- |
| `stencil`, replayed task | 85-94 ns | 54-61 ns |
| `stencil`, remote launch | 19-23 ns | 11.2-11.3 ns |
| `stencil`, analyzed task | 527-782 ns | 518-535 ns |
| `stencil`, efficiency at 2 us, 16 nodes | 70-73% | 72-74% |
| `stencil`, efficiency at 2 us, 16 workers | 63-65% | 72-81% |
| `dunmere`, 800 tiles on 16 nodes, efficiency | 92-94% | 91-92% |
| `dunmere`, 16 tiles on 16 nodes | 142-155 steps/s | 176-179 steps/s |
| The same, implicit solver (hand-tuned: 136-139) | 94-102 steps/s | 121-127 steps/s |

The launch path ([launch-path.md](launch-path.md)) and the scheduling for latency
([latency-scheduling.md](latency-scheduling.md)) account for the gains. The analyzed task and the 16-node stencil did not
move beyond their ranges, and `dunmere` at 800 tiles lost up to 2 points.

Current figures are in [docs/performance.md](../docs/performance.md).
