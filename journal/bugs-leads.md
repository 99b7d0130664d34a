# Small bugs that model testers found by reading

They have no common cause.

## Leads of the tester of the part `clients`

Formerly `leads-of-the-clients`.

| Lead | State | Evidence |
| --- | --- | --- |
| A task misses an earlier output, sees later files, or loses one that `main` removes | Fixed for the forms with a case | clients-task-* |
| `exec > >(tee log)` loses a line | Has a test with a recovery | `BehindAProcessSubstitution` in wrapper_script_test.cpp |
| A `final` checkpoint after an exception | Fixed | clients-python-final-checkpoint-* |
| Records, rows, a `DataFrame`, durations, a `datetime64[ns]` result | Fixed | clients-date-conversion, write_test.py |
| Vector subscripts and absent arguments in Fortran | Fixed | `FortranArrays` |
| `coastal`: a zone in another language, AM/PM, `mn`, `height`, wind files, serial dates, quoted line breaks, rivers | Fixed | `Forcing`, `CoastalProgram` |
| A resume from 2 nodes to 4 warns about node 3 | Does not occur | One experiment, with loop state |
| Loop state loses the working directory or the umask | Fixed | loop-state-jumps.md |
| Loop state loses the offset of a directory stream | Refuted | With an open `os.scandir`, the resume fast-forwards and has the right sum |
| A module of an editable install is not declared | Refuted | With a custom finder, the resume refuses the edited module, with and without bytecode |
| With one worker, a task enters a library inside `main`'s call | Fixed | clients-library-lock-deadlock, clients-h5py-deadlock |
| Python has no `lock_library` | Untried | It would be a new feature |
| A changed default or decorator variable | Fixed | clients-python-changed-* |
| A decorator's closure that `main` changes after a launch | Untried | The task sees the change, as it does that of a global variable |
| NumPy 1's global counter of error states | Fixed | clients-python-error-state-disabled |
| Python on separate disks, with partitions of the network | Untried | |

## Small bugs that testers found by reading

Formerly `leads-of-the-core`.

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

## Leads of the file layer

Formerly `leads-of-the-file-layer`.

Random programs of a model tester of the part `workflows` showed these. They have no case, and no fix was tried.

| Program | Result |
| --- | --- |
| Links an input, launches an output to its first path, and calls `chmod` on the link | The output gets that mode. It probably inherits it at its publication |
| Saves a store, removes it, and puts a link to itself there; then a takeover | Status 1 with ELOOP |
| An index launch with outputs among many changes of links, with two kills | Once, "cannot make canonical path" in a publication. It did not repeat |

## Leads about the operator's commands

Formerly `leads-of-the-operator`.

A model tester listed them for 0.4.0. Another model examined them after the fixes of run identity.

| Lead | Result |
| --- | --- |
| A resume that saves no checkpoint forgets `--accept-changed-program` | Reproduced, and intended: the checkpoint is still the other program's. The refusal changes nothing, and the option is not needed after the next checkpoint |
| A `coastal --initial-state RUN_DIRECTORY` run is refused once its source has been resumed | Reproduced, and intended: the input has changed. The refusal names the file |
| A resume on more nodes warns of unavailable states | Refuted by a resume from 3 nodes on 8 |
| `reprise node --overwrite` or `--resume` in a live local run | Refuted: both are refused |
| `--overwrite` deletes before it finds the `--checkpoint-directory` in use | Refuted: it is refused, and the earlier checkpoint stays |
| An empty `status.json` makes a requeued job fail | Refuted with `--job-id`: it resumes |
| A requeue before the first start ignores `--overwrite` | Refuted with `--job-id`: it overwrites |
| A moved case keeps a dangling `.reprise-files-*` link | Refuted for a run without a checkpoint: the next command removes it |
| Two kept checkpoints with one name | Fixed: branches-equal-checkpoint-names |
| An unpacked backup keeps later release markers | Fixed: restores-collect-after-unpacked-backup |
| `--overwrite` on a copy deletes the original's file versions | Refuted on two file systems: the original still resumes from an earlier checkpoint |
| A `cp -al` backup follows the live record | Fixed: `AHardLinkBackupKeepsItsRecord` |
| A host that `--overwrite` has left out | Fixed: operator-stale-disk-of-overwritten-run |
| A copy and its original fence each other in a site's etcd | A copy has keys of its own: operator-site-etcd-copy. Two concurrent runs have exact results |
| `--accept-changed-program` covers later recoveries | Fixed: `AcceptingAChangedProgramDoesNotCoverALaterTakeover` |
| An extension of a run of 0.3.0 that holds the future of its request | Untried |
| Slurm on several hosts, a site's etcd with TLS or users, partitions during a collect | Untried here |
| A resume ignores `--portable-math` | Refuted: it is refused without `--accept-changed-program`, and applied with it |
| An unrecompiled program of 0.4.0 fails without a cause; a `--checkpoint-directory` of 0.4.0 on a replaced rank 0 refuses an unchanged restart file; `--resume` waits if that option is omitted; `--or-start-over` refuses a new local directory; big-endian fields are exported as bytes | Reported by a tester of the part `sites`, and untried |
| `mpirun --enable-recovery` exits with 0 after a failure | Reproduced, with status 3 on every node. The status is Open MPI's. Not fixed |
| A cut-off minority holds all three copies | Reproduced with 3 of 7 machines during a resume. The others wait and say so, and the result after the heal is exact. Only copies on a majority would avoid the wait |
| Two rolled-back disks hide a checkpoint; too few nodes return after an outage | Untried here. Each exceeds the documented fault model |

