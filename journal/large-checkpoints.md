# Large checkpoints: a spool in the page cache, and paced replication

## Problem

A snapshot copied each tile into a string that waited for replication. With 128 MB of fields a node peaked at 250-283 MB
against 151 without checkpoints (S8 allows 64 MB beyond the fields), and its checkpoint step took 1.7 to 2.2 times the
median on a quiet machine and 3.9 times on a loaded one (S7 allows 2).

## Roofline

A stand-alone program, 128 MiB, one core of an AMD EPYC VM with ext4, load average about 15:

| Operation | ms |
| --- | --- |
| Copy into new memory (page faults) | 86-96 |
| Copy into memory that is already mapped | 11-16 |
| XXH3-128, from memory | 12 |
| `pwrite` to a new file, in pieces of 1 MiB / 388 KiB / 8 KiB | 39-51 / 57-62 / 109-120 |
| `pread` of that file | 7-12 |
| `pwrite` with `O_DIRECT`, 1 MiB pieces | 122-164, of which 28-31 CPU |
| Replicating and storing three copies | About 500 CPU, spread over three nodes |

The guess was that a file would be slower than memory. It takes half the time, because the copy paid for a fault on every
page. Small tiles must be collected before a write. `O_DIRECT` would make the worker wait for the disk.

## Options for the memory

| Option | Outcome |
| --- | --- |
| A bounded buffer, with the snapshot blocking when it is full | Not built. With 48 MB, the step waits until the other 80 MB are on three disks: several steps, and forever on a full disk |
| Copy on write with `fork` | Not built. `dunmere` rewrites every field within two steps, so memory doubles anyway |
| The snapshot writes the node's own pack file | Not built. It saves one of four writes, but that disk may be full, shared or slow, and only the agent may write there |
| An unlinked, unsynced spool file | Chosen: 250-283 MB became 156-157 |
| Packs that are ranges of the spool, and uploads in chunks of 240 KiB instead of 1 MiB | Chosen: 153-154 MB, and about 0.1 s less system time for three nodes |

Each concurrent worker has its own files, since ext4 serializes buffered writes to one. Files of 8 MiB are closed as they
are replicated, so the spool does not take the space that the packs need. They are unlinked at once, so a crash leaves
nothing and the removal of the node's directory does no harm. A failed write keeps that batch in memory. Blocks are
hashed before the write and verified after the read, so a bad disk cannot put wrong data under a valid checksum.

## Options for the step time

`dunmere --tiles 48 --cells 50000` on 3 one-core nodes, one checkpoint in 90 steps, on a quiet 32-core VM. The median step
is 123-137 ms. Each row has three runs, alternated with the others.

| Variant | Checkpoint step, ms | With 4 workers a node (median 34-38) |
| --- | --- | --- |
| Copy to strings | 306, 268, 213 | 50, 39, 39 |
| Spool, 1 MiB chunks | 254, 218, 229 | 43, 42, 40 |
| Spool, 240 KiB chunks | 186, 184, 216 | 37, 37, 46 |
| Spool, 1 MiB chunks, uploading thread at nice 10 | 154, 155, 170 | 39, 44, 39 |
| Spool, 1 MiB chunks, uploading and serving threads at nice 7 | 182, 180, 188 | 39, 41, 44 |
| Spool, 1 MiB chunks, 20 ms pause after each | 222, 157, 176 | 38, 37, 34 |
| Spool, 240 KiB chunks, 5 ms pause after each (chosen) | 147, 158, 163 | 37, 37, 35 |
| The same, with snapshots ranked like tasks instead of first | 709, 838, 898 | 273, 290, 222 |

