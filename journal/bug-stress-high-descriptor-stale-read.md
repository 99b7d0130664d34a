# A reader with a high number misses the program's writes

Case: stress-high-descriptor-stale-read. Found by a model tester of the part `stress`.

**Symptom.** Old content, with status 0.

**Cause.** The tables ended at 4,096 descriptors and 1,024 replacements, and duplicates above 9 were ignored.

**Fix.** Readers are found in `/proc`. Their kind is copied by every duplication, and is valid only for the same inode.
Beyond the table's 2^20 entries, a descriptor counts as the program's. Replacements are a list without a limit.

**Tests.** `tests/bugs/cases/descriptor-calls`.

**Cost.** 10 MiB of address space in each process.
