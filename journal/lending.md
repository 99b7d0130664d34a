# Lending tiles, and nodes that share their core

## Problem

Machines that are slow for 0.1 to 3 s set the pace of 800, although the median machine is in tasks for a quarter of the time (H1, H7). The plan was to lend
their tiles within tens of milliseconds, with constant fields copied beforehand and recordings kept. H8 is its local measure.

## The model

`reprise-step-model` is a max-plus model of a hexagonal grid that feeds the real balancer. Its 67 traces of 30 s are repeated from random offsets; the one
machine that stalls occurs at most once. Its costs are those of [800-machines.md](800-machines.md), and were not fitted afterwards.

| Steps/s | Model | Real runs |
| --- | --- | --- |
| 800 machines, static | 77 | 64.5 |
| 800, the balancer | 98 | 91 to 103 |
| 64, static | 99 | 93 to 130 |
| 64, the balancer | 123 | 120 to 141 |

Means of 3 seeds on 800 machines; single seeds differ by about 3%, and by up to 10% with lending. Every row includes the balancer.

| Design | Steps/s | With half the CPU time outside tasks |
| --- | --- | --- |
| Today | 98 | 121 |
| Bound: equal machines | 183 | 220 |
| Bound: free lending, at once; after 30 ms | 127; 125 | 163; 149 |
| Lending after 30 ms at 2 ms for a tile, with thresholds of 1.5, 2 and 2.5 times the mean load | 102, 103, 100 | 123 with 1.45 |
| The same at 6 ms, which is 1.2 MB at the measured 186 MB/s; thresholds of 2, 2.5 and 3.5 | 87, 88, 90 | 92 with 1.45 |
| Halos may lag 2 steps, which `coastal`'s dependences forbid | 118 | 147 |
| Sends after 40% of a node's step instead of 75% | 105 | 131 |
| Without the slowest 1%, 5% and 15% of the machines, chosen with hindsight | 100, 105, 105 | 123, 128, 127 |
| A tenth fewer peers | 102 | 123 |
| Half the latency | 101 | 122 |
| Migrations that are prompt and free | 101 | 122 |
| Only prompt; only with recordings kept; only without constant fields | 99; 98; 99 | 119; 122; 120 |
| Every task on two machines, with twice the frames; with no further frames | 82; 106 | |

**Lending was not built.** Of 461 bursts above 1.5 times in the traces, 322 last one interval of 100 ms. A slow machine sends its tile slowly too, so the burst
ends before the move has paid. The lending policy of the model is greedy and predicts nothing, so a better one may lose less; its free bound is 27%.
Nothing in placement gives H1 its factor. Cheaper messages give most.

## Windows without samples

`reprise explain` showed `coastal` in tasks for 13% of the time where the durations implied 39%, and the balancer did use that measure. A log of 4 nodes had
many windows in which no node had any task time. `coastal` waits for a value that it requested just after its previous wait, which counted as the end of a phase.
Issuing was a whole such phase ahead, so a window's tasks and its samples had different phases, and the samples were dropped. The nodes then seemed to wait for
60% of the time, and equal nodes drifted to a slowness of 1.6. A wait now ends a phase only if its value comes from the second half of the interval.
In `coastal` on 4 nodes over TCP, 6 of 51 intervals had at most 1% on every node before, and none of 36 afterwards. Its effect on separate machines is unmeasured,
and the balancer's constants were chosen on runs that had this fault.

## Nodes that share their core (c157696d, reverted)

H8's bursts last 3 s, so moving tiles can pay there. That commit has three mechanisms, with tests:

- A node reads its run delay from the kernel every 25 ms, and reports the start and the end of contention up the tree. Node 0 plans at once, with no window or filter.
- A node whose stalls exceed its neighbours' slack is emptied.
- In shared memory, issuing stops 8 rounds ahead once it is 1/32 s ahead.

24 nodes, steps/s, **single runs** of 5 to 25 s on a machine whose cores waited for their host for up to 2% of the time. One build ran all rows, with switches. "Before" has neither
these mechanisms nor the repair of the windows. The step counts differ between the columns of the disturbed rows.

| | Before | Repaired windows and the limit of 8 rounds | And the reports | Variations |
| --- | --- | --- | --- | --- |
| H8's job, undisturbed | 60.8, 11 migrations | | 69.3, 2 migrations | 4 rounds: 61.5 |
| H8's job, disturbed | 35.1 | 41.0 | 40.9 | 4 rounds: 41.4; always emptied: 42.8; both: 45.9 |
| `--refine 3`, undisturbed | 262 | | 330 | |
| `--refine 3`, disturbed | 168 | | 218 | Never emptied: 229 |
| The storm; `hot-tiles`; `wetting` | 14.9; 45.5; 60.2 | | 14.5; 48.1; 58.3 | |
| One slow node | 10.7 | | 11.4 | |
| An even load | | | 4 migrations | |

H8 is 0.58 before and 0.59 after on this machine, which ran the undisturbed job at two thirds of an earlier one's 91 steps/s. **It is missed.** The reports added nothing, and the
even load's migrations have no control run, so all three mechanisms are reverted. The state that remains, with repaired windows alone, was not timed by itself.

Detection works: the log names the slow nodes about as the busy loops move. A first version without a minimum stall of 3 ms also reported the run's own background work, at least 16 times
in 33 s. The loss is in the migration. From the proposal to its end mostly took 0.6 to 1.7 s after a change, of a period of 3 s, although the transfers took 0 to 25 ms. Late reports then
waited for that migration, and needed a second.

The wrong guess was that a limit on rounds would bound the lead. Node 0 mostly proposed at multiples of 20 steps, so it was still blocked at the wait for the step duration, 20 or more steps ahead
of the slowest node. Why the limit did not bind was not found.

What remains, in order:

1. Log each node's issued and executed positions in H8, and bound the lead to about 8 steps. By arithmetic, 0.75 needs at most about 12. The reports can pay only then.
2. Let a plan change until its position is reached, so that a late report needs no second migration.
3. Time the repaired windows alone, on 64 machines too, and with a control run for the even load.

## The correction of the load windows was reverted

On 64 machines it cost 17% of the rate: see [figures-of-0.6.0.md](figures-of-0.6.0.md). Commit a4bcead0 has it, with its test.
[balancing-machines-with-bursts.md](balancing-machines-with-bursts.md) has a second attempt, and the bound on the lead.
