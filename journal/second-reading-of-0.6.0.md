# Second reading of the changed tests and the preconditions of 0.6.0

**Problem.** A changed test and a precondition each need a reader who did not write them. This reading covers the test diffs since
e3a5828a. Nothing was built or run, so each stop below was tried on paper only.

**Not read:** the diffs of tests/coastal and tests/compatibility, most of tests/packaging and tests/python, the cases' model programs,
`harness/open_output.py`, and the cases engine-long-task-limit-serializes, layer-growing-input-copied-each-step,
layer-many-inputs-copied-at-each-open and layer-log-line-slows-launches.

## Weaker tests

| Test | What it no longer checks | Smallest repair |
| --- | --- | --- |
| `SeparateDisksTest.AFileOfTheLostMachineIsNotNeeded...` | A removal and an append after the takeover. The two new tests cover a look-up and `<>` | Run the former actions too, and demand the stop |
| `check_directory_refusal` | Added files, and any file if `previous` is absent | Demand that no output was published |
| streams-takeover-store-removal-stops, background-child-killed-after-timeout, `FailsAndNamesTheProcessesThatDoNotEnd` | Files after the stop | Assert the stores, `archive.txt` and `log` |
| numbers-reopen-hides-program-unit | The barrier is open from the start, so an asynchronous launch can pass by timing | Assert that the launch is synchronous |
| `Explain.NamesTheDumpOfCoastalWithoutAHint` | The default placement, under which migrations can displace the dump's row | Rank those rows last, and drop `--placement static` |
| `FortranArrays.LaunchTakesComponents...` | The exit status | Assert 1 for gfortran 13, and otherwise 0 |
| layer-large-input-changes-while-open, layer-running-child-write-reaches-earlier-tasks | The number of restarts. The slow path justifies one | Refuse `epoch 3` |
| pipes-task-messages-shift-held-lines | Repeated lines after `--resume-from` | Demand increasing steps |

All were repaired after this reading, except `Explain` and `SeparateDisksTest`. The steps of pipes-task-messages-shift-held-lines must be consecutive within the
branch only, since its message says that lines at the joint may repeat.

Six cases that replaced a time limit by a count have not been run with their fix reverted, so their strictness is unproven:
branches-kept-descriptor-slows-* (two), layer-growing-input-*, layer-header-update-*, layer-many-inputs-* and engine-long-task-limit-*.

## Fault tests

| Change | Verdict |
| --- | --- |
| Shards of the crash, fencing and cluster simulations | As strict: the same indices and seeds, and proportional thresholds |
| `drive_faults.py` appends 250 steps and two kills | A changed workload, accepted. The test was wrong to require a demotion that `collect_statistics` can prevent. The earlier faults and checks remain, but a demotion among the random faults is no longer required |
| `outside_tasks_test.py` creates its hard links inside the run | Accepted: the same links, seed and faults. Writes through earlier links stop, which `AWriteToAFileWithAnotherHardLinkStopsTheRun` demands |
| `AFormerCoordinatorKeepsAnInputThatItsJournalHasUnderAnotherLink` replaces the file | Accepted for the same reason. It is unproven that it still fails without its fix |
| `WaitsAndSaysSoIfAllCopiesAreLost`, `UnreachableSpareDoesNotHide...` | The former expectations were wrong, and the replacements are stricter |

The other diffs that were read are as strict, or demand a deliberate stop by its message. Two exceptions are accepted:
limits-clock-dependent-lines now tests a precondition, and `SbatchTest.ResumeFromApplies...` expects an exact repeat from the named checkpoint.

## Preconditions and limits

| Case | Stop tried | Verdict |
| --- | --- | --- |
| A log that only the lost machine had, outside the working directory or beyond 4,096 entries | After a takeover on separate disks, refuse an append that creates a file which the saved listing does not cover | Open: the runtime knows where its listing ends |
| `fwscanf` on a kept stream | Wrap it as `fgetwc` and `fscanf` are | Open, and absent from the manual. src/ has no wrapper |
| `Speed` or `Water Level` without a unit | Refuse where `has_ambiguous_unit` now warns | Open: a warning closes nothing, and a unit in the title is an easy remedy |
| A file that only tasks test for or list changes, and their machine is lost | Save the tasks' look-ups on other machines before their results are used, or refuse a recovery if the directory's time has changed | Open: the second stop was rejected for refusing valid runs, which does not make the case undetectable |
| A backup without any output | Refuse a resume that finds none of the recorded outputs, unless an option says that they were archived | Accepted narrowly: the two states are identical, and the stop refuses ordinary job chains |
| A reformatted store that equals `save_fields` output | Refuse where the two readings differ | Accepted: the bytes are identical, and released stores must open. It belongs in "Preconditions" |
| A paused coordinator repeats lines | Fencing at the end of the lease | Accepted: no protocol makes the write and its record atomic |
| An outside filter loses lines | Compare the reader's files | Accepted: the buffer of a filter that changes the text is invisible. "No line is lost" should exclude it |
| Direct system calls, and children that they or a daemon start | seccomp, `ptrace` | Accepted: both break valid programs |
| A nondeterministic task, lines that depend on the clock, a wait that times out | Compare the repeat | Accepted: no sequential result exists |
| A task passes work through polled memory | None has a call to intercept | Accepted. For a polled file, the calls are visible, but not their purpose |
| Two failure domains for three copies | Require three where they exist | No wrong answer: the manual promises the loss of one domain. It departs from the design's I8, and replica-placement.md gives the reason |
