# Keeping memory level for 200,000 steps

## Problem

After 200,000 steps of `dunmere --cells 32 --task-us 0:0`, node 0's peak memory was 1.06 times that at step 2,000 on 8
nodes and 1.23 times on 25. The goal is 1.05, which leaves 1.25 MB on 25 nodes. Nothing leaked: every cause was a bounded
cost that first appears after step 2,000, mostly at the first checkpoint, 60 s into the run.

I sampled `/proc/PID/smaps` of every process during runs of 3,500 to 14,000 steps with a checkpoint every 8 to 40 s, and
compared heaptrack profiles. The machine was busy throughout (load 30 to 110 on 16 cores), so only sizes count here.

Wrong guess: that 25 nodes were the worst case. A checkpoint cost 2.3 KB for each tile of each field, nine times the
tile's 256 bytes, so fewer nodes were worse: 1.28 on 4 nodes and 1.50 on one. The agents grew by up to 1.22.

## The measurement itself

`getrusage` reported 23.3 MB when `VmHWM` was 25.7 MB, and 24.4 MB when it was 26.6. The kernel keeps the resident size
in per-CPU counters, and only `/proc` sums them. That error is larger than the whole allowance, so the benchmark now
reads `VmHWM`. Its two time windows were sound: any 1,000 steps hold one output, two dumps and ten forcing loads.

## Changes

| Cause | Change | Effect |
| --- | --- | --- |
| A ring cycled through all its 256 KiB | A writer that is about to leave the first page restarts an empty ring at index 0 | Growth of node 0's rings on 25 nodes: 5.4 MB to 0.15 |
| A snapshot had a piece, an operation and links for each tile | Plan one field at a time, free its links once released, and group tiles up to 16 KiB | Heap growth on one node: 17.6 MB to 2.8 |
| The shard's index was built as a JSON document, the tiles were copied, and uploads had chunks of 1 MiB | Encode directly; spool the tiles to files; chunks of 64 KiB; compact block tables (below) | Together, growth outside the main heap on one node: 23.9 MB to 9.5. Agents: 1.12-1.22 to 1.02-1.04 |
| Two tables remembered each block for reuse, and the spool buffered 256 KiB | Always rewrite blocks under 512 bytes; batches of 128 blocks | Together, the same: 9.5 MB to 1.3 |
| Traces that occur every 1,000 steps got links at step 2,000 or 3,000 | Link only traces that recur within 256 traces | These links were 0.75 MB on one of 4 nodes |
| A snapshot added one reader to every tile, which doubled its list | Lists under 8 entries grow by one | With the previous row, heap growth on one node: 2.8 MB to 1.2 |
| The tail of the wait log existed in up to four copies of 256 KiB | Only the writer's thread holds it, and packs refer to that buffer | Not measured alone |
| A ring's frame buffer doubled after each stall; chunks of 64 KiB | No read-ahead for rings; chunks of 32 KiB | Together, growth of node 0 of 8: 2.0 MB to 1.5. Agents: 1.035 to 1.02 |

The rewind needs no new synchronization. The origin changes only while the ring is empty, and the reader uses it only
between seeing unread bytes and publishing its count.

## Results

Peak memory of node 0 at the end over that before the first checkpoint, at or before step 2,000:

| Nodes | Steps | Before | After | Machine |
| --- | --- | --- | --- | --- |
| 1 | 7,200 | 1.50 | 1.023, with one worker or four | Busy, one run each |
| 4 | 7,200 | 1.29 | 1.025; other nodes and agents 1.03 at most | Busy, one run |
| 8 | 14,000 | | 1.044; other nodes 1.03-1.04, agents 1.02 | Busy, one run |
| 16 | 12,000 | 1.11, 1.14, 1.15 (by `getrusage`) | 1.026, 1.035, 1.036 | Quiet, alternating runs |
| 25 | 11,500 | | 1.030 | Busy, one run |

On 1 and 4 nodes, "before" is from runs of 3,500 and 4,000 steps that already had the rewind.

Time for each step does not grow. In the runs on 16 nodes, the late over the early time was 0.96, 1.03 and 1.21 before
and 0.79, 0.94 and 0.98 after, so one run on this host cannot resolve 5%. Under callgrind, with 4 tiles on one node, each
2,111 steps of a run of 200,000 took 790 to 850 million instructions at the start and 630 million at the end.

The rewind is not free. `transport_benchmark shared-memory spin` on the quiet machine, in microseconds for a round:

| Processes, neighbours, frame | Before | After |
| --- | --- | --- |
| 16, 6, 256 B | 3.78, 3.20, 3.23 | 3.38, 3.35, 3.03 |
| 2, 1, 256 B | 0.24, 0.59, 0.53 | 0.83, 0.30, 0.87 |
| 2, 1, 4,000 B | 0.76, 1.72, 1.46 | 2.02, 1.66, 1.80 |
| 2, 1, 1 MB | 202, 352, 348 | 400, 377, 325 |

Two processes vary widely between runs, but they seem to pay about 0.3 us, probably because the test for an empty ring
moves the reader's cache line. I tried testing at most every 10 us; on the busy machine that showed no clear gain, so I
left it out.

## Rejected

- **A checkpoint in the first seconds, or touching the rings at the start.** Either meets the ratio and saves nothing.
- **Compact block tables** (a deque and a set of pointers, 60 bytes a block). I built them, and 4 nodes still grew by
  1.11. Not remembering tiny blocks at all is less code.
- **Log blocks of 64 KiB** would save 0.2 MB on node 0, but every manifest would list four times as many packs, and that
  list is the one thing that does grow with the run.
- **The log's tail in a temporary file** would save 0.25 MB. For minutes, one disk would hold the only copy of data that
  the next checkpoint needs.

## What still grows

About 0.4 MB for the checkpoint writer's buffers, 0.25 MB for the log's tail on node 0, and 0.3 MB at step 2,111, when
the benchmark's timer first gathers its marks. Buffers also follow the longest stall so far. The manifest gains one pack
for each 256 KiB of log, which is 11,000 steps. etcd goes from about 30 to 50 MB in the first two minutes; I did not
tune its garbage collector.

## The full runs

200,000 steps with default settings. All gave the sequential checksum. The machines had other load, and so did the hosts.

| Nodes | Machine | Node 0 at step 2,000 and at the end, MB | Ratio | Milliseconds for a step, early and late |
| --- | --- | --- | --- | --- |
| 6 | 8 cores | 37.0, 38.3 | 1.035 | 6.29, 7.29 |
| 8 | 8 cores | 31.9, 33.6 | 1.052 | 5.64, 4.74 |
| 8 | 8 of 32 cores | 32.3, 33.7 | 1.045 | 5.30, 4.40 |
| 8 | 8 of 32 cores | 32.6, 33.7 | 1.037 | 8.90, 6.40 |
| 16 | 16 of 32 cores | 27.7, 28.8 | 1.040 | 4.43, 2.97 |

Samples of the third run show no growth between the 220th and the 560th second. In a run with a checkpoint every 15 s,
the heap in use stayed between 8.9 and 9.1 MB from the first checkpoint on, for 5 minutes.