**A run that 0.4.0 has overwritten with one node.** A resume on one node takes the new run. One on three takes the overwritten run, as 0.4.0 does, and moves the
other's checkpoints to `other-runs/`. The states equal those of a run on three nodes whose node 0 has an old disk, which must resume, so they allow no fix.

**`compute_checksum` collides for tiny tiles.** XXH3 XORs the seed, here the tile index, into a short input. Two tiles of three bytes have equal checksums with
`0 0 0` and with `0 0 7`. By the formula alone, so have two tiles of two `int64_t` with 0 and with 3. The value still equals the sequential one, and the runtime decides nothing by it.
Not changed: another seed would change the checksums that users have recorded, and those in the logs of stored runs.
Checkpoints use the unseeded XXH3-128, and `reprise export` writes the right bytes for these values.

**Random sequences of commands.** 97 of 99 new seeds passed. One repeated a line after SIGINT to `reprise node`, which by reading is the documented limit between printing and
recording. One stopped after a takeover with a log that only the lost machine had, which is a known issue.

Later, 171 of 172 passed. The other repeated two lines after SIGINT to all nodes of `reprise node`: an agent then exits at once, without saving the count of its last batch.

**The simulator's rule for absent nodes.** It took a restarted coordinator for trusted if its last epoch had reached its own disk but not the `--checkpoint-directory`.
It then reported a documented wait as a failure. It now compares with the higher of the two epochs.

## Two tests failed now and then under load

Formerly `memory-and-standby-tests-under-load`.

Both tests were wrong, and the system behaved as documented. Found in repeated runs of the suite, and examined by a model.

**`LargeCheckpointsAddLittleMemory`.** If one node is slower, balancing moves tiles. With a lower priority for node 1, one run moved 64 MB and had a peak of 155 MB
instead of 90 MB. The test now uses `--placement static` with the same limit, so a migration can no longer raise the reference either.

**`Standby.TakesOverAtEachFailure`.** A demoted program takes over only from a checkpoint beyond its position, and the test killed the next program after two
checkpoints at any position. Under load, the demoted programs were still ahead in more than a tenth of the runs. The program now shows its step as the name of its process, and
`expect_promotion` waits for a checkpoint beyond the followers' steps. 48 of 48 runs passed under that load. The assertions are unchanged.

### The position of an extension

`ChangedOrShorterProgramIsRefusedAndTheCheckpointSurvives` once failed under load. It expected the checkpoint before `final`, which had all tasks of the run,
and got the requested one before that, with the right checksum. By reading, that was an automatic checkpoint among the final reads, which no extension matches.
32 further runs did not repeat it. The tests now also accept the next checkpoint in exactly that state.

## Some invalid command lines exited with 1

Case: operator-invalid-command-line-status. Found by a model tester of the part `operator`.

**Symptom.** An unknown `--option`, or `--resume` without a run directory, looked like a failed run.

**Cause.** Only the parser's errors gave 2.

**Fix.** Later checks of the command line throw `UsageError`.

**Tests.** The case, and `AnInvalidListOfHostsIsAnInvalidCommandLine`.

**Cost.** None.

**Wrong guess.** Errors in a host file gave 2 at first. They depend on a file, and an existing test expects 1.
