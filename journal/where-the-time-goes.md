# Where the time of the main job goes

## Questions for a run at full size

1. How long does each phase take for half of the machines, for 90% and for the last one, and what do they do meanwhile?
2. Why are the last ones last, and what does a bare exchange of the same frames reach on the same machines?
3. What gets worse with more tiles, with dependent reductions, and with all output sent to one machine?

For the second run, after the changes that followed the first table:

4. Did the checkpoint connections (8acb41b2) and the relays (d68d7e6e) remove the stalls?
5. What is the ratio to 0.5.0, in alternating runs on the same machines?
6. Does failure detection after 1.25 s declare healthy machines failed at this size?

## Method

**800 machines were not available, so these runs have 495 and 5 spares,** of one core each. The job is the full one, so a machine has 8.3 tiles instead of 5.1:
`coastal --refine 6 --tiles 4096 --steps 10000` with a snapshot every 1,000 steps, `--output-location local`, and one machine paused for 30 s at second 45.

An experimental commit, which is not on the main branch, logs each node's events, and every 100 ms its CPU time in tasks and its waits. A wait counts as one for halos
if the oldest unfinished operation is a receive, and as one for a value if the node has no unfinished operation. A second process samples `/proc/stat`.
Shares are means over the machines. All machines start within 0.2 s.

## First table: ea68f614

One run. **It had not exited at our time limit of 230 s, so it has no checksum.** Neither had 0.5.0, which was at step 9,700 after 221 s.

| | Seconds | How it is counted |
| --- | ---: | --- |
| The run | over 230 | |
| Limit with tasks alone | 53 | 2.64 s of CPU time for a step, divided evenly over 495 cores |
| Limit with tasks and frames | 74 | A machine's kernel and tunnel took another 2.1 ms of a step. It assumes equal machines and no latency |
| A bare exchange over sockets | 179 | 17.9 ms a round, with 6 peers and only 3.3 ms of work, measured 7 minutes later |

| Phase | Half; 90%; last, in s | Tasks | Runtime | Sending (1) | Disk | Stolen | Idle, waiting for | Why the last were last |
| --- | --- | ---: | ---: | ---: | ---: | ---: | --- | --- |
| Start of the program | 0.48; 0.50; 0.6 | | | | | | | |
| Set-up, to step 1 | 5.63; 5.65; 5.7 | 2% | 4% | 6% | 0.9% | 1% | 86%, values | More work: 32 planners for 0.9 s, and then node 0 alone for 1.8 s |
| To step 2,000 | 44.1; 44.3; 45.0 | 27% | 5% | 13% | 0.1% | 2% | 54%, halos | Slower machines. At the first snapshot one node worked alone for 3.2 s |
| The pause, to the restart | 47.6; 47.7; 48.3 | 2% | 7% | 9% | 0.2% | 1% | 81%, the paused machine | A fault: detection took 1.75 s. The spare was last, since it fetched its tiles |
| Repeated work | 66.1; 66.1; 66.1 | 22% | 4% | 12% | 0.1% | 1% | 60%, halos | The last acknowledged checkpoint was 14 s old. The snapshot stalled again |
| To step 10,000 | 205.7; 205.8; 207.1 | 31% | 5% | 12% | 0.0% | 3% | 50%, halos | Slower machines; the last five had the largest parts of the snapshot |
| Last checkpoint and exit | over 230 | 0% | 0% | 9% | 0.3% | 4% | 87%, node 0 | A fault of ours: node 0's upload |

(1) The kernel, the tunnel, the agent and the program's background threads. System calls of the issuing thread count as runtime.

The program's reductions keep all machines within 20 to 40 steps of each other, so no phase has a long tail: slow machines delay all others in each step instead.
A step took 17.5 ms on average. In a run of 2,000 steps with 7,200 tiles its median was 14 ms, and its slowest 1% took 79 ms or more.

### Why machines wait

In each second we took the machine that was least idle. It was idle for 11%, against the median machine's 48%. It had 0.9 times the median number of tasks, which took 1.1 times the
CPU time each, but **its host had taken its core for 34% of that second.** In 69% of the seconds that share was over 15%. 73 different machines were last in 123 s.

Such episodes last far longer than the bursts that [lending.md](lending.md) modelled. 4.9% of all machine-seconds had over 15%. After 1, 5, 10 and 80 s, the same machine still had
that much in 76, 56, 46 and 29% of the cases. Emptying the 12% of the machines that had over 5% in the last second would avoid 90% of them two seconds later.

### Hard cases

| Case | Result | Cause |
| --- | --- | --- |
| 4 of 10 checkpoints | Three took over 20 s to the acknowledgement instead of 1 to 2, and the pause ended the fourth. 0.5.0 has it too | Node 0 kept 32 storage connections, and closed those of its own upload first |
| A task that reads and writes the tiles of all nodes: the snapshots' border nodes | 1.8 s in the set-up, and 3.2 s at the first snapshot of each epoch | One node accepted 494 connections at about 4 ms each |
| The same task at later snapshots | About 1 s each | It runs for 0.6 s, in which its one-core node answers no halo and no reduction |
| `--tiles 7200`, 2,000 steps | 52.8 steps/s in the loop | The same shares as with 4,096 tiles |
| `--solver implicit`, 50 steps | 2.1 steps/s, with 4% in tasks | Each dependent reduction waits for the slowest of 495 machines |
| The default output location, 2,000 steps | 44 steps/s, and 18 s more after the loop | Node 0 was busy for all of it, and the others idle |
