# Speed of histories, forcing and grids with land

The targets are D1 to D4. `benchmarks/measure_data.py` measures them. *Quiet* is an idle virtual machine with 32 AMD EPYC CPUs, on which
equal runs still differed by 30%. *Loaded* is four cores of such a machine with a load of 20 to 170, which gives counts and profiles.

## D1: a record of `coastal`

A record of the small job is six variables of 8.4 MB. Computing, compressing and writing them is about 80 ms of CPU, so on 16 cores the limit is 5 ms, or
0.995 of the rate with a record every 100 steps. Three causes stood in the way, and none was the 57 ms of fsyncs that the issue suspected,
since those run in a background thread.

| Cause | Change |
| --- | --- |
| A point staged one chunk of every array, so two nodes gathered and compressed 25 MB each while 14 waited. A point runs at the home of its first element, and every chunk of a 3-D grid begins in tile 0, so one node wrote all of those | `RecordPoints` gives each array of 2 MiB or more its own points, in up to 16 groups. A first access of one element places each point. The main job gets 192 writers of 4 MiB instead of 32 of 24 MiB |
| `coastal` computed its mesh again for each record, with one task that merged the borders of all tiles, and sent all 50 MB to the writers | The mesh's arrays are fields from the first record until the final outputs, so the checksum is unchanged. The writers' copies stay valid |
| For a grid, each node listed and sorted every row of every tile at each record, whatever the node count | See below |

Rejected: constants in the first call only, because a store that was moved aside for `--resume-from` would lack its mesh. A rotated subset instead of the
placing access needs one more copy of each subset for each group.

| Quiet, 16 nodes, 1,500 steps, three alternating runs: rate over the run without output | Before | With the first two changes |
| --- | --- | --- |
| A record every 100 steps | 0.84, 0.93, 0.93 | 0.96, 0.98, 1.01 |

The two changes were not timed separately.

### Chunks of grids in the order of tiles

The elements of a grid are numbered tile by tile, and a chunk is a range of cells in row-major order. Its subset had one run for each row of each tile.
But the cells of such a range are consecutive in each tile. So the subset now has one run for each tile, and the task arranges the rows (`GridChunk`).
The stores keep their bytes.

| Loaded, 4 nodes, three fields of 512 x 1,024 x 32 cells in 1,024 tiles | Before | After |
| --- | --- | --- |
| Runs of the subsets | 1,048,576 | 16,384 before adjacent ones are merged |
| CPU time of the issuing thread in `append_fields`, 7 calls | 377 to 491 ms | 6 ms, once 75 |
| CPU samples of the whole run | 24,198 | 5,393 |

`save_fields` and `load_fields` keep the rows, because their subsets are in the digests of 0.5.0. What remains at 800 nodes: each node still lists
the tiles of all chunks, and a chunk of one level gathers from many nodes. Chunks of all levels and few columns would be local, but a reader of the surface
would have to decompress everything.

### Shared fsyncs

Node 0 made three fsyncs for each array and record. It now publishes up to 64 waiting records together, and starts the write-back of all new `.zarray` files
before it waits for the first. This matters only when records come faster than the disk publishes them.

| Loaded, with a busy disk: seconds for 1,000 records of 1 kB on 2 nodes | Before | After |
| --- | --- | --- |
| `shared` | 57, 74, 55 | 5.4, 15.6, 9.5 |
| `coordinator` | 52, 66, 47 | 34, 35, 18 |

With copies, each record is still fetched and synced by itself.

## D1: the gridded wind

`load_forcing` is about 1% of `coastal`'s CPU samples. The rest is the example's own task, which adds the stress after the solver.

| Loaded: share of the samples in that task | |
| --- | --- |
| Blocks of 32 cells in single precision, vectorized if they lie in one rectangle of the wind | 7.8% |
| The same with the corners copied first, as the solver does | From 9.3% to 7.8% on one node, where the loop then waited for memory |
| Loops over 256 cells, prefetching, and `load_forcing` before the solver, so that the task can follow it in the cache | 5.9% |
| The bed in the wind's blocks, instead of the cells' 16 bytes | 5.3% |

The scalar version was not profiled. Quiet, the rate over that without the file went from 0.86, 0.85 and 0.92 to 0.89, 1.03 and 0.97. The median is 0.965, but
the profile says 0.94, so **the target of 0.97 is missed**. No separate pass over the flow can reach it: `store_blocks`, which only writes the flow, takes 3%.
A stress field that the solver's kernel reads, refreshed every ten steps as NEMO's `nn_fsbc` does, should cost 2%. That changes the numerics and both schemes, and was not built.

For large fields, a tile copied each value of a record with a division for each dimension, twice. Copying runs took those two functions from 567 of 3,264 samples to under 50 in
`records-cpp` with 2,048 cells a side.

