# The data path of checkpoints and output files

## Problem

Checkpoints cost 13 to 18% on one-core VMs. A node of the main job has 7 to 9 MB of fields, of which 3.3 to 4.0 MB change. A
changed byte was written four times, read back twice and uploaded in paced chunks of 240 KiB, to the node's own agent too.
Unless stated, nothing below was measured on separate machines.

## Roofline

CPU time for 4 MiB on an AMD EPYC VM with ext4, medians of 15:

| Operation | ms |
| --- | --- |
| XXH3-128 as it was called; with the library's dispatcher | 0.33; 0.07 |
| `pread` from the page cache | 0.17 |
| A new file: write, fsync and unlink; without the fsync | 2.6; 2.1 |
| The same with `O_DIRECT`; overwriting an existing file | 1.3; 1.2 |
| A tiny file with its two fsyncs | 0.66 |
| A copy into new memory | 3.6 |

The guess was that six hashes mattered. They were slow only because they used SSE2. Page-cache pages and sockets dominate. On
the VMs the network should dominate both: a node sends and receives 16 MB, and a core there receives 186 MB/s.

## Changes

A program with 4 MB of changing and 3 MB of constant tiles on each of 8 local nodes waits for one checkpoint after another. The
figures are for one node and checkpoint, agents and etcd included, from the difference between runs of 44 and 4 checkpoints.
Each row adds to the one above. Three alternating runs at load average 40: system time varies by more than the first two
changes gain.

| Change | User ms | System ms | System calls | Wake-ups | MiB written |
| --- | --- | --- | --- | --- | --- |
| Before | 10.0 | 36.6 | 1,000 | 176 | 17.3 |
| Hashing through the dispatcher | 8.2 | 28.8 | 1,060 | 177 | 17.3 |
| Garbage collection from name hashes, and decoding in place | 8.8 | 27.8 | 930 | 174 | 17.4 |
| The spool is the node's own copy; unpaced chunks of 1 MiB; one verification request for each holder | 5.3 | 17.4 | 430 | 92 | 11.6 |

Sends fell from 128 to 34. The 8.8 fsyncs remain: two for each of three packs, and the commit record's.

The second change is for large runs. For a synthetic manifest of 800 nodes:

| | Before | After |
| --- | --- | --- |
| Bytes that every node fetches, and that inner nodes send 8 times | 158,000 | 12,000 |
| Every node's decoding for garbage collection | 10 ms, at most every 10 s | 0.02 ms |
| Node 0's decoding of the reports; its list of hashes | 8.0 ms; none | 0.7 ms; 0.8 ms |

Later, holders began to evict each chunk's pages once it is on disk. On 32 machines with twice the main job's state each, three alternating pairs
lost 329, 371 and 330 ms to a checkpoint, against 443, 390 and 382.

## Reusing blocks

All three copies of a pack used to be verified when a checkpoint began, and a snapshot that came before the answer spooled
its block anyway. The snapshots of constant fields have no predecessors, so they often did. Once the spool is the pack, such a
block would be replicated too.

| Option | Assessment |
| --- | --- |
| Snapshots wait for the answer | A round trip on every node's critical path, and a paused holder stalls the program |
| Trust the copies, and repair afterwards | A run with one copy that loses it would wait forever, although the field is in memory |
| The program opens its own copy before the snapshots; the others are verified and rebuilt afterwards | Chosen. It costs three system calls for each pack |

A restore now reads the node's own copy directly too, instead of through its agent.

## Write versions

Hashing the constant tiles took 0.2 ms in the profile above, and each had a snapshot operation. Now only a tile that may have been
written gets one. The gain was not timed by itself.

| Option | Assessment |
| --- | --- |
| Each task sets a version in its tiles | A store for each access of each replayed task |
| Derive the writes from a recording's links | They omit a write that is further than the window from both ends of its fragment |
| A recording lists its written tiles, and marks them at its first release after a checkpoint | Chosen: one comparison for each fragment |

The list follows privileges, so a false predicate counts as a write. A migration or a restore creates `Tile` objects that count
as unsaved. The storage refuses to reuse a tile whose pack it has lost or is compacting, and the tile then gets a snapshot after all.

