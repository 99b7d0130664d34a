# What still grows with records and chunks

The machine had a load of 130 to 190 on 32 cores, so CPU time is given beside wall time. Old and new code ran alternately, three times each. The program is `benchmarks/data/records.cpp` on three nodes.

## A long history on separate disks

A profile of the resume showed two causes. Every epoch read every copy of every record, with one request and one fsync for each pack, before its first checkpoint; with real records that is the whole history, three times.
Rank 0 also resolved the store's path once for each record.

| Option | Assessment |
| --- | --- |
| Verify nothing | An emptied disk would keep counting as a holder |
| Check the size and header of older copies, 256 in a request, and verify a node's newest 16 MiB | **Chosen.** The catalog already verifies one pack each second in rotation, and every read has a checksum |
| Merge old records into one catalog entry, or load segments on demand | Not built. It alone would make the restart constant |

**Cost.** Silent corruption of an old copy is repaired when the rotation reaches it, and no longer at the next restart.

| Resume of a failed run | Record 10 | Record 10,000 | Ratio of each pair |
| --- | --- | --- | --- |
| Before: wall time, s | 1.89, 1.51, 1.86 | 2.29, 2.32, 2.67 | 1.21, 1.54, 1.44 |
| After | 2.04, 0.99, 1.23 | 1.89, 1.78, 1.69 | 0.93, 1.80, 1.37 |
| Before: CPU time, s | 0.94, 0.97, 1.01 | 2.02, 1.71, 1.86 | 2.15, 1.76, 1.84 |
| After | 0.98, 0.95, 0.92 | 1.55, 1.49, 1.42 | 1.58, 1.57, 1.54 |
| After: median of 40 checkpoints, ms; one pair | 51 | 51 | 0.99 |

With 64 records of 2 MiB against 16, the agents read 257 MiB against 65 before, and 33 MiB in both now (`Bugs.growth-restart-reads-all-record-copies`).
The restart still misses the ratio of 1.2 (`growth-records-grow-checkpoints`). A drain was not timed, and cannot meet it: the machine's share of the copies must move, and that is proportional to the records.

## Forcing

| Resume | 32 chunks | 400,000 chunks |
| --- | --- | --- |
| Before: wall time, s | 0.98, 1.29, 1.23 | 4.32, 4.61, 5.02 |
| After | 1.00, 1.04, 1.14 | 3.45, 3.77, 4.01 |
| Before: peak anonymous memory of rank 0's agent, KiB | 3136, 3208, 3168 | 4108, 4024, 4148 |
| After | 3208, 3172, 3204 | 3884, 3624, 4040 |

The resume made two `stat` calls for each chunk, and the agent copied each bucket into a map. One call remains: a chunk that is rewritten in place changes no directory, so only its own status shows the change.
That is the one scan of the files that a command may make, but it is not hidden behind the start.

**The cache.** A node kept all records of each chunk in use: 1.6 GB for a store of 48 chunks of 32 MiB. Evicting whole chunks would decode each again for every record, so each now keeps an equal share of 512 MiB, and at least three records.
That case takes 0.6 GB (`Bugs.growth-forcing-keeps-whole-chunks`), and decodes a chunk about three times in a pass. The cached series have a limit of 256 MiB, which no test reaches. The readers of a tile are still limited by count, to four, each with three records of that tile.

**UDUNITS** would delete no code. [bug-forcing-times.md](bug-forcing-times.md) has the reason: it knows only the standard calendar, so the parser of dates would stay for the others. No value is converted by its units.

## Campaigns

Seeds 0 to 499 of `records-campaign`, and 1,000 random series in C++, Fortran and Python, all equalled their references before these changes.
Seeds 0 to 159 passed again after the fixes of renamed histories. With all changes, 200 further sequences and 500 further series passed.
