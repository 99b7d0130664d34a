# Balancing machines that mostly wait

## Problem

On 800 machines the main job had a plateau near 110 steps/s, although the mean machine was idle half of the time. The logs of every 100 ms showed
three things.

- At any moment about 7 machines are saturated by a burst, in which tasks and messages take twice as long for about a second. Most of them held 7 or
  more tiles; the mean is 5.1.
- After 25 s, about 100 nodes still had only dry tiles. Diffusion relieves the busiest nodes, and does not reach the interior of an idle region.
- Most stalls of 0.2 to 0.3 s, whose cause had been unknown, coincide with a migration or with one machine that has 40 to 75% steal time.

## Options

The max-plus model of [the balancer](balancer.md) ran 10,000 steps on 800 nodes, with speeds from the logs of 603 machines and 18% dry tiles.
Each figure is the mean of 3 or 4 seeds.

| Option | Steps/s in the model | Verdict |
| --- | --- | --- |
| Static blocks | 67 | |
| Diffusion | 88.7 | |
| Bound: a free, static map, annealed with the true mean speeds | 98.5 | |
| Simulated annealing of the balancer's objective, at growing intervals | 91.6 to 93.2 | Not kept: a third planner, and 0.2 s on node 0 |
| The same with the true initial speeds; with nearly free migrations | 93.5; 94.6 | |
| **Scotch in the first migration, with a share of the messages in each tile's weight** | 93.4 to 94.4 | Chosen |

Scotch was there already. Its plan had been rejected, because it predicted only 4 to 8% over diffusion, and it gave all dry tiles to a few nodes.
On 200 machines without checkpoints (`--refine 5 --tiles 1024 --steps 3000`), diffusion ran 109.0, 110.9 and 117.5 steps/s, and the
partition 112.6, 115.1 and 120.1, alternately.

## The set-up

The balancer ignored one window as the set-up, but on 200 machines that takes two or three. In one run the model began with tasks ten times too
long, took the difference for the speeds of nodes, and moved 850 tiles in 8 s at half the usual rate. It now waits for two windows with similar mean task
durations. With both changes, checkpoints and output, 3,500 steps ran at 102.5, 100.4 and 98.9 steps/s, against 100.7, 98.1 and 93.4 for e575dee.

## What did not gain

On 200 machines, whose runs of 28 s vary by about 3%, unless noted. Each pair is from one series.

| Change | With | Without | |
| --- | --- | --- | --- |
| Connect to new peers when their sends are issued | 110.5, 111.3, 112.9, 111.9 | 120.2, 112.8, 117.8, 114.7 | A handshake takes 26 ms, at worst 78, but a migration costs only 3 to 5 steps in all |
| Count a machine's steal time as slowness (e433f66) | 112.9, 111.9; 101.3, 99.5, 103.4 | 109.2, 111.4; 102.5, 100.4, 98.9 | 1%, within the noise |
| Assume 6 times the cost of a migration; 0.3 times | 104.6; 113.9, 113.2 | 110.5; 112.9, 111.9 | |
| Try an emptied node again after 120 s, not 4 s | 101.3, 99.5, 103.4 | 96.9, 108.5, 104.9 | |
| Compress halo frames with Blosc, to 0.8; 64 machines, static | 121.7, 111.4 | 127.1, 126.4 | Twice the bytes gave 116.7 and 106.4 |

## What bounds the step

A step costs a typical machine about 4.4 ms: 2.3 ms in tasks, and the rest in 5.6 frames each way, mostly in the kernel and the tunnel. The runtime has no
function above 0.1% of a machine's samples. A machine in a burst needs 8 to 9 ms, and its neighbours can be only one step ahead of it. Among 800 machines
some always are, and a burst ends before a migration could help. So the loop is bounded near 115 to 120 steps/s, and not by the 250 of evenly busy
machines. Going beyond needs fewer frames for each step, which `coastal`'s halos do not allow, or every task on two machines, which costs as much as a burst.
