# Bounding memory by bytes

## Problem

The window counted arguments and transfers only between fragments of up to 256 launches, and futures not at all. I ran each
kind of value on a field of 64 MiB in 16 tiles, on 4 nodes. Peak MiB of the largest node, 33 when idle:

| Program | 3b7f069 | Now | Change |
| --- | --- | --- | --- |
| `read` of the field | 640 | 134 | No task: pieces of 256 KiB go from the tiles to the caller's memory. 853 for 640 MiB |
| 10 `write`s | 262 | 116 | No intermediate copy; from 8 MiB a tile, the task borrows the values and the call blocks |
| 200 arguments of 4 MiB | 833 | 76 | More than 64 KiB of arguments ends the fragment |
| 200 futures of 4 MiB to another node | 1,489 | 88 | A result of variable size ends the fragment, and counts as the largest recent one |
| 300 such futures, unused | 1,057 | 48 | The same |
| A gather of the field, and a wait | 484 | 294 | Payloads are shared and moved |
| 10 gathers, no wait | 2,269 | 473 | Open gathers count against the window |
| An index launch whose 16 points reduce into the whole field | 1,168 | 211 | A fragment above the window is released one operation at a time |
| `growing_temporaries 500`; `4000` (one node) | 464; 4,100 | 82; 97 | Freed tiles return their pages |

The direct read takes the same two positions, digest terms and log entry as the launch and the wait that it replaces. The
sequential mode still issues those, and a test resumes each mode from the other's checkpoint. A run directory of 3b7f069
with a write and a read of 24 MiB also resumed with the right checksum. If a checkpoint lies
between the two positions, the resume issues them too.

## Audited and left

By reading, these are bounded by a constant or by the program's live data: the registry, the dictionary, plans, histories,
the marks, the call sites, mismatches and samples of the diagnostics, the profile's ring, and the documents on disk, which
replace each other. A checksum hashes tiles in place. A worker now frees a staging buffer above 16 MiB.

- A gather is not sent in pieces; see below.
- A resume reads a logged value whole, and the sequential mode copies a read twice.
- Remote copies of destroyed subsets can take 256 MiB for each field: 395 MiB in a loop over ever new ranges of 4 MiB.
- The first large results after many small ones are underestimated, for at most 512 launches.

## Gathers and the wait log

Peak MiB of the largest node for a gather of 64 MiB. Without it, a node of four takes about 32.

| | 0.3.0 | Entries freed while they are joined; the result sent from its future | Also reserving at the first part |
| --- | ---: | ---: | ---: |
| 4 nodes, as a task's argument | 215 | 183 | 143 |
| 4 nodes, awaited, so with the caller's vector | 264 | 195 | 196 |
| 1 node, awaited | 277 | 238 | 236 |
| 4 nodes, 8 in a row | 280 | 285 | 248 |

In a row, 36 MiB are freed memory that glibc keeps, and by reading the root also holds the next gather's parts.

The wait log does not grow in memory with its size. While 1,000 MiB were logged in waits of 4 MiB, node 0 reached 120 MiB in the first
fifth, with the queue to the disks full, and stayed there. Five million small waits, a log of 114 MiB, took it from 23.2 to 25.2 MiB.
