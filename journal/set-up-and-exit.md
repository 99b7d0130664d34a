# The set-up and the exit of the main job

## Questions for 128 machines

On 495 machines the set-up took 5 to 8 s, of which 85% were idle, and 2 to 3 s followed the last step ([where-the-time-goes.md](where-the-time-goes.md)).
Local nodes have neither the tunnels' cost of a new connection nor a core and a disk each.

1. Which of the program's waits take that time, and which node is last in each?
2. What lies between the last step and the exit, and between a new epoch and the first repeated step?

## Profile

123 one-core machines and 5 spares, with `--output-location local`. An experimental commit logged each wait, checkpoint and connection of every node, with its CPU time.
These are single runs of `coastal --tiles 4096`, as seconds of the median node. They have no reference checksums.

| Set-up | `--refine 5` | Again | `--refine 6` | What happens |
| --- | ---: | ---: | ---: | --- |
| Agents, first epoch, programs | 0.24 | 0.26 | 0.40 | |
| The plan of the mesh | 1.00 | 1.11 | 1.25 | One task on each of 32 planners |
| Ordering the cells | 1.34 | 1.19 | 2.08 | **A chain through the planners:** 40 ms of CPU time on the median node |
| Halo subsets and the next launches | 0.20 | 0.35 | 0.65 | The program's own work, on every node |
| Building the tiles | 0.93 | 0.86 | 1.08 | **A second chain** |
| Probes and the initial state | 0.25 | 0.27 | 1.18 | Tasks, and 8 waits of 15 to 30 ms |
| The snapshots' border nodes | 0.32 | 0.28 | 1.29 | All nodes send to node 0, which runs one task |
| To step 1 | 0.07 | 0.09 | 0.11 | |
| In all | 4.35 | 4.42 | 8.04 | |

| After the last step: `--refine 5`, with a snapshot in that step | Seconds |
| --- | ---: |
| The snapshot's task on node 0 | 0.71 |
| The program's checkpoint | 0.70 |
| An automatic checkpoint that had been proposed meanwhile, with the last outputs and the checksum | 0.37 |
| The final checkpoint | 0.32 |
| Flushing the outputs' reports through the tree, and the programs' exit | 0.37 |
| The agents' exit | 0.05 |
| In all; the same for `--tiles 1024` | 2.52; 1.64 |

| A paused machine: `--tiles 4096`; `--tiles 1024` | Seconds, as the coordinator logs them |
| --- | --- |
| Detection. The timeout falls to its minimum within the first 20 s | 1.25; 1.75 |
| The new epoch | 0.02; 0.04 |
| The start. The median node has restored its tiles after 0.31 s of the first, 0.2 of them in the program's own set-up | 0.65; 0.52 |
| Repeated work | 3.58; 6.45 |

Repeating takes longer than the checkpoint's age because the first 32 steps of the new epoch took 1.0 s instead of 0.45. They overlap the repair of the copies, which ended 0.6 s after the restore.

## The chains through the planners

The wrong guesses were the cost of new connections and the skew limit. The logs showed that node *n* finished **issuing** the first loop 10.6 ms × *n* after node 0, with no CPU time.

A planner holds the last tiles of the previous planner's group. Its tasks for those wait for that planner's values, and come before the 128 queries that it serves itself.
`LongTaskLimit` counted each of these as 250 ms until it **retired**, which it could not do before the waiting tasks. So each planner stopped issuing after a few dozen queries, although they had finished,
and the next planner waited for its last ones. Since 619aae8a the limit leaves out finished tasks while the node waits for a peer. They are no sample of their type's cost, since nobody timed them.

`--refine 6 --tiles 4096 --steps 40` on 127 other machines and 5 spares, alternating, with one checksum. The builds are 50 minutes of other commits apart.

| Seconds | Before | e53e6472 |
| --- | --- | --- |
| Ordering the cells | 2.79, 2.22, 2.12 | 2.35, 2.08, 2.19 |
| Building the tiles | 1.18, 1.29, 1.15 | 0.37, 0.67, 0.33 |
| To step 1 | 9.8, 8.0, 8.0 | 7.6, 7.9, 6.8 |

**That removed only the second chain, for 0.8 s.** We had taken both for one. In the first, nodes that are no planners stop issuing too, with only 33 tasks, which `LongTaskLimit` admits.
By reading, the cause is `SizeEstimate`: a future of unknown size reserves 16 MiB of the window's 32 until about 40 values have retired, and the first loop has the run's first such futures. That is untested,
and is the next attempt: it would gain 1.2 to 2 s. A node with 64 or more waiting tasks of a new type also still stops issuing.

## A partition without edges

In the run with `--refine 6`, the balancer moved 3,842 of 4,096 tiles at step 1, after which the median node had 108 peers. Three seconds later it moved 3,845. The two migrations took 4.1 s.
The first plan took under 20 ms, against 130 for the second, so Scotch presumably had a graph without edges: the last part of the set-up has no halos, and its mean task can be as long as that of the part before it.
The run did not log the windows, and local runs did not repeat it. Since c0630d2f the set-up also lasts while a window has under a quarter of the traffic of an earlier one.

**Its gain is not confirmed.** None of the six later runs scattered its tiles, with or without the rule. The three with it logged their windows: one had a fifth of the traffic, but its tasks also differed by more than the old bound.
Four of the six still partitioned from the set-up's windows at step 1, with edges, and moved 2,200 tiles in 1.6 to 3.4 s. Those were all three without the rule and one with it.

## Not changed

| Lead | Why |
| --- | --- |
| The planners' task, and node 0's tasks for the border nodes | They are the program's kernels |
| A restored map is partitioned again | Not in these two recoveries: their largest migrations moved 6% and 7% of the tiles. [No balancing at all after a recovery](checkpoint-interval.md#frequent-failures-on-idle-cores) lost time |
| Migrations after the last step | 0.07, 0.12 and 0.46 s in three of four runs, two of them while a checkpoint was being saved. The runtime cannot know that no loop follows |
| Two checkpoints at the exit | The second writes only what has changed, and takes 0.15 to 0.4 s. It makes the last outputs durable |
| An automatic checkpoint right after the program's | It needs a proposal in the 0.7 s before the request, so it costs about 0.04 s on average |
