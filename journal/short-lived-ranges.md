# Short-lived ranges and growing prefixes

Two programs were far slower than with ranges of one element: 100,000 updates of a new overlapping range each, and a series
of which each task reads all earlier samples. `OverlapIndex::search_runs` led both profiles.

- The index kept a region until its subset was freed, so a query visited every range that had ever overlapped it.
- Nested prefixes begin at the same element, so the index's levels excluded none of them.
- A prefix conflicts with every pending append, which is thousands of edges even with a perfect index.

| Option | Result |
| --- | --- |
| Scan inline bounds, as 0.2.0 did | Not built: linear in the window for disjoint ranges |
| For each history, an interval map of last writes and a treap of reads | Chosen. A finished use costs nothing, and a sliding write has one predecessor instead of 63 |
| The same for short-lived lists of up to 32 runs | 2.7 times the instructions for 1,000 interleaved lists. The limit is 2 runs |
| Rebuild the map whenever its list is compacted | 30% more instructions for recurring blocks. The map now survives |
| Depend on an old reader instead of the writes before it | Chosen. The edge is not a true dependence, so the reader must replace 128 writes and precede 32 more. With 32 and 32, random programs got such edges too |
| Remove a read of the whole tile once a later one follows it | Removed the old readers that the previous row needs. Writes skip them instead |

Millions of instructions on one node with one worker, with only this change:

| Program | Before | After |
| --- | --- | --- |
| Growing prefix, 20,000 samples | 15,227 | 820 |
| Random ranges; sliding ranges | 6,213; 8,021 | 806; 1,036 |
| The same with one element each | 522; 833 | 545; 674 |
| `stencil`, replayed; analyzed | 2,303; 1,382 | 2,337; 1,394 |
| `shape --cells 1024 --transients 1000` | 2,414 | 2,427 |
| `shape --blocks 64`, replayed; analyzed | 1,092; 681 | 1,200; 722 |
| 1,000 interleaved lists | 546 | 576 |

Recurring disjoint ranges pay 5 to 10%, since a B-tree search replaces a cached list of overlaps. Sending them back to the
overlap index would restore the cliff for any tile that has both kinds.

Four alternating runs on an idle machine with 32 cores, as median and range. 9365ace also has other changes.

| Program | e075c02 | 9365ace |
| --- | --- | --- |
| Growing prefix, 80,000 samples, 4 nodes | 24.6 s (21.6-26.0) | 0.52 s (0.50-0.76) |
| The same, reading only the previous sample | 0.28 s (0.23-0.38) | 0.27 s (0.22-0.36) |
| Random ranges, 4 workers | 2.03 s (1.68-2.56) | 0.23 s (0.19-0.38) |
| Sliding ranges | 1.65 s (1.07-2.12) | 0.23 s (0.16-0.32) |
| `stencil --tiles 800`, replayed, steps/s | 501 (394-569) | 514 (453-561) |
| The same, analyzed | 63.9 (47.2-65.1) | 63.7 (62.1-64.8) |
| `shape --cells 1024 --transients 1000` | 638 (573-651) | 602 (559-646) |
| `shape --blocks 64`, replayed | 3,899 (2,405-3,972) | 3,512 (3,166-3,713) |
| The same, analyzed | 736 (477-812) | 651 (477-755) |

## Index lists, and the cost for recurring ranges

Short-lived lists of more than 2 runs still had the cliff. CPU seconds for 20,000 launches, in single runs on a loaded machine:

| Lists | 0.2.0 | Before | Limit of 1 | Limit of 8 |
| --- | --- | --- | --- | --- |
| Random, 8 runs | 0.24 | 1.47 | 0.16 | 0.21 |
| Random, 64 runs | 1.13 | 2.56 | 0.60 | 0.81 |
| Sliding, 16 runs | 0.17 | 1.29 | 0.23 | 0.36 |
| Sliding, 64 runs | 0.43 | 7.70 | 0.50 | 0.95 |

The run count was the wrong criterion: interleaved lists are cheap in the overlap index because they are disjoint. A list now
stays out of it, until it recurs, if it would overlap more regions than a limit. A limit of 1 cost `shape --blocks 64 --interleaved` 73%
more instructions than e075c02, since its halos overlap four regions. With 8, which was chosen, that is 5%.

The B-tree was not what recurring ranges paid for. A halo found the same writer once for each run, and compared its elements
each time; and a write searched for its oldest last write although it had found none. Millions of instructions, which vary by
about 1% between runs:

| Program | e075c02 | Before | After |
| --- | --- | --- | --- |
| `shape --blocks 64 --steps 200` | 884 | 1,003 | 911 |
| The same with `--no-replay --steps 40` | 497 | 533 | 521 |
| `shape --cells 1024 --transients 1000 --steps 50` | 659 | 669 | 670 |
| 1,000 interleaved lists | 546 | 576 | 581 |

The third row never reaches this code. Its difference is spread over `validate_launch`, `add_task` and `add_uses`.
