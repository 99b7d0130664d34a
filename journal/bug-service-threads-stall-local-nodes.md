# The service threads slowed nodes that run in lock step

**Found** by the [comparison with 0.7.0](figures-to-keep-of-0.8.0.md): on 16 local nodes, `poisson 64` took 1.36 times as long, and halos and the small ocean step 1.14 times.

**Cause.** Each node's [service thread](serving-peers.md) wakes 50 times a second, and preempts the node's only worker. On a busy machine, `schedstat` gave 780 wake-ups and 22 ms in a second for 16 nodes.
The timers had arbitrary phases, and every preemption stops all nodes at their next halo or reduction.

**Fix.** The threads wake at multiples of 20 ms of the monotonic clock, so the preemptions of a machine's nodes coincide. Separate machines have different clocks, and gain nothing. Their cost was not measured.

Time over 0.7.0's on 16 nodes and 16 CPUs of an idle machine: the median and quartiles of 8 to 12 rounds in random order, in runs of 1 to 3 s with equal results. No test shows a speed.

| | Arbitrary phases | Aligned | A timer of 10 s |
| --- | --- | --- | --- |
| `poisson 64` | 1.14 (1.01-1.21) | 0.96 (0.92-1.11) | 0.99 (0.95-1.03) |
| Halos of 256 bytes | 1.09 (1.02-1.17) | 1.04 (0.98-1.11) | 1.02 (0.90-1.09) |
| The small ocean step | 1.02 (0.97-1.14) | 0.97 (0.88-1.11) | |

The progress thread's timer of 4 ms and the agents' heartbeats have arbitrary phases too. We did not try to align them.
