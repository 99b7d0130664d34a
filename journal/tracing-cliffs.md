# Cliffs of the tracer and the analysis

## Problem

Six streams were 4 to 70 times slower than similar ones. Times are medians of three alternating runs of 3b7f069 and
fbb0475 on an otherwise idle 32-core EPYC, with one worker unless stated. Most runs last less than 10 s.

| Stream | 3b7f069 | fbb0475 | Target |
| --- | --- | --- | --- |
| T6: period of 2 million launches with halos | 0% replayed, 1,140 MiB, 2,106 ns | 100%, 610 MiB, 362 ns | 99% in 600 MB: memory missed |
| T7: short loops of varying length | 42% | 99.98% | 97% |
| T8: slowest step; freshly analyzed step | 344 ms; 7.4 ms | 19.4 ms; 6.5 ms | 3 times: 3.0 |
| T9: scattered halo; contiguous one | 230 ns; 33 ns | 147 ns; 46 ns | 1.25 times a gather (30 ns) plus an empty task: missed |
| T10: subset that is used once | 4.3 us | 1.5 us | 1 us: missed |
| T11: `interleaved_lists 1024`, 4 workers; sequential | 6.6 s; 0.08 s | 0.22 s; 0.09 s | 3 times: 2.4 |
| T11: `time_series 80000`, 4 nodes; `time_series 1` | 4.7 s; 0.13 s | 0.68 s; 0.15 s | 3 times: see below |

Figures below are single runs on a busy machine.

## Long periods

CLOCK and round-robin eviction remove each entry of a cycle just before it recurs. Now a candidate evicts only entries that
were not used since its own previous occurrence, as in LIRS. Admitting one in 16 would also keep a share, but a new loop
would then need 16 periods instead of 2.

| Change | Peak MiB |
| --- | --- |
| Regions shared between fields; 4-byte offsets; one word for an access's entry and exit uses instead of 48 bytes a slice | 654 |
| Unions in `OperationPlan`; links limited to 24 MiB | 635 |
| `OperationPlan` of 56 bytes; links limited to 12 MiB | 610 |

By their sizes, the rest is recordings (305), plans (95), launch words (95), the fields (50) and tiles (30). The next step
would be to share gather offsets between fields, which needs equal distances between their tiles.

## Short loops

My first rule cut at the first new token after a chunk of mostly repeats. The reported stream went to 99.7%, and I thought
that settled it. A simulation of the chunker alone on 198 loop shapes said otherwise:

| Loops | First rule | A chunk is periodic or free of repeats |
| --- | --- | --- |
| Two of 1 launch, 1 to 3 iterations | 13% | 100% |
| Nested, 4 launches, 1 to 10 iterations each | 17% | 100% |
| Ten of 8 launches, 0 to 3 iterations | 74% | 99% |
| Worst of all | 6% | 98% |

The price is fragments of 2 to 5 launches where equal launches are that close together. A random order of a few launches
is not a loop, and is still not replayed well.

A fragment that cycled through 32 states of its copies was never replayed with 8 recordings. It now keeps 64.

## Histories

Lists were scanned in full, with a set intersection for each entry. I considered an interval map (a cost for each run in
every access), Bloom signatures (25% false overlaps with 12 elements) and inferred disjoint partitions (no help for
halos of blocks). Lists of more than 8 entries now register their regions in a B-tree of runs, levelled by length, and
each region caches its overlaps. Valid copies use the same index.

Linking was quadratic, because a partial write never removed readers. An access now stops at the last write that covers
it, the builder forgets what is older than the window, and a trace is linked at 1.25 times the rate of the stream.

## Scattered halos

Short blocks of one size become one segment with an offset for each. Prefetching the next tasks' plans then took a task
from 163 to 146 ns, in runs where an empty task took 69 ns and a hand-written gather 40: a ratio of 1.34, and 1.9 in the
table, which is before that change. The rest is cache misses on 2 MB of data and plans, and the staging of views.
That figure includes a prefetch of the next plan's segments. ThreadSanitizer showed that it raced with the issuing
thread, so it was removed, and the gain of the remaining prefetch has not been measured.

## Subsets that are used once

| Change | us | Instructions |
| --- | --- | --- |
| 3b7f069 | 3.5 | 10,600 |
| A single run needs no allocation; plans listed by subset | 3.0 | |
| Retain destroyed subsets only while some recur | 2.0 | 7,850 |
| Pools for entries, layouts and plans | 1.5 | 6,900 |
| Free in batches of 256 instead of 1,024 | 0.85 to 1.7 | |

The profile is flat: interning is 8%, and an analyzed launch alone takes 0.7 us on this machine.

In `time_series` the new loop rule made fragments of three launches that could never recur, and stored them. A fragment
with a retired key is now neither split nor stored: 0.72 s more than `time_series 1` became 0.40 s. Three later
pairs had ratios of 3.6, 2.0 and 1.8, but load inflated their denominators, so the target is not shown.

## New copies and index launches

A recording keeps the bounds of what it writes in each field, and each field logs its newly watched tiles. Only a
recording that may write such a tile is scanned again, and its tasks then count as analyzed: 317 instead of 249 in 1,100
steps of `dunmere` on 4 nodes.

Analyzing an index launch again, on a node with 5 tiles, took 33, 277 and 2,790 us for 512, 4,096 and 32,768 points. With
an index from tiles to points it takes 9 to 10 us. The first analysis builds that index: 5.9 ms instead of 1.8 at 4,096
points, once for each list.

## The sweep

`benchmarks/sweep_shapes.py`, one node, ns for a task at the lowest and the worst value of a dimension:

| Dimension | Before | After |
| --- | --- | --- |
| Blocks of a tile, interleaved | 1,153; 58,832, and a timeout | 252; 644 |
| Blocks of a tile, index launch | 492; 7,312 | 192; 500 |
| Blocks of a tile that every task also reads whole | 186; 8,360 | 184; 739 |
| Idle fields, with transient subsets | 4,100; 31,427 | 1,483; 2,608 |

No cost of the 22 dimensions rises more than 3.2 times, with or without tracing; the third row counts for each
dependence. Runs on 3 nodes were too noisy to judge.
Known and left: a task that reads what n others wrote has n edges, and one unstored fragment unlinks the rest of its trace.
