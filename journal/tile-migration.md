# Moving tiles during a run

## Problem

The home of a tile was arithmetic, a field had one allocation, and owners were compiled into the stored fragments. P6 allows
the step in which tiles move 3 median steps, and the balancer may move tiles every second.

## Options

| Option | Verdict |
| --- | --- |
| Drain, send the tiles, and build a new engine | Not built. Every node would stall, and open collectives and futures would have to change engines |
| Check each recording against the moves | Not built. The check reads every launch, which is most of what analysis costs on many nodes |
| Transfers in dataflow order; a node whose share changes discards all its recordings | Chosen |

Both ends of a copy must agree on its validity with no message. Both have the plan of the copy's subset, so the rule is that
a plan that touches a moved tile is dropped with all its copies. A moved tile gets a new `Tile`, and operations in flight
keep the old one.

Owners in the dictionary are rewritten when a fragment is next used. Rewriting at once would cost as much as the dictionary
is large, not as the step is long.

| Storage | Verdict |
| --- | --- |
| Reserve the whole field's address space on each node | Rejected: 100 GB at 800 nodes of 128 MB fails under `ulimit -v` |
| One allocation for each tile | Rejected: tiny tiles grow, and every view across two tiles becomes a copy |
| One allocation for tiles that arrive together; `madvise` when one leaves | Chosen. A view across tiles that arrived separately is copied |

Checkpoints needed no change: blocks are reused by their checksum, so a tile that returns is saved or found like any other.

## What was missed at first

- The agreed position is the foremost node's. A node with no tiles waits for no one and runs to the end of the program, after
  which nothing can move. `SkewLimiter` bounds the lead. Its interval doubles when it blocks every node, because shortening
  the rounds under a long latency would otherwise slow the run further and further.
- A copy of a constant field stayed valid after its task had left. A node that had each of 256 tiles in turn kept 65 MB.
  All copies of a node now expire at every 32nd migration in which it loses a tile. Expiring at each one would send a large
  shared table again every time.

## Measurements

8 one-worker nodes on 8 reserved cores of a machine that was otherwise loaded; single runs. A temporary patch exchanged
boundary tiles at fixed intervals. The figure is the slowest of the 6 steps around a migration, over the median step.

| Workload | Median step | Migrations | Each moves | Median | Worst |
| --- | --- | --- | --- | --- | --- |
| `coastal --refine 3 --tiles 64`, 3,000 steps | 4.0 ms | 23 | 8 tiles, 13.5 MB | 2.7 | 8.9 |
| The same in an earlier run | 3.5 ms | 9 | 8 tiles, 13 MB | 3.2 | 15.7 |
| The same, moving a tile count that no field has | 3.8 ms | 21 | Nothing | 2.0 | 122 |
| `dunmere --tiles 800 --task-us 2:6`, 500 steps | 31 ms | 14 | 8 tiles, 1.3 MB | 2.0 | 2.4 |
| `stencil --tiles 800 --task-us 0:0`, 5 s | 0.7 ms | 17 | 4 tiles | 1.9 | 4.5 |

The control shows that `coastal` has slow steps of its own, so the worst figures do not isolate the migration. In a profile
with 29 migrations in 1,500 steps, no function of the analysis reached 0.1%.
