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
the profile says 0.94, which misses the target of 0.97.

### The stress inside the solver's task

A third of that task's samples waited for the flow, and a quarter for its own 16 bytes of each cell. The explicit scheme therefore has a variant of its task that applies the stress, with both
weights of a cell in 4 bytes. The implicit scheme, whose step costs far more, keeps the separate launch. After 300 steps the velocities differ from the earlier ones by at most 2e-7 m/s, and two tilings give equal values.

| Loaded, 3 nodes, 200 steps: the stress's samples, as a share of about 65,000 in the model's tasks | | Commit |
| --- | --- | --- |
| A task of its own | 5.9% | |
| In the loop that stores the flow, with weights in arrays of 16 bits | 2.4% | |
| The same with packed weights. GCC had used vectors of 256 bits for the arrays, and loads of 512 bits then waited for those stores, but that was not the limit | 2.5% | 7abfc428 |
| A loop of its own before the flow is stored | 2.6% | 7b9621e7 |
| **After each block of the last substep** | About 1.6%, from an estimate of a plain last substep | 525592d1 |

`load_forcing` adds 0.8 to 1%, so the profile now says 0.975. Keeping the last bracket in `TileForcing` saved 0.1%; 7abfc428 has it, and 525592d1 removes it.

Not built: a stress that is held for ten steps, as with NEMO's `nn_fsbc`, or applied as one impulse for several. Either would leave a wider margin. But the first needs the time of the last refresh in each hot start, and both make the model less accurate.

The plain task and the variant share their source. `advance_blocks` has the same size as in 0.5.0 for all three instruction sets, and the lagoon's checksums are unchanged with both schemes.

| Quiet, 16 nodes, 2,400 steps: steps/s in the order of the runs | Without files | Wind | History | Wind |
| --- | --- | --- | --- | --- |
| First round | 81.3 | 87.9 | 91.3 | 86.7 |
| Second | 93.0 | 94.6 | 91.3 | 92.8 |
| Third | 90.8 | 91.0 | 88.3 | 83.5 |

The medians of the ratios are 1.01 for the wind and 0.98 for the history, so **both targets are met**. The runs scatter by more than the wind's margin. Its checksum equals that of one node, and the three histories have equal bytes.
The earlier version was not in this series, so only the profile shows the gain.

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

### All four arrangements

`measure_data.py long-history` now includes separate disks. It counts the copies apart from the checkpoints, and first extends both runs four times: the short one had kept fewer checkpoints, which alone gave a ratio of 1.5.
Whether a run keeps two or three still varies, and explains the sizes of 0.74 and 2.14.

| Run | Machine | Append | Resume | Kept checkpoints |
| --- | --- | --- | --- | --- |
| Finished, `shared` | Quiet, but the four arrangements shared its disk | 1.38 (0.88-1.97) | 1.01 (0.80-1.17) | 1.08 (1.01-1.16) |
| The same, 9 times | Loaded, one core | 0.77 (0.43-1.31) | 1.02 (0.80-1.13) | 1.05 (0.74-2.14) |
| Finished, `coordinator` on one disk | As the first | 0.97 (0.92-1.09) | 0.87 (0.64-0.93) | 1.12 (1.00-1.19) |
| Finished, separate disks | As the first | 1.26 (0.75-1.73) | 1.02 (0.91-1.15) | 1.13 (1.09-1.19) |
| Failed, separate disks | Loaded; on the quiet one it exceeded a limit of 130 s | 0.84 (-0.15-1.63) | 2.78 (2.47-3.87) | 115 (113-154) |

An append takes 5 to 13 ms, and is the difference of two wall times, so three runs do not resolve 1.2. The failed run's checkpoints have 3.3 MB on rank 0, of which a resume writes 0.3 MB, and the copies have 34 MB. With less load its resume took
2.1 and 2.2 s against 1.4 and 1.5 s.

**That arrangement still misses the target, and tuning cannot meet it.** No function has 1% of the samples outside the kernel's scheduler. A resume verifies 3,000 packs, and must do so in proportion to the history if the records are to be as durable as the checkpoint.
It would take the chained segments, and a verification that follows the resume in the background.

A trap: three `reprise node` on one address count as one machine, so their directories are "shared", and a resume releases the copies.

## D3