## D2

Loaded, `records-cpp` with 8 x 8 cells and a record in every step. Each figure is that at record 10,000 over that at record 10, three times, before the shared fsyncs.
The third extension of the long run starts at record 11,004.

| Run | Append | Resume | Bytes of all packs |
| --- | --- | --- | --- |
| Finished, `shared` | 0.83 (0.71-1.19) | 0.85 (0.70-0.91) | 1.13 (1.02-1.22) |
| Finished, `coordinator` on one disk | 0.70 (0.41-1.06) | 0.94 (0.60-1.18) | 0.98 (0.75-1.23) |
| Failed, three `reprise node` with their own directories; four resumes | Not measured | 2.1 to 2.4 s over 0.9 to 1.3 s | 34 MB over 50 kB |

**The last row misses the target.** Its packs are the copies of the records, which protect them until the run succeeds: 3.4 kB for each of these, mostly their metadata.
A further resume and record added 4 to 71 kB. Each of a resume's two epochs reads the catalog and verifies the 1,160 packs, which is about 55 us for each record. The profile is flat.
The chained segments of history-design.md would remove the reading, but not the verification, without which a resume would not restore three copies. They were not built.

## D3

`land-grid` has a winding strait of a quarter of the cells, in 28.2% of its 2,304 tiles. Quiet, 4 nodes: 0.308, 0.287 and 0.283 of the full grid's 9 s. That is
the share of the tiles, so nothing was changed. Larger tiles or a longer coast miss the target.

## D4

Quiet, one run of 300 steps or 40 s on 2 nodes of 8 workers: MPI takes 473 ms for a step, and Reprise with checkpoints, forcing and the history 132 ms, which is 3.6 times the rate. Without any of
the three it took 142 ms, so their cost is below the noise. Loaded, on 2 nodes of 2 workers, a step took 89 ms, 92 with forcing and a record every 5 steps, and 99 with a
checkpoint every 3 s.

A second quiet machine gave MPI 399, 449 and 344 ms in runs of 20 steps, and Reprise with forcing 140 ms and the same checksum, which is 2.8 times the rate.

**The five minutes of the target are not shown.** The attempt ran its reference, without checkpoints and files, on the other 16 CPUs at the same time, on the wrong guess that this
would cost little. It halved both rates, and the host withheld 287 s of CPU. A limit of 440 s stopped both before their checksums. By the task counts, the run with everything had made about 1,420 steps, 28 records
and its checkpoints, and the reference about 1,540. So the three cost about 8% together. That is 1.3 times the rate of an MPI run that had the machine to itself.
Run `measure_data.py ocean` alone.

## Questions for 8 machines of 8 cores

1. What do checkpoints, forcing and the history each cost `ocean` when they cross a network?
2. Does the spreading of a record pay there, where a gather is slower than compression?

The machines had a round trip of 3 ms and their own disks, so each record went to rank 0 with three copies. The runs were slower than planned, and the time limit ended the
series after two rounds of three. All checksums agree, and the three histories of `coastal` have equal bytes.

| `coastal`'s small job, 1,800 steps: steps/s, in the order of the runs | Without files | History | Wind |
| --- | --- | --- | --- |
| Now | 122, 143 | 100, 137 | 94, 109 |
| Before this work, which also lacks other changes | 147, 123 | 92 | |
| p99 of a step in ms, now | 31, 26 | 63, 41 | 42, 44 |
| p99, before | 26, 28 | 164 | |

The history leaves 0.82 and 0.96 of the rate, against 0.62 in one run before, and its tail is a third as long. **The wind leaves only 0.77 and 0.76, which is unexplained.** It adds no
frame: 4 local nodes over TCP sent 10,670 instead of 10,338. Its runs had 5 and 6 migrations instead of 2 and 0, and the runs without files differ by 20% among themselves. Repeat it with `--placement static`
and a profile. With the wind a step has 1.7 times as many tasks, two of every three new ones of a few microseconds.

| `ocean`, 1,024 x 2,048 columns, 150 steps, one run each | ms for a step |
| --- | --- |
| Only the checkpoint before the first step | 197 |
| With a record of 537 MB every 50 steps | 189 |
| With forcing | Not measured. The command that writes it had left no store, probably because its 3-D fields took it past a limit of 40 s. It no longer creates those |
| With checkpoints | Not measured: the time limit ended the run after about 80 s |

### Second series

1. Is the wind's 0.77 real? The plain run, the wind in its own task and the wind in the solver's task alternate on one build of the runtime.
2. What do forcing, the history and a checkpoint each cost `ocean`? One process alternates phases with each, so that the start-up is paid once.