A checkpoint keeps a trace's links, and no longer cancels their construction. The rest of the current occurrence is still released
fragment by fragment: snapshots shift the distances of all links across them, and later writers must find them in the histories.

## Not built

| Option | Why |
| --- | --- |
| One checksum for a pack and its blocks | It needs a new format, and saves 0.1 ms. The pack's checksum is computed while the block is in the cache, and is the one that holders verify |
| `O_DIRECT` or recycled files for the copies | [The first was built later](delivery-rate.md#o_direct). About 4 ms of 23. The first needs aligned offsets and a fallback, the second a pool beside garbage collection |
| Chunks without replies | It saves 6 small messages, but puts whole packs into the queues ahead of the halos |

## Compression

| Data | LZ4 | Shuffle of 8 bytes and LZ4 (Blosc) | Zstandard 1 |
| --- | --- | --- | --- |
| `coastal`'s changed tiles | 0.65-0.85 | 0.54-0.73 | 0.54-0.71 |
| Its constant tiles | 0.36 | 0.31 | 0.17 |
| A snapshot | 0.54 | 0.32 | 0.37 |
| ms for each MB: compress, decompress | 0.6, 0.25 | 0.6-0.8, 0.4 | 1.7-2.9, not measured |

Transfers between hosts use Blosc; files stay uncompressed, so the format is unchanged. That adds about 7 ms to a checkpoint and
saves 6 of its 16 MB, so it pays where a MB costs more than 1.1 ms at each end. On a fast network it loses those 7 ms, and
output files lose about 1.5 ms for each MB. Compressed packs would gain there too, but need format 3.

Compression made agents grow: from 22 to 85 MB in 26 minutes on 64 machines. The output records were the first suspect, but
heaptrack showed a peak of 1.5 MB of new allocations while an agent grew by about 60 MB. Blosc calls `posix_memalign` for each
block, and glibc 2.36 rarely reuses the freed buffers. The largest anonymous resident memory of 4 agents, with
`coastal --tiles 328`, a Zarr snapshot every 20 steps and `--output-location local`:

| Option | After 280 snapshots | After 1,490 | Assessment |
| --- | --- | --- | --- |
| None | About 40 MB | 117 MB | 0.3.0, which does not compress, stays at 3 MB |
| No fastbins | 42 MB | | No effect |
| No fastbins and no tcache | 5 MB | | Only `GLIBC_TUNABLES` disables the tcache |
| A fixed mmap threshold of 128 KiB | 4 MB | | Every received block would take page faults |
| `malloc_trim` every 2 s | 5 to 12 MB | 10 MB | Chosen. It used 40 ms of CPU time in 50 s |

## Delivery

Node 0 now reads the chunks of a part in requests of 1 MiB instead of one request for each, asks only a pack's holders, and syncs a
store once, instead of each part with all its directories. For 20 snapshots with 504 MB on 8 nodes, its background threads took
1.6 s of CPU instead of 3.1 s (one profile each). Then all traffic of the 8 nodes, copies included, was limited to 186 MB/s in total:

| | Seconds, three alternating runs |
| --- | --- |
| Before | 10.7, 10.2, 10.5 |
| Fewer requests and fsyncs | 9.9, 10.6, 10.9 |
| And compression | 4.1, 5.9, 7.2 |

This does not reproduce the 30 MB/s of 800 machines, whose cause remains unknown. Node 0 still makes one TLS handshake for each
part there.

## Overwritten files

A file of 1 MiB that is overwritten 500 times had 1,500 MB of copies at the peak, and left 1,000 to 1,500 MB with `local`.

| Option | Assessment |
| --- | --- |
| A checkpoint whenever enough copies are superseded | Not built: `--checkpoint-interval 0` would take checkpoints |
| The writer removes its previous version | Not built. Only node 0 resolves paths, and it may still be fetching that version |
| Node 0 counts the references to each pack, and removes those that no checkpoint can need | Chosen: 105 to 118 MB at the peak, and at most 22 MB at the end |

The first version spared everything before the last checkpoint to begin. The final one begins while 256 MiB are still queued, so
800 MB remained. Now only a version whose successor lies beyond the checkpoint is kept.