- **Most of the slow step was replication, not the copy.** The spool alone gained little time.
- **Priority or pauses.** Nice 10 needs no rate and no signal from the runtime, so it was built first. On a machine with
  five runnable threads for each core, a program that waited for its checkpoint then had a step of 10.2 s (one run; 1.6 s
  with pauses). A low priority yields to other programs too, and cannot be raised again. So uploads are limited to
  40 MiB/s for each worker, and the limit is lifted when the node has been idle for 50 ms, or is stopping or ending. A slow
  network gets no extra delay, because the limit applies to a chunk's whole round trip.
- **Lazy snapshots** were expected to spread the cost. The loop took the same time, but a step counts as finished when all
  earlier operations have, and the snapshot of a tile that nothing overwrites soon ran several steps late. That also
  holds the window and delays the commit. Spreading needs snapshots outside the window.

## Result

`dunmere --task-us 0:0` with 128 MB on each of 3 nodes and one checkpoint, on a quiet VM: c7a8e9b against 433f033, three
alternating runs, all with the same checksum. `benchmarks/measure.py slow-steps --only large-checkpoints` has these cases.

| Tiles of a field on a node; workers | Checkpoint step over the median, before | After | Peak MB, before | After |
| --- | --- | --- | --- | --- |
| 1; 1 | 1.59, 1.91, 1.46 | 1.17, 1.19, 1.68 | 266-272 | 147 |
| 16; 1 | 1.72, 1.73, 2.07 | 1.13, 1.11, 1.08 | 258-271 | 152 |
| 200; 1 | 2.55, 2.63, 1.45 | 1.91, 1.58, 1.05 | 316-332 | 185 |
| 16; 4 | 1.36, 1.21, 1.05 | 1.23, 1.23, 0.95 | 282-283 | 151 |

- An agent peaks at 17.8-18.4 MB, against 20.2-22.5 before and 16.9-17.1 without checkpoints.
- With 16 tiles, the loop took 1.69, 0.30 and 0.22 s longer than without the checkpoint (before: 0.56, 0.97, 0.29). The
  median is 0.5% of 60 s. The first figure is 2.8%; the median step of that pair differed by 37%, so the noise is as large.
- Steps overlap, so a snapshot's cost can fall into a later step than the two that count as the checkpoint's. The slowest
  step of any kind was 1.7-2.5 times the median with 16 tiles, but it is 2.0-3.3 times without any checkpoint.
- With 800 tiles of 1,000 cells on a node, the process had 345 MB without a checkpoint and 352 MB with one (one run each,
  at an earlier commit). That misses S8, but the memory is the runtime's state for each tile, not the checkpoint's.

## Unchanged tiles

They were never rewritten in the store (`SaveTest.UnchangedTilesAreNotRewritten`), but they were copied. Now a snapshot
only hashes a block that the previous checkpoint holds: 12 ms for 128 MiB instead of 50-70. That is safe only once the
block's copies are verified, since the field may have changed by the time that a lost copy is noticed. Verification starts
when the checkpoint is issued, usually steps before its snapshots run. A snapshot that comes earlier does not wait: it
spools the block, and the background thread drops it. A program that waits for each checkpoint of a nearly constant tile of
128 MB is the worst case: it spooled 18-21 MB each time on a loaded machine.

Tracking writes in the analysis would save the 12 ms too. It was not built: an error there is a silently wrong
checkpoint, and it matters only if a step is shorter than one pass over the node's constant data.

## Restoring

A tile of several blocks was assembled in a string, which doubled the memory of a node with one large tile. Blocks now go
straight into the field. An agent verifies a pack in chunks instead of reading all 8 MiB.

## The first checkpoint

It holds all constant fields, and the run has no protection before it, so it is no longer paced. With 384 MB on 3 busy one-core
nodes at load average 35, it was acknowledged after 2.7 and 3.4 s, against 5.0 s in 0.2.0, and 0.7 to 0.9 s for `dd` with fsync of
the three copies. The figure includes the start of etcd. Holders have since begun their writeback after each MiB, which was not
measured by itself. After a restart, restored blocks count as unchanged, so constant fields are not written again.
