# Second reading of the tests that changed after 0.7.0

A model that wrote none of the changes read every modification, deletion and rename under `tests/` from 889bf861 to 8521f067, apart from
`open-bugs.txt`, and checked the authors' reasons against the diffs. It built nothing and ran no test, so the verdicts do not say that a test passes.

Two existing tests are weaker in one point each, and so is one new test compared with its first version. A fourth weakening was reverted.

## Changed tests

| Test | Change | Verdict |
| --- | --- | --- |
| The simulator's `check_record_copies` (f48b7494) | A released spare no longer counts toward the 3 required copies of a commit record, in all schedules | **Weaker**, and justified: the old rule required a copy on a disk that the run had released. It matters only with fewer than 3 remaining nodes. The checker takes the released nodes from the product's status, as it does the spares |
| upgrades-new-rank-zero-after-collect-stops (408841b4) | Requires status 0 of all 4 nodes, and accepts the output on any of them | Stricter in the statuses, **weaker** in coverage. Rank 0 now returns to its machine, which is a better promise, but the case therefore no longer resumes with another rank 0 after `collect` |
| records-campaign (new; changed in 8521f067) | The resume of a finished job may stop with "another run's records" if that job ends by renaming or removing its history, and a later job has the path | **Weaker** than its first version, which required status 0. The files must still equal the reference |
| launchers-sbatch-host-loss-not-requeued | 408841b4 set Slurm's `TCPTimeout=1` after a failure, which left about 9 s more within the limit | Was weaker. f48b7494 reverted it, so the case equals that of 0.7.0 |
| streams-takeover-store-removal-stops | The takeover precedes the extension's first checkpoint. The new streams-takeover-removes-earlier-store has the old trigger | Intended change, and a better promise: the old trigger must give the exact result instead of a stop, and the stop keeps its assertions |
| `AppendTest.TheProgramSeesNoRecordOfAFailedEpoch` | Two extensions replace the resume from 20 to 19 steps, which a new test expects to be refused | Intended change. The check of a hidden record is as strict. The promise is better for durability, and narrower otherwise: a shorter or changed resume of a finished run now stops, or leaves the later records |
| `ReleasedRun.ProgramPrintsTheSameValues`, for the Python program | A new run must print another checksum than the recorded one | Intended change, and as strict: the hashes of tiles of 3 bytes collided. Resumed runs must still print the recorded value. The new value comes from the new build, and users must renew such reference checksums |
| `ReleasedStoreRun.ResumesTwiceAndSavesLaterStoresWithTheirTypes` | A later store has the attributes `_FillValue` and `reprise_writer` | Intended change, and as strict: the metadata is still compared byte for byte |
| `Frames.OfSynchronousLaunchesDependOnNoRelay`, now `AreRelayedByNodesWhoseProgramsWaitForNodeZero` | Expects relays instead of 99 connections, while 99 programs stay outside the runtime | Intended change, and stricter: it tests progress instead of the workaround |
| `SkewLimiter.ShortensTheLeadOfIssuingAfterTheSecondMigration` | The runtime's clock advances with the executed tasks | As strict in workload and assertion; it injects no fault. It no longer uses the system clock, and therefore runs without the service thread |
| `FilesTest.TheLinksInRunDirectoriesDoNotStopAWrite` | Also renames 256 empty files, which use up the limit of separated links | As strict: it still asserts that the link exists, and the same contents |
| `HistoryStoreTest` | Uses `HistoryWriter` | As strict: the same crash states and assertions. Its log is in memory and survives each crash, so it does not test the log's durability |
| `EndpointTest`, the fuzz target `frames` | All frames are encrypted, so the unencrypted variant is gone | Intended change, and stricter: each flipped bit of an encrypted frame must now be reported as a checksum mismatch |
| `drive_membership.py` | No `--startup-timeout` after an outage with erased disks. CI runs three seeds, which are skipped without the needed permissions | Stricter |
| `tests/promises/forcing.py` | 16 records in each file again, as before b407fcb3 | Stricter for long runs, which have more files. Short runs have fewer |
| The simulator's `check_copies` | Also checks the output packs of retained checkpoints | Stricter. Its exemption of released packs applies only in the new schedule `reclamation` |
| The simulator's schedules, disk and network | New schedules `reclamation` and `degraded` | As strict: the existing schedules draw the same random numbers. `degraded` runs without the adaptive failure timeout, and with a window of 16 |
| `RandomChains`, `StoredSchedules` | `ChainProgram` moved to its own file | As strict: the same seeds draw the same programs |
| The fuzz targets of input records and agent messages | A new argument; a named temporary | As strict |
| `run_combinations.py` (new; changed in 67c03eba) | Starts over if the stop reports that it has saved no checkpoint | As strict in the comparison of outputs and files |
| rights-project-checkpoint-omits-private-file (new; changed in 3e78aa24) | Another program writes the log | As strict: the assertion is unchanged, and the control must find the text |
| `tests/bugs/CMakeLists.txt` | 22 timed cases run only in `make test-timed` | No case of 0.7.0 is among them. CI does not detect a regression in these 22 |
| The other changed files | Only added tests, fixtures or build rules | Stricter |

## Copied cases

Each file was compared with its original: Python by its syntax tree without docstrings, C and C++ without white space and comments, TOML by its
values, and other files as they are. A file that the case's directory lacks was resolved in `programs/`. Every difference was read.

| Cases | Count | Result |
| --- | --- | --- |
| Reproduced on 0.7.0 | 124 | Equal |
| | 14 | Equal, but their `paced_model.cpp` is named `selectable_model.cpp` |
| | 24 | `paced_model.cpp` has an optional step count, whose default is the former constant, 3000 |
| | 19 | A progress message of `degraded_run.py` is split into two arguments, and prints the same text |
| | 1 | formats-wind-stops-at-longer-interval builds the same array with `np.concatenate` instead of `np.r_` |
| Found since by models acting as testers | 76 | Equal |
| | 5 | Not copied: engine-checked-misses-unassigned-member, engine-command-under-mutex-deadlocks, engine-loop-state-loses-appended-views, engine-python-jump-changes-field-keys, engine-python-loop-array-cannot-resize |

All 182 and all 76 copies are as strict as their originals. A case that `open-bugs.txt` lists as `fails timing` may pass or fail, so it detects a regression
only once its line is removed. At 8521f067, 183 lines have that form.

## New tests and product code

Each of the authors' new cases and unit tests has an assertion or a verdict that can fail.

The added lines of the product were searched for environment variables, names of tests and benchmarks, and literal file names; they were not read in full.
None special-cases a test. Two are related:

- The service thread starts only with the system clock, so the simulator and tests with their own clock do not cover it.
- `hash_tile` changes only the tile sizes that can collide, which keeps the lagoon's checksum. The rule is general, and
  `Checksum.DistinguishesSmallTilesOfIntegers` checks tiles of 1 to 16 bytes.

## After this reading

The five missing cases were added unchanged, and the lines of the fixed cases were removed from open-bugs.txt. Two later changes of tests had no second reader:

- `CoastalProgram.ZarrSnapshotHasTheValuesOfTheNetcdfOne` requires the new attribute `reprise_writer` on the arrays with a fill value, and compares all else as before.
- `appends-task-counter-repeats`, a new case, demands the sequential file instead of a stop, and is listed as open.
