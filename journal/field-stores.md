# Stores of fields

## Problem

A snapshot of the main job was 128 NetCDF files. Each writer gathered 262,144 triangles from six nodes, and nothing could read
a state back under another partition.

## One launch

An automatic checkpoint can fall between any two launches. With a launch for each array, it could fall inside a store, and
would have to keep half a store. So `save_fields` is one index launch whose point writes one chunk of every array. The
alternative, suspending checkpoints during the call, would have had to agree with stops, migrations and standbys.

## Chunks

Zarr 2 has chunks of one size, and tiles do not.

| Option | Assessment |
| --- | --- |
| The mean tile size | Not built. 41,000 files of 32 KB in the main job, and the store would depend on the tile count |
| By the node count | Not built. The store would differ from the sequential run's |
| 65,536 elements | Chosen. The main job has 512 writers of 3 MB. With half that size the busiest node would still write 3 MB |

The first draft divided only the first dimension, which makes one chunk of a `(time, face)` array. The fill value is null,
because xarray would otherwise mask every zero.

## Loading

Only tasks read the store, so the wait log lets a resume pass the call without it. Without a shared file system, a store may be
on rank 0 alone, and an older one may be at the same path on a former rank 0. A node therefore reads its piece only if the
modification time equals rank 0's, and rank 0 reads the rest.

A program may load a path and later save over it. A recovery that repeated the load would read the new content, with status
0. Waiting for a checkpoint in `load_fields` would cost a second at start-up. Requesting one only when a loaded path is
saved makes the stream depend on state that a jump of the loop does not restore. So `load_fields` requests one, and the next
`save_fields` waits for it outside the stream.

## Small types

`int8` was saved as `|u1`. New values of `ElementType::scalar` would have changed the digest of every program with such a field,
and C's byte views of it. `stored_scalar` is therefore outside the comparison and the hash. The metadata is an argument of
`save_fields`, so a run of 0.3.0 that has saved such a field still had another digest.

## Resuming runs of 0.3.0

Besides those saves, the digest had changed for a converted `_FillValue`, for the tasks that replace missing values, for pieces
that are boxes (not only above 16 MiB: chunks of 1 x 100 x 300 differ too), and for Python's `write` of a masked array.

| Option | Assessment |
| --- | --- |
| Always hash the old arguments, and pass the new ones as a closure | The first plan. Every run would compute both, the pieces and the task count cannot be hidden, and the data under a mask may differ between nodes |
| Skip the comparison of digests after such a call | A changed program would resume |
| A run that 0.3.0 began keeps its conventions | Its later stores would still have the wrong types |
| Checkpoints record the position up to which 0.3.0 ran, and calls before it are made as that version made them | Chosen. They are only hashed, except for a load that the checkpoint interrupts |

A later save whose description is now refused, such as a `_FillValue` of 255 for `int8`, is saved as bytes in such a run: the
program cannot correct it, since its earlier saves are in the digest. The state keeps what 0.3.0 loaded, so -32767 and not NaN.

## Fill values

One rule cannot serve all writers. zarr omits chunks of the fill value, and its default fill value is 0. xarray encodes NaN as
the fill value. A store of `save_fields` must return its exact bytes, and a missing chunk there is an incomplete copy. So an
array counts as ours if its `.zarray` has exactly our formatting, which also recognizes the stores of 0.3.0, as a marker would
not. In other arrays with xarray's dimension names, a nonzero fill value means missing.

## Large chunks

Pieces were ranges of at most 16 MiB, and each decoded every chunk that it touched. A cache of decoded chunks would hold a
whole array on each node if the chunks are columns. Pieces are now boxes of whole chunks. Single runs on a loaded machine, for 512 MiB
with Blosc and 32 workers:

| Chunks | Ranges | Boxes |
| --- | --- | --- |
| One | 4.1 s, 16 GB | 0.73 s, 1.1 GB |
| 64 blocks of rows | 0.14 s, 0.8 GB | 0.15 s, 0.8 GB |
| 64 blocks of columns | 0.64 s, 0.9 GB | 0.28 s, 1.4 GB |

## One record

`select_record` removes the leading dimension from an array, so the pieces, the checks and the missing values are those of a whole array. Only the chunk's name and the
slice of its decoded bytes differ. A load listed every chunk twice, for the stamps and for keys of another layout, and the stamps are in the wait log. With a
record, node 0 looks up that record's chunks by name, and searches an array for other keys only if one of them is missing. On 2 nodes of a loaded machine, a load of 512 bytes took
19 to 25 ms from a store of 10 records, and 18 to 26 ms from one of 10,000. A store with omitted chunks still pays for the search.

The record has task types of its own, and travels in the metadata of `LoadArguments`, so the digests of earlier runs stay the same.

## The extension `.nc`

`save_fields("state.nc")` created a directory that no NetCDF reader opens, and is now refused. A run of 0.5.0 has that path in its digest, and so cannot
correct it. Accepting the path during a fast-forward was the first idea, but a program that catches the error would then take another branch in a recovery.
Checkpoints therefore record whether an earlier version started the run.
