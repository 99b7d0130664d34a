# Coastal model: large mesh files

## Problem

Every node parsed, connected and partitioned the whole mesh file. `generate_mesh.py` wrote files of 2 and 10 million
triangles. On 16 nodes, every node peaked at 833 MB and 3.2 GB, and the set-up took 15 s and 94 s.

## Options

Only the last was built.

| Option | Assessment |
| --- | --- |
| Parse in stripes on all nodes | No node would hold the mesh. But node ids are arbitrary, and a task can follow an index only through a subset that every node stores, so it takes five all-to-all sorts, a partitioner other than METIS, and care to report the first error of the file |
| One task parses into fields, and later tasks read them | The runtime keeps a destroyed field for reuse, up to the bytes of all live fields. Node 0 would hold the mesh for the whole run |
| One task returns the mesh as a future | Two or three copies, and a checkpoint during set-up would put one into the metadata that every node reads |
| Tasks on one node share a cache | One copy, freed after set-up, and in no checkpoint |

`PlanService` defines its tasks with `define_task`, whose `user_data` reaches the cache. A task is still a function of
its arguments, one of which is the digest of the file and the options; a node that lacks the cache computes it again.
I killed node 0 during set-up: the run resumed from a checkpoint at task 36 and gave the sequential checksum. The task
returns an input error as text, so every node throws the same `InputError`.

Each tile's triangles travel as a future to the task that builds the tile. A wait after every 16 MiB bounds them.

## Making the one copy small and fast

These went in together, so only their sum is measured.

- The reader holds 64 KiB of the file, and needs no hash table while ids are 1, 2, 3, ...
- Triangles share their vertices: 40 bytes each in place of 120.
- A counting sort of the sides by node replaces the hash table of sides.
- METIS gets clusters grown breadth first, 128 for each tile, in place of triangles. That also orders the cells of a tile
  locally: a file in random order steps as fast as an ordered one (53.2 and 53.0 steps/s).
- A ball around each tile prunes the search for stations, which tested every triangle for each of 32 points.

## Results

16 one-core nodes on a busy machine, one run each, with `--steps 50`. Peaks are `VmHWM`.

| File | Set-up before | After | Every node before | Node 0 after | Other nodes after |
| --- | --- | --- | --- | --- | --- |
| 2 million | 15.5 s | 3.1 s | 833 MB | 175 MB | 61-63 MB |
| 2 million, `--shuffle` | 21.2 s | 12.4 s | 819 MB | 175 MB | 62-65 MB |
| 10 million | 94.2 s | 19.4 s | 3,208-3,369 MB | 654 MB | 225-231 MB |

While stepping, the largest node fell from 946 to 263 MB on the largest file. A later run, with sides grouped by edge so
that each is looked up once instead of twice, took 10.1 s: 7.4 s in the planning task and 2.0 s to send and build the
tiles. The load differed, so the gain of that change alone is unknown. The planning task's profile is flat: parsing 27%,
geometry 15%, METIS 12%, clusters and renumbering 9%. It is serial, and is now the worst gap in start-up.

On a quiet machine, three alternating runs of the file of 2 million triangles with `--steps 0` took 13.7, 13.6 and 12.1 s
before, and 2.6, 2.4 and 2.5 s after.

The cost: a small file with `--refine` starts later, because one node lists all halos, which are four times as deep.
Albemarle-Pamlico at `--refine 4`, with two steps and one snapshot of 486 MB, took 5.8 s against 4.6 s.

## Set-up of 4,096 tiles (issue 12)

Node 0 listed about 4 million halo cells, broadcast them, and sent each as a triangle of 120 bytes: about 500 MB by
calculation. Every node kept the lists.

| Option | Assessment |
| --- | --- |
| A send buffer for each neighbour, packed by hand | One range for each, but it is MPI's style, and rules out ghost cells |
| Order a tile's cells by the set of tiles that read them | Chosen. Under 16 ranges for a tile, found by a task at its home |
| Every node computes the plan | No message, but METIS takes 0.64 s, on the slowest of 800 machines or 1,000 times on one |
| One planner for 128 tiles | Chosen, for files of up to 16 MiB |

On 64 separate machines with 1,024 tiles, the waits of the set-up sum to 0.75 s, of which the plan is 0.43 s. The cost: a
tile takes 4 ms to order and build. The file of 2 million triangles on 16 busy local nodes takes 3.2 s from launch to exit
against 2.9 s, although the new run also writes a final checkpoint.
