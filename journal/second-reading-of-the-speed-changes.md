# Second reading of 20bd5055..9a1dd743

Nothing was built or run.

| Change | Verdict | No longer detected |
| --- | --- | --- |
| `degradations.cpp`, timeouts | **Weaker**; stricter only from snapshot end to acknowledgement (20 s) | The checkpoint limit grows from 25 or 30 s to as much as 110 s, and the slow-disk limit from 55 s to as much as 145 s. A product regression that delays each snapshot by 60 s passes |
| `degradations.cpp`, nine faults instead of six | Broader, but **weaker** for the original faults | The same 30 seeds select other faults. Each original fault gets about 3.3 seeds instead of 5 |
| `FortranRecovery.StandardOutputAppearsOnce` | As strict | Only an accidental automatic checkpoint, which invalidated the expected position 3 |
| `LocalRun.RestartsFromTheBeginningBeforeTheFirstCheckpoint` | As strict for its assertions | An accidental kill during the first checkpoint. Interval 0 also disables the final checkpoint; 3600 would keep it |
| `HistoryTest` | As strict | Accidental automatic checkpoints among the listed ones |
| stress-rotated-files-growth | As strict for memory (still an expected failure) | A slowdown specific to disks: its 70 s timeout now applies to tmpfs |
| inputs-recovery-finds-file-after-timeout | Stricter | Nothing; status 1 is now rejected |
| `open-bugs.txt` | Stricter: ten cases must now pass | Nothing; five expected failures were added |
| `Makefile` | Same tests and limits, lower load | Races that need CPU or disk contention. Suites run alone, and release tests use `JOBS` instead of 4/3 of it |
| Others, including `.ci/run` | As strict, or additions | Nothing |

**To satisfy step 5 in `degradations.cpp`:**

1. Limit the time until the coordinator requests a checkpoint, and derive the snapshot timeout from the workload. Alternatively, keep the old total limits except in seeds 230, 236 and 599, which motivated the change.
2. Give the three new faults their own schedule, so that existing seeds keep their faults.

Seed 7038 fails a check according to `journal/degraded-machines.md`. The seed appears in neither the tests nor the README, although step 6 requires an expected failure and a known issue.

**Source.** I found no crash, hang or wrong result in `steal_policy.cpp`, `placement_planner.cpp` or the messaging diff within the documented 4,000 nodes. I checked the pinned one-tile partition, an empty node 0, index ranges and agreement on patterns.

One latent defect exceeds that limit. With high latency, at least 4,370 nodes with tiles and one empty node, `choose_all_parents` attaches the empty node at depth 4. The pattern has nine stages, but `AllReducer::State::arrivals` has eight elements. The CLI rejects that node count; `parallel_backend.cpp` accepts 2^20.

**Outcome.** A model wrote the text above. `degraded` has its six faults and its limits again, and the new faults and limits are in `any_degraded`. Seed 7038 has a test and a row in the README.
Empty nodes are leaves only of at most 256 others, so no pattern has nine stages. Nobody else has read these three changes.
