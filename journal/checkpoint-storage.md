# Checkpoint storage: packs, trees and deletion by manifest

## Problem

A checkpoint needs three fsynced copies of up to 128 MB a node, at 1,000 one-core nodes where a message costs 0.2 ms of
CPU, for at most 2% of a 60 s interval. Every node must be able to read the wait log and find its tiles on any node count.

All timings below come from a 32-core VM that other jobs were using (load average 14 to 35), so CPU times are more
reliable than latencies. Options without numbers were rejected by estimate and not built.

## Layout

| Option | Outcome |
| --- | --- |
| One file for each tile version | Simple deletion, but two fsyncs for each tile and copy. Not built |
| One file for each node and checkpoint | Rewrites unchanged tiles. Not built |
| Packs of content-addressed blocks | Chosen. A small checkpoint costs each node 3 files and 6 fsyncs, plus the manifest |

Packs need compaction: one is dropped when under half of it is referenced. Putting its surviving blocks into the pack
of changed tiles makes them a minority again, so they move in every second checkpoint. With a constant field of 32 kB and
a changing one of 80 kB, those checkpoints wrote 341 kB over three copies, against under 264 kB when survivors get a
pack of their own.

Blocks are not reused across a restart. Ownership of tiles changes with the node count, so packs would be shared between
writers, and one full checkpoint after a failure is cheap beside the failure.

## Cost

A stand-alone program with servers and clients in one process, on loopback and ext4; CPU time per node for one checkpoint, including receiving and
deleting copies and excluding the runtime's snapshot:

| Nodes and data per node | CPU per node | Share of 60 s on one core | Until the commit |
| --- | --- | --- | --- |
| 16 nodes, 20 tiles of 8 KiB | 9-14 ms | 0.02% | 63-92 ms |
| 3 nodes, 128 MiB in 512 tiles | 0.76-1.9 s, median about 1.0 s | 1.3-3.2% | 1.1-3.0 s |
| 3 nodes, 125 MiB in 16,000 tiles | 0.77-1.3 s | 1.3-2.2% | 0.9-2.0 s |
| 3 nodes, 128 MiB in 512 tiles, unchanged | 33 ms | 0.06% | 54 ms |

The guess was that five hashing passes and the copies into frames would dominate. They are under a fifth. In the profile
of the 128 MiB case 81% is in the kernel: `pwrite` 37% (mostly allocating page-cache pages), `sendmsg` 18%, `recv` 9%,
`fsync` 6%. `posix_fadvise(DONTNEED)` after each fsync, alternated three times with the plain version, lowered the mean
system time from 865 to 726 ms. That is within the spread (654-1,193 against 574-823 ms), and it makes every restore read
from a cold disk, so it was not kept. `O_DIRECT` is the next thing to try if the largest checkpoints matter.

The snapshot is a plain copy. With `dunmere --tiles 48 --cells 50000` on 3 nodes (about 130 MB each, load average above
100), checkpoints raised peak memory from 151 to 274 MB and the slowest step from 150 to 365 ms, against a median of
93 ms. Blocking in `save_tile` would bound the memory but stall the step for the whole replication; copy-on-write in the
runtime would improve both. Neither was built. `large-checkpoints.md` has what replaced the copy.

## No hot node

All nodes read the manifest, the metadata and the log. On 300 simulated nodes with a 40 kB log, reading them from their
holders made the busiest disk deliver 18.6 MB. Relaying them down a tree of servers, each with a 16 MiB cache, brought
that to 119 kB. The cache is in the server and not in the program, because programs fast-forward at different speeds. On
1,000 simulated nodes the manifest has 120 kB, the commit record 272 bytes, and the busiest disk delivers 299 kB during a
restore. The manifest has only tile ranges for each node; a reader opens the few tile indices that can concern it.

## Deletion and repair

Deleting by messages from the writer needs a second mechanism for what failed epochs left behind. Instead every server
reads the acknowledged manifest and deletes what it does not list. That alone would let a late acknowledgement delete the
next checkpoint, so each file name carries (epoch, position), and only names up to the record's are candidates.

The first plan for rebuilding copies was an immediate checkpoint after each resume. It would defeat the detection of a
task that always crashes, since every restart would show checkpoint progress. So the nodes share out the verification of
all packs, and node 0 commits the same position again under the new epoch. That commit also frees the space of failed
epochs.

## Wrong guesses

- Copies were first counted among the nodes that run the program. One worker with two spares then had a single copy, and
  the spares could not have taken over. Spares now count.
- A directory that exists was assumed to be durable. The cluster simulator showed that its creator can be killed before
  the fsync.
- One thread relays blocks and collects garbage. A request to a node that had just failed held it for a 10 s timeout while
  the restore waited. A new epoch now interrupts it.

## Log

`dunmere --tiles 4 --cells 64 --solver implicit` for 200,000 steps (1.5 million waits, a checkpoint every second) left a
40 MB store. Peak memory went from 17.6 MB at step 2,000, before the first checkpoint, to 18.4 MB at the end. Blocks of
256 KiB leave memory as they fill; only the unfilled tail is rewritten by each checkpoint.

## Do the tests detect faults?

Each of these removals makes at least one test in `tests/checkpoint` fail: the fsync of a pack, of its directory, and of
an output file; the (epoch, position) bound on deletion; the verification of reused packs; the publisher's epoch check;
its removal of old temporary files; the separate pack for survivors; the relay tree.
