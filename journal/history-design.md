# Design of `append_fields`

The last section says what was built, and where it departs from this design. The design is for targets D1 and D2, against the code of 0.6.0. The numbers come from experiments
with hand-written stores and with today's `save_fields`. They ran on two cores of a machine with a load of about 100, on ext4, so
times are rough. Nothing was measured on a parallel file system. "Both readers" means Debian 12's xarray with zarr 2.13.6, and
conda-forge's xarray 2026.9.0 with zarr 3.1.6.

## Problem

A model's product is one dataset with a time axis. Today it is either one store for each snapshot, or a file that `main` writes through one
node: 241 MB of that left 2.2 GB of checkpoints. `append_fields(path, fields, time)` shall add one record to one Zarr store.

The present output path cannot do that with a thin wrapper, for three reasons:

| Code | Why it does not fit |
| --- | --- |
| `OutputPublisher::rename_version` | It replaces a store as a whole. A record must be merged into a directory |
| `OutputCatalog` | It has an entry for each path. `write_segments` scans all entries at each checkpoint, and `resume_catalog` reads all and compares those that have copies with the disk |
| `loop.declarations`, `file-versions/` | The file layer also has an entry for each path, and keeps replaced versions |

A loop with loop state that saves one store of 512 bytes in each iteration, on 2 nodes, shows the growth:

| After | Node 0's packs, `shared` | `coordinator` | Entries in `file-versions/` |
| --- | --- | --- | --- |
| 10 stores | 16 kB | 17 kB | 36 |
| 1,000 stores | 55 kB | 257 kB | 1,026 |

So a history must be one path with one catalog entry, and neither its records nor its chunks may be outputs of their own.

## Layout

    history.zarr/.zgroup .zattrs .zmetadata
                 .reprise-history           the record log, see "Recovery"
                 time/0                     4,096 records in each chunk
                 elevation/.zarray .zattrs
                 elevation/17.0 ... 17.31   record 17

**Format 2.** Debian 12's zarr does not open format 3, and `load_fields` does not read it yet.

**One record in each chunk.** A chunk of several records would have to be rewritten at each append, or held back in checkpoints and hidden from readers.

**Chunks of about 4 MiB, chosen from the shape and the type alone,** so that the store equals the sequential run's. `describe_array` aims at 65,536 elements, which
is right for a rare snapshot and wrong for a history. The main job has 33.5 million faces and 6 variables of single precision, 805 MB in each record:

| Chunks | Files in a record | Writers | Bytes that a writer gathers | Assessment |
| --- | --- | --- | --- | --- |
| 256 KiB, as today | 3,072 | 512 | 1.5 MiB | 31 million files after 10,000 records |
| 4 MiB | 192 | 32 | 24 MiB from 25 nodes | **Chosen** |
| 4 MiB, one point for each variable and chunk | 192 | 192 | 4 MiB from 25 nodes | The next step if D1 is missed. A point runs at the home of its first access, so the points of one chunk need distinct placements |
| 16 MiB | 48 | 8 | 96 MiB from 100 nodes | 0.8 s at 1 Gbit/s, and most of the 256 MiB at which issuing blocks |
| One shard for each variable (format 3) | 6 | 512 | 1.5 MiB | See below |

A run of 131,072 faces gets one chunk for each variable, so 28 records are 168 chunks. Writing and syncing 64 MiB, three times each:

| Files | Write and fsync | Renames |
| --- | --- | --- |
| 2,048 | 0.67, 2.4 and 6.7 s | 44 to 78 ms |
| 128 | 0.45 to 0.64 s | 1.6 to 1.9 ms |
| 8 | 0.10 s | 0.2 to 0.5 ms |

A shard needs no gather: with the index at the start and a slot of the worst-case size for each inner chunk, writers need no
agreement on offsets. zarr 3.1.6 read such a file correctly, with holes and written out of order. But hundreds of machines would write one file, whose index entries of 16 bytes share a
page. NFS does not keep that coherent, separate disks cannot do it at all, and a copy that fills the holes loses the compression.

**The time coordinate has chunks of 4,096 records,** uncompressed, and node 0 replaces the last one at each append. xarray reads the whole coordinate when
it opens a store. A store that xarray creates from one record gets chunks of 1, which must not be imitated:

| Time chunk | Open at 10 records | At 10,000, zarr 2.13.6 | At 10,000, zarr 3.1.6 |
| --- | --- | --- | --- |
| 1 | 6 to 11 ms | 271 to 288 ms | 1,496 to 1,716 ms |
| 4,096 | 4 to 12 ms | 4 to 7 ms | 5 to 6 ms |

**Blosc with LZ4 and byte shuffle,** on one thread, so that the bytes are reproducible. The library is linked already. On the six variables of a `coastal` snapshot
of 131,072 faces after 300 steps, whose tracers are still smooth:

| Codec | Ratio | MB/s of one core |
| --- | --- | --- |
| Blosc, LZ4, shuffle | 2.71 | 1,019 to 1,402 |
| Blosc, Zstandard 1, shuffle | 2.86 | 349 to 432 |
| Zstandard 1 | 2.45 | 619 to 695 |
| zlib 1 | 2.44 | 48 to 61 |

The task converts to single precision and compresses. `DirectoryPart::owner` can hold those bytes. Arrays without a time axis, such as a mesh, are written with the first record only.

## Readers see only complete records

Both readers behaved alike in these experiments:

| State of the store | Result |
| --- | --- |
| Chunks and times beyond the `shape` | Ignored |
| A `shape` of 0 records; an additional hidden file in the root | Opens |
| A chunk within the `shape` is missing | The fill value, **without an error** |
| One `.zarray` is a record ahead of the others and of `.zmetadata` | `open_zarr` and `open_dataset` use `.zmetadata`, and show the old count. With `consolidated=False`: "conflicting sizes for dimension 'time'" |
| 300 opens beside a writer that follows the order below | All complete. With `consolidated=False`, 33 and 35 raised that error, and none was wrong |
| A chunk is replaced after the open | The lazy array returns the new content |

A control that wrote the metadata before the chunks also passed 300 opens: its interval is too short for that race to find. A test must therefore stop the publisher between
two steps, and not rely on a concurrent reader.

Tasks stage and sync their chunks as for `save_fields`. For each history, node 0 then does this in stream order, through `OutputFence`:

1. Write and sync the record's entry in the record log.
2. Rename the chunks into the arrays, replace the last time chunk, and sync those directories.
3. Replace each `.zarray`, and last `.zmetadata`. That rename publishes the record.

The sync precedes step 3 because a power loss must not leave a `shape` without its chunks. Several waiting records share the steps. `.zmetadata` grew from 961 to 973 bytes between 10 and 10,000 records.
No order of renames helps a reader with `consolidated=False`, since it reads several files at different times; it gets an error, and can retry. `load_fields` reads `.zarray`, which never precedes its chunks.
It must learn to refuse a missing chunk of a history: `identify_writer` takes every compressed array for another program's.

## An append and a checkpoint in O(1)

**The launch has no record index.** Its tasks stage `elevation/0` to `elevation/31`, and node 0 adds the index when it renames them. A counter in the frontend was the first idea. But a jump of the loop
would have to restore it, and the stream must not depend on state that a jump loses (field-stores.md). Node 0 also checks that the time increases and that the arrays are those of the store, and otherwise stops the run before step 1.

It is one index launch, so no checkpoint falls inside a record. `add_reports` merges the parts of a launch already, but completes launches in any order, so a history needs a queue by position. `save_fields` also calls `flush_launches` and creates a subset for
each chunk, which the larger chunks make cheaper. Whether the append then disturbs replay is unmeasured, and D1 decides it.

The catalog gets one entry for each history: the path, the record count at the checkpoint's position, the last time, and a hash chained over the records' uncompressed bytes. The file layer sees one declared path.

| `--output-location` | A checkpoint waits for | Its entry also has |
| --- | --- | --- |
| `shared` | Step 3 and its sync | Nothing |
| `coordinator`, `local` | Three copies of each earlier record | The descriptors of those copies |

With separate disks, the copies stay until the run succeeds, so their descriptors are O(records). They need not be rewritten or read, though:

| Option | Assessment |
| --- | --- |
| Catalog segments, as today | Only changed segments are written, but the manifest lists all, and a resume reads all. About 200 bytes for each record on 2 nodes |
| Release the copies after delivery | O(1), but the loss of rank 0's disk would lose acknowledged records |
| Immutable segments, each with a reference to its predecessor | **Chosen.** The entry has the newest one, and a single `DeliveryMark` for the delivered prefix. Only a repair, a new rank 0 and `reprise collect` follow the chain |

The last option needs the retention of packs to work without a list of all of them in each checkpoint. That is the largest unknown here.

## Recovery, extension and branches

The record log has one entry of fixed size for each record, so any entry is one read: the run's id, the writer's epoch, the stream position and the chained hash. After a restart, the checkpoint has `n` records, and the store has `m`. Node 0 excludes older epochs, and reads
the entries `n - 1`, `n` and `m - 1`:

| Finding | Action |
| --- | --- |
| `m = n`, and the hash agrees | Continue. This is an extension too |
| `m > n`, and epochs that descend from this checkpoint wrote the rest, in a recovery or a `--resume` | Keep those records. A repeated record with an equal hash is discarded, so readers never see the store shrink |
| A repeated record has another hash, or the run ends before `m` | The program or its arguments have changed. Shrink the metadata first, and then remove the chunks. No checkpoint has acknowledged them |
| `m > n` after `--resume-from`, or the rest is from another branch, or the hash differs | Stop before any change: "history.zarr has records of another branch after record n; move it aside" |
| `m < n`, with copies | Deliver the missing records |
| `m < n` without copies, as after an older backup | Stop, and name the same remedy |
| The store is absent, and was delivered | The user has moved it. Begin a new one, whose log starts at `n`. The static arrays must then be written again |
| A new run finds a store | Append if it has a record log, equal arrays and an earlier last time, as a chain of hot starts needs. Otherwise stop, and name the remedy |

