# Bugs of histories, means and their collection

Models acting as testers found all of these. The tests are the cases in `tests/bugs/cases`. [history-ownership.md](history-ownership.md) and
[means-and-missing-values.md](means-and-missing-values.md) have the designs and their costs.

| Symptom | Cause | Fix | Cases |
| --- | --- | --- | --- |
| A resume or a branch deleted or replaced finished records, or those of another run | Every later record counted as the run's own | The log of appends, and one rule in `HistoryWriter` | `records-resume-deletes-*`, `lab-resume-deletes-*`, `records-failed-extension-*`, `records-*branch-*`, `interfaces-concurrent-run-*` |
| A resume kept, showed or refused its own records | Before a history's first record, all stored ones were protected | The same | `records-extension-keeps-*`, `records-resume-refuses-*`, `records-recovery-reads-*` |
| A takeover or `collect` spliced two runs, or omitted the first records | Records were compared by time, and an absent store counted as moved | Hashes; a stop if the predecessor is missing; copies of all records under `local` | `records-takeover-mixes-*`, `records-takeover-in-*`, `records-collect-keeps-*`, `admin-collect-omits-*`, `commands-resume-on-one-host-*`, `ownership-collect-*` |
| A rename or removal by the program lost records or stopped the run | Nothing undid or followed it | Snapshots, and generations in the catalog | `records-recovery-drops-*`, `records-recovery-refuses-*`, `records-collect-ignores-*`, `records-copied-*`, `records-added-*`, `ownership-extension-*` |
| Records that the program had copied were empty or missing | An append counted as replacing the store | They are synced, and a new rank 0 gets them | `records-power-loss-*`, `records-takeover-drops-*` |
| The program's copy had later chunks | Only the shape hid them | They leave the store, and return at the end | `records-recovery-copies-*`, `ownership-failed-extension-*` |
| A new store lacked its constants | They were staged once for each path | Once for each generation, and rank 0 keeps a copy | `records-restarted-*`, `ownership-emptied-*` |
| A moved, archived or edited store stopped the run | Publication used the path, and each restart verified every store | A descriptor of the directory; verification at the next append | `*-moved-history-*`, `records-archived-*`, `lab-edited-*`, `scale-restart-reads-*` |
| Another packing was accepted, and an equal fill value or constant refused | Few attributes were compared, and as text or bytes | More attributes, as scalars of the array's type; omitted tiles match any value | `*-packing`, `lab-consolidated-*`, `lab-history-refuses-*` |
| A refused branch cut the log | The program's files were installed before the check | The installation waits for it | `lab-refused-branch-*` |
| Time 0 was written twice under `-Ofast` | The number before 0 is subnormal | A comparison instead | `interfaces-fast-math-repeats-*` |
| Synchronous appends took quadratic time | Each one journaled all chunks | Only once the program enters the store | `records-synchronous-*` |
| SIGTERM took minutes | A record counted as 16 KiB | Issuing blocks at about 2 s of unsaved chunks, or 128 undelivered records | `scale-history-backlog-*` |
| A level of a prime row count was one chunk | A chunk had to divide the level | Above 64 MiB, a level ends with a short chunk | `scale-history-stops-*` |
| A hot start scaled a mean; means leaked and were slow | The duration was a field that only a name linked | The registry links it, and stores carry it | `records-hot-start-*`, `lab-mean-*`, `records-destroyed-*`, `scale-add-to-mean-*`, `ownership-exported-*` |
| A mean added or unmasked fill values, or trapped | It had no mask | The extremes of the samples | `leads-mean-adds-*`, `records-mean-*`, `interfaces-mean-*`, `interfaces-fpe-*` |
| A mean was NaN in a second history; rounding errors stopped a run | No check; an exact comparison | An error; a tolerance | `leads-mean-is-*`, `ownership-mean-*`, `interfaces-means-*` |
| Readers averaged fill values, or showed other dates | `.zattrs` lacked `_FillValue`; the units were stored verbatim | Both are adapted in the task | `leads-netcdf-*`, `interfaces-history-dates-*` |
| A `timedelta64` counted as seconds; a transposed shape scrambled a grid | No checks | Errors | `records-numpy-*`, `interfaces-transposed-*` |
| `collect` took an old checkpoint, released needed copies, or left parts | It trusted the host file, and looked at two machines and the newest checkpoint | It asks the recorded hosts, and checks all machines and named checkpoints | `admin-collect-after-*`, `admin-extension-on-third-*`, `commands-branch-after-*`, `commands-changed-location-*` |
