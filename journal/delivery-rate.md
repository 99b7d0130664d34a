# The rate of delivery to node 0

**Problem.** Without a shared file system, node 0 received 50 to 70 MB/s during the loop of the main job. Plain TCP brings it 186 MB/s.

The guess was copies and hashes. A profile of the receiving one-core machine at 60 MB/s showed 2% in the C library, 3% in
decompression, and **29% in the kernel's allocation of pages for the page cache**. On these virtual machines, a page that was not used
recently is presumably provided by the host on its first access.

| Writing 419 MB in files of 256 KiB, with 8 threads | MB/s | CPU ms for each MB |
| --- | ---: | ---: |
| Through the page cache | 330 | 2.91 |
| Waiting for each file's write-back, and then `POSIX_FADV_DONTNEED` (chosen) | 1,320 | 0.76 |
| `RWF_DONTCACHE`, which older kernels and some file systems refuse | 1,597 | 0.64 |
| `O_DIRECT`, which needs aligned buffers and sizes | 2,923 | 0.33 |

The packs of checkpoints and of output files are written through the page cache too. Evicting those was not tried.

## Each change

`coastal --refine 4 --tiles 164 --steps 1500` with a snapshot every 50 steps, 3 GB in all, on 26 machines. Single runs:

| | Wall time | Sampled MB/s in the loop |
| --- | ---: | --- |
| e575dee | 42.4 | 38 to 40 |
| With eviction | 35.0 | 68 to 124 |
| And 12 threads instead of 4 | 33.4 | 122, with almost no backlog |
| The same, uncompressed on the wire (rejected) | 37.6 | 82 to 114 |

Wall times on 22 machines, alternating. The second job is `--refine 5 --tiles 328 --steps 264` with a snapshot every 33 steps.

| | 1,000 steps of the first job | The second job |
| --- | --- | --- |
| e575dee | 29.1, 29.8, 39.1 | |
| Eviction and 12 threads, with the other changes up to then | 24.0, 23.4, 24.3 | 32.5, 34.7, 34.8 |
| And their CPU time counted as node 0's load (chosen) | 23.4, 26.2, 24.5 | 33.9, 29.3, 30.4 |
| The threads at normal priority instead | 26.6, 27.5, 28.7 | |

Counting the load gains only in the second job, which has a backlog. While it had one, samples reached 175 to 234 MB/s. So few
machines cannot produce that rate for long, so the mean over a whole run was only 100 to 120 MB/s. Nothing was measured on 800.

Normal priority was committed first, because it needs only one kind of thread. But node 0 is also the root of the collectives, so the loop
slowed down during each delivery, and the core idled between them.

## `O_DIRECT`

A profile of rank 0's one-core machine during a backlog had no idle time, and 44 to 53% in the program's system calls. Eviction had not removed the cost of
new pages: 9% went to their initialization alone. `UncachedWriter` now writes delivered files and the holders' copies with `O_DIRECT`, through an aligned buffer. The
last partial block goes through the page cache, and a file system that refuses the flag gets the former eviction.

`coastal --refine 4 --tiles 164 --steps 300 --snapshot-interval 15` delivers 1,944 MiB on 26 machines. Alternating runs, all with one checksum:

| | Wall time | Steps/s in the loop |
| --- | --- | --- |
| Eviction | 37.0, 36.0 | 26.8, 36.6 |
| `O_DIRECT` | 31.9, 29.3 | 33.9, 37.3 |

Rank 0's machine still has no idle time. Its tunnel takes 29%, and 20% are exits to the host that notify the virtual disk and network. Decompression takes 5%.

A second set of 19 machines wrote the same bytes in 100 steps: 22.1, 20.7 and 20.6 s with eviction, and 23.0, 18.7 and 20.7 s with `O_DIRECT`. That is no clear gain. From
launch to exit it is 94 MiB/s, where plain TCP brought the same machine 160. Locally, saving 1.5 GiB of copies took 2.34 and 2.33 s before, and 1.96 and 2.09 s after.

## One flush for a store

The main job's chunks have 32 KiB, and a snapshot has about 37,000. They are too small for `O_DIRECT`, and each got an `fsync` of its own, which flushes the
device even if the data have been written. 3,000 such files on ext4, from 12 threads on one core of a loaded machine, two runs:

| | MB/s |
| --- | --- |
| Write-back started for each file, then an `fsync` for each | 62, 88 |
| The same with one `syncfs` | 391, 359 |
| Only `syncfs` | 280, 274 |
| `O_DIRECT`, with an `fsync` for each; with one `syncfs` | 86, 98; 309, 277 |
| Eviction after every 45 files, and one `syncfs` | 250, 295 |

d89295bb used `syncfs` from 2,048 files on, on ext4 and XFS. On 64 machines, `coastal --refine 4 --tiles 328 --steps 200 --snapshot-interval 15` then took 25.8, 18.4 and 21.6 s from launch to
exit, and 20.6 and 18.7 s without it. **It gained nothing, and is reverted,** since it also waits for other programs' data. Presumably one store's flushes overlap the next one's transfer. The main job,
with twelve times the files in a store, was not tried. `O_DIRECT` from 16 KiB on took 18.3 s against 16.8, in single runs.

The balancer had emptied rank 0 within the loop's 8 s in all three logged runs. A profile of its machine during one of the deliveries with `syncfs`: 17% idle, 48% in the program, 18% in the kernel's
workers for the disk and the network, and 14% in the tunnel. The kernel has 77% of all samples, the idle time included. New pages take 9%, exits to the host 6%, decompression 6% and checksums 3%. No single cost remains whose
removal would reach 85% of plain TCP's rate. Fewer, larger chunks are untried.