The hash alone cannot tell the branches apart: a branch that has not appended yet shares all `n` records with its sibling, whose later records would pass for its own. The epoch in the entry,
with `forks` of the commit record, decides that.

Truncating to `n` at each restart is simpler, but an open dataset would then silently read the fill value for records that it had listed. The remedy is to move the store, and not to change the program's path, because the earlier
launches with that path are in the digest.

## Means

Partial sums are ordinary fields, so checkpoints, migration and resizing need nothing new. One more field of one element holds the sum of the weights. The program calls for an accumulation with the step's length, which is an index launch on the
field's own tiles and has no communication. The append divides, and a following launch resets the sums. The record gets `cell_methods = "time: mean"` and `time_bounds`, which both readers decode with the units of `time`.

- The sums must be created before the loop, by an explicit call. A creation at the first append would be skipped by a jump.
- They have double precision. The mean of 86,400 values near 285 was wrong by 1.7e-4 with a sum of single precision, and by 1e-5, the final rounding, with one of double precision.
- They count in `compute_checksum`, like every live field.

Sums in the output service would save the user a call, but would need a checkpoint format and a migration of their own.

## Order of work, and open questions of the design

1. `shared` and programs without `reprise`, with the record log. Stop on the other locations. Tests: a kill after each publication step, a paused rank 0, a resume on another node count, and each row of the table above.
2. Means, in all four languages.
3. `coordinator`, and then `local` with `reprise collect`.

Open:

- `files::declare_output` knows files and whole stores. A history must bypass `prepare_publication` and `restore_outdated_outputs`, which would keep or restore whole versions, and src/files must not grow.
- Code outside tasks that reads or lists the history would see later records in a recovery. I12 allows a stop there. Its removal before the first append is ordinary, and must work.
- `--overwrite` after a failed attempt meets that attempt's store, and stops under the last row. It may be better to move a store of the overwritten run aside.
- A fallback to an older checkpoint leaves acknowledged records in the rest. They are repeated with equal hashes, but a changed program must stop there instead of shrinking the store.

## What was built

The layout, the chunks, the codec, the launch without an index and the means are as above. `src/history` changes a store, and
`HistoryPublisher` orders the records on node 0. These parts differ:

| Design | Built | Why |
| --- | --- | --- |
| A record log in the store, with run and epoch | None. The time identifies a record, and node 0 hashes the stored chunks of a repeated one | The log made the store differ from the sequential one. The cost is that node 0 reads the repeated records of a recovery |
| Epochs in the log tell branches apart | `--resume-from` is refused before its fork is committed. Records that precede a run's first one are protected: equal ones are accepted, others refused | No lineage is needed. A rerun of the same program changes nothing instead of failing |
| One catalog entry for each history | One mark for each of the last `--keep-checkpoints` + 4 checkpoints | A fallback uses the newest checkpoint's catalog, and must know its own last record. Otherwise an extension kept the short run's final record |
| Chained segments for the copies on separate disks | Ordinary catalog entries, O(records) | Not done. D2 holds only with a shared file system |
| The store never shrinks | It shrinks while a recovery's program looks at outputs, and at the end of a shorter run. The chunks stay until the end | `describe_store` must not see the records of a failed epoch |
| Constants with the first record only | Every launch reads them. The first task of each process stages them | The stream must not depend on "first", which a jump loses. A store that was moved aside gets its mesh again. The gather is paid at each record |
| Point 0 on node 0 orders the records | The issuing thread tells the publisher each record's position | The balancer can move a point without elements |
| A handle for a mean | The duration is a field whose name has the sum's handle | No new type in four languages, and a jump restores the registry |

One manual run of `coastal --history` with rank 0 paused for 12 s gave the sequential store; no test repeats that. Not tested: a full disk, and a parallel file system.

## Measurements

On four cores of a machine with a load above 100, so they show only the order of magnitude. No speed work was done.

| Case | Result |
| --- | --- |
| `coastal --refine 2 --tiles 20 --steps 1000` on 4 nodes, twice: CPU seconds without output; with a record every 100 steps; with `--wind-field` | 10.4 and 11.1; 12.0 and 12.1; 14.8 and 13.1 |
| The same in steps/s | 134 and 160; 118 and 116; 99 and 113 |
| A resume with loop state that adds 10 records of 512 bytes, after 10 and after 2,000, twice | 1.9 and 1.8 s; 1.3 and 1.4 s |
| Node 0's packs then | 12.3 kB; 12.5 kB |
| 2,000 such records without other work | 114 s |

The last row is 57 ms for each record: node 0 synced nine files and directories for each, and did not batch the waiting ones as the design
proposed. [history-and-forcing-speed.md](history-and-forcing-speed.md) has the speed work that followed.
