# One index of the forcing, and evidence by value

## Problem

Every worker scanned all forcing files at each start, and each file and chunk became an input of the run. So a corrected file of which no value was used
refused a resume, a checkpoint grew by 60 bytes and an agent by 1 KB for each chunk, and a resume read all earlier chunks.
It was found by a model acting as a tester of 0.7.0. The cases are `lab-corrected-forcing-refused`, `scale-each-worker-scans-all-forcing-files`,
`scale-forcing-chunks-grow-checkpoints` and `scale-resume-reads-all-earlier-forcing`; see also `ChangingForcing`.
The options below were compared by reasoning. Only the chosen ones were built.

## The index

| Option | Assessment |
| --- | --- |
| In the wait log | An extension could not see added files, and every call would block |
| One scan for each process | Each recovery pays for it, and sees the files that were added meanwhile |
| A file beside the journal, written by the first node of the invocation | **Chosen.** The others wait while its marker grows, and scan by themselves after 2 s without progress |

A time beyond the index causes a further scan, which must continue the earlier one.

## The evidence

| Option | Assessment |
| --- | --- |
| Keep the records of whole files, and drop old ones | Appending to a NetCDF file or a store changes used files. Old changes would go unnoticed |
| One digest of all used chunks in the checkpoint | It cannot be compared once earlier files are removed |
| The hash of each used chunk of a record, with its time and meaning, in a table on disk | **Chosen.** The checkpoint has the last 64. A resume compares stamps, and reads only what has another one |

A recovery does not compare the whole table, which would take as long as the resume below. A change before its checkpoint cannot affect the result unless it is read again, and then it is compared.

## Measurements

A sum of one variable on 16 tiles, with loop state and one record in each step, on 3 local nodes and 2 cores. The machine had a load of 70 to 140 on 32 cores, so equal
runs differ by a factor of up to 4, and the times can neither show nor refute a ratio of 1.2. The columns of the large series are single runs, taken after all records were used.

| | 10 NetCDF files, three runs | 10,000 files | 16 chunks | 400,000 chunks |
| --- | --- | --- | --- | --- |
| Start, s | 0.57, 0.69, 1.54 | 10.1, with the scan | 0.54 | 0.52 |
| Checkpoint, ms | 25, 41, 56 | 60 | 58 | 81 |
| Kept checkpoints, KiB | 52 | 100, after 71 more recoveries | 52 | 52 |
| Recovery, median of 9, s | 0.23, 0.34, 0.96 | 0.39; the last 9 of 80: 0.39 | 0.49 | 0.71 |
| Resume, s | 0.52, 0.57, 1.26 | 10.7, with the scan | 1.13 | 7.1, with the status of each chunk |
| Anonymous memory of rank 0's agent, MiB | 3.0 | 3.4; after 80 recoveries 4.2 | 3.0 | 3.9 |
| `file-versions/`, MiB | 0.1 | 3.9 | 0.1 | 29 |

With 500 records, alternately with 0.7.0, two runs each:

| | 0.7.0 | Now |
| --- | --- | --- |
| 8,000 chunks: time for each chunk, ms | 0.26, 0.25 | 0.37, 0.39 |
| Its recovery, s | 0.40, 0.49 | 0.27, 0.24 |
| Its kept checkpoints, KiB; rank 0's agent after a recovery, MiB | 1,436; 18 to 20 | 52; 3.6 |
| 500 files: time for each file, ms | 4.0, 3.9 | 10.7, 11.7 |
| Its recovery, s | 0.91, 1.24 | 0.18, 0.36 |

**What it costs.** Each used chunk is one more request to the agent, and each node reads a file's metadata when it reaches the file instead of at its start. Both show only where each step
needs a new record. A look-up reads one of 256 buckets, which has 115 KB after 400,000 chunks.
