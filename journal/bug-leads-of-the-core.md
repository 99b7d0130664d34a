# Small bugs that testers found by reading

Model testers of the parts `dataflow`, `faults` and `connectors` reported these without a script.

| Bug | Cause and fix | Test |
| --- | --- | --- |
| A predicate of 2^53 + 1 was at most the threshold 2^53 | It was rounded to the nearest double. Its magnitude is now rounded up | `ComparesA64BitIntegerExactly` |
| A reduction refused an empty value unless it came first | A skipped task's default is empty. Empty values are ignored anywhere | `EmptyDefaultDoesNotCountInAReduction` |
| A field of a grid had no ghost cells after `destroy(grid.get_padded_tiles())` | The layout was found through that list. `create_field` now refuses it | `GhostCells.MisuseIsRefused` |
| Destroyed fields with many small tiles exceeded their 64 MiB | Their weight omitted the tiles. Each now counts 1 KiB | None; not measured |
| With two active nodes and a spare, a commit record was acknowledged on two disks | Two are a quorum. Spares now make up three copies, so a paused one delays a checkpoint by up to the failure timeout | The simulator's check of record copies, which fails 4 of 40 seeds without the fix |
| Started directly, a C++ program that called `exit(0)` lost its pending tasks | `exit` destroys no local `Runtime`. An exit handler finishes it | `DirectStart.FinishesItsTasksAtExit` |
| `--checked` accused a correct task of reading beyond the ghost width | The task's inputs decided which cells it assigned, and one perturbation changed only far cells by chance. Four perturbations must now agree | `AcceptsAFarChangeThatOnlySomePerturbationsCause` |

The last fix only makes the accusation rarer. A task whose far cells alone depend on the opposite ghost layer still looks like one that reads beyond its side. The check of
assigned ghost cells accuses some programs of `random_chain_test.cpp` too (seeds 13, 63, 121 and 192), and it was not examined whether rightly.
