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