`land-grid` has a winding strait of a quarter of the cells, in 28.2% of its 2,304 tiles. Quiet, 4 nodes: 0.308, 0.287 and 0.283 of the full grid's 9 s. That is
the share of the tiles, so nothing was changed. Larger tiles or a longer coast miss the target.

## D4

Quiet, one run of 300 steps or 40 s on 2 nodes of 8 workers: MPI takes 473 ms for a step, and Reprise with checkpoints, forcing and the history 132 ms, which is 3.6 times the rate. Without any of
the three it took 142 ms, so their cost is below the noise. Loaded, on 2 nodes of 2 workers, a step took 89 ms, 92 with forcing and a record every 5 steps, and 99 with a
checkpoint every 3 s.

A second quiet machine gave MPI 399, 449 and 344 ms in runs of 20 steps, and Reprise with forcing 140 ms and the same checksum, which is 2.8 times the rate.

A first attempt at five minutes ran its reference, without checkpoints and files, on the other 16 CPUs at the same time, on the wrong guess that this
would cost little. It halved both rates, and the host withheld 287 s of CPU. A limit of 440 s stopped both before their checksums. By the task counts, the run with everything had made about 1,420 steps, 28 records
and its checkpoints, and the reference about 1,540. So the three cost about 8% together. That is 1.3 times the rate of an MPI run that had the machine to itself.

### Five minutes, alone

Quiet, with the commands of `measure_data.py ocean`: 2,146 timed steps and 43 records, alternating with 46 steps on MPI.

| Run | MPI, ms for a step | Reprise | Timed and wall seconds | Rate over MPI's | ms for a step in the first ten records; in the last ten |
| --- | --- | --- | --- | --- | --- |
| 1 | 412 | 149 | 319; 348 | 2.77 | 170; 140 |
| 2 | 404 | 130 | 278; 309 | 3.11 | 143; 123 |
| 3 | 363 | 137 | 294; 308 | 2.65 | 137; 128 |

**The target is met,** and the rate does not fall with time. All three have the checksum 5d19b62eb9e570f9 of one node without checkpoints and files, and equal bytes in their last record. After 46 steps the checksum is MPI's. The run directory reached 21 GB, the history 4.2 GB, and the dirty pages 4 GB.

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

The history leaves 0.82 and 0.96 of the rate, against 0.62 in one run before, and its tail is a third as long. The wind leaves only 0.77 and 0.76; see the second series. It adds no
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

The round trip was 2 ms.

| `coastal`'s small job, 2,000 steps: steps/s, in the order of the runs | Without files | Wind in the solver's task | Wind in its own task | History |
| --- | --- | --- | --- | --- |
| First round | 151 | 151 | 151 | 139 |
| Second | 155 | 165 | 162 | 147 |
| Third | 154 | 116 | 124 | 80 |

**The 0.77 is no cost of each step:** the old version keeps the full rate in two rounds, which a further round of messages would not allow. In the third, all runs after the first were slow, with either wind and with the history, which suggests the machines.
Their steal time was not recorded, so that is not proved. The checksums without files and with the new wind, and the bytes of the histories, equal those of one local node. Two of the runs with a history had one step of 1.1 s.

The first runs of `ocean` were lost: their timeouts assumed 60 ms for a step, a quarter of the larger grid's, and it took 122. The repeat had 512 x 1,024 columns, which is one tile for each core. A temporary change of `ocean` switched forcing and records for each phase, and requested the checkpoint.
All three checksums equal those of one local node.

| ms for a step, in the order of the phases | Nothing, 100 steps | Forcing, 100 | Two records of 134 MB, 100 | One checkpoint, 175 | Seconds lost to it |
| --- | --- | --- | --- | --- | --- |
| First round | 196 | 168 | 292 | 212 | 2.8, and it was acknowledged 4.5 s after the phase |
| Second | 179 | 176 | 181 | 182 | 0.6 |
| Third | 154 | 143 | 152 | 159 | 0.8 |

That run spent 10.6 s in two migrations, which is about the excess of the 292, but their times are unknown.

**Open:** the unchanged program with all three and default checkpoints took 226 ms in 696 steps, and then 150 ms without them in 346. Five migrations of 2.2 GB took 18 s, or 26 of the 76 ms. With one tile for each core, a move also gives a node a ninth tile.
The lost run points the same way: its 18 records in 200 s are about 210 ms for a step, against 122. The guess is that the balancer reacts to the delivery and to checkpoints. Repeat the pair with `--placement static`.
