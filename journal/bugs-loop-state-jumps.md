# A jump of loop state skipped an effect

The skipped iterations had used files, outputs or variables that the loop state does not hold.

## bindings-python-loop-state-aliases

**Runs of 0.4.0.** The first fix left out the call, which has a position in the stream, so such a run no longer resumed. A run
whose first loop values have the format of 0.4.0 now keeps the call, without a new mark. Its old mark does not say what was
shared, so a jump restores the sharing of the initial values unless the saved content contradicts it. The test is `ReleasedSharedLoop`.

## clients-loop-state-file-offset

- Cases: clients-loop-state-file-offset
- Finder: a model tester of the part `clients`
- Symptom: A recovery read a forcing file again from its first record: `momentum 15500.0` instead of `27500.0`, with status 0.
- Cause: Only files that were open for writing forbade the jump, and the jump skipped the reads that had advanced the offset.
- Fix: Any file of the program that is open at the start of the loop forbids the jump. [loop-state-jumps.md](loop-state-jumps.md)
  has the design, the wrong guesses and the cost.
- Tests: `Bugs.clients-loop-state-file-offset`, `LoopStateTest.ARedirectedStandardInputForbidsTheJump`

## clients-loop-state-listing-wrong

- Cases: clients-loop-state-listing-wrong, clients-loop-state-output-directory
- Finder: a model tester of the part `clients`
- Symptom: A recovery listed the output directory as empty and ended with a wrong level, or refused the run's own directory as a
  changed input.
- Cause: After the jump, the directory that skipped launches had created counted as an original, which the checkpoint recorded as
  absent.
- Fix: A listing or look-up in the loop ends the marks, and a jump repeats the declarations that create the directory.
  [loop-state-jumps.md](loop-state-jumps.md) has the design, the wrong guesses and the cost.
- Tests: `Bugs.clients-loop-state-listing-wrong`, `Bugs.clients-loop-state-output-directory`,
  `LoopStateTest.ALoopThatWritesOutputsIsSkippedAndItsOutputsAreVisible`

## clients-loop-state-pipeline-loses-lines

- Cases: clients-loop-state-pipeline-loses-lines
- Finder: a model tester of the part `clients`
- Symptom: `./model | grep step` printed 142 of 200 lines after a recovery.
- Cause: The jump skipped lines that the filter had only buffered.
- Fix: A pipe to another process than the agent forbids the jump. [loop-state-jumps.md](loop-state-jumps.md) has the design, the
  wrong guesses and the cost.
- Tests: `Bugs.clients-loop-state-pipeline-loses-lines`, `LoopStateTest.APipeFromAnotherProcessForbidsTheJump`

## A resume refuses equal loop state

Case: clients-python-loop-state-false-refusal. Found by a model tester of the part `clients`.

**Symptom.** `register_loop_state ... has other variables` for equal values.

**Cause.** The bytes of `marshal` depend on the identities of objects.

**Fix.** If the bytes differ, both versions are decoded and compared in version 2 of the format. Writing version 2
instead would have refused every checkpoint of 0.4.0.

**Tests.** `Python.ResumeComparesLoopStateByValue`.

**Cost.** None.

## Loop state that grows ends a recovery

Case: connectors-fortran-loop-state-grows. Found by a model tester of the part `connectors`.

**Symptom.** `the checkpoint holds 316 bytes ..., but the variables hold 12`.

**Cause.** A jump writes into the variables of the first call.

**Fix.** A call whose variables have other sizes than at the first call sets no mark, so a resume fast-forwards from an
earlier one.

**Tests.** `FortranArrays.LoopStateMayGrow`.

**Cost.** Such a resume does not take constant time.

## A jump changes Python's loop state

Cases: connectors-python-float-loop-counter, connectors-python-loop-state-array-order. Found by a model tester of the
part `connectors`.

**Symptom.** A float counter came back truncated, and a column-major array in row-major order.

**Cause.** The counter was stored as an integer, and an array as its values alone.

**Fix.** A third member of the saved tuple holds the counter, and each array's order of axes and identity. A resume does
not compare it, so checkpoints of 0.4.0 still match.

**Tests.** `Python.JumpRestoresAFloatCounterAndTheLayoutOfArrays`.

**Cost.** An iteration whose variables share a container, or are views of one array, sets no mark
(bindings-python-loop-state-aliases). A resume repeats it, and refuses such a run of 0.4.0.

## files-jump-forgets-removal

- Cases: files-jump-forgets-removal
- Finder: a model tester of the part `files`
- Symptom: On separate disks, a new rank 0 read a file that the set-up had removed: `total 1400` instead of `400`.
- Cause: The jump erased the removals from the view, in case a skipped launch had written those paths.
- Fix: The jump keeps the removals, and repeats the declarations. [loop-state-jumps.md](loop-state-jumps.md) has the design, the
  wrong guesses and the cost.
- Tests: `Bugs.files-jump-forgets-removal`

## files-jump-reinstalls-renamed-input

- Cases: files-jump-reinstalls-renamed-input
- Finder: a model tester of the part `files`
- Symptom: A recovery replaced the newest `best.txt` by the first guess that the set-up had renamed to that path.
- Cause: The jump skipped the declarations that replace the renamed file, so the new rank 0 installed the rename again.
- Fix: The jump repeats the declarations. [loop-state-jumps.md](loop-state-jumps.md) has the design, the wrong guesses and the
  cost.
- Tests: `Bugs.files-jump-reinstalls-renamed-input`

## files-jump-sees-future-outputs

- Cases: files-jump-sees-future-outputs
- Finder: a model tester of the part `files`
- Symptom: A recovery found dumps from after its checkpoint, and wrote 16 instead of 12.
- Cause: The jump erased the set-up's removals from the view, so the failed epoch's files showed.
- Fix: The jump erases nothing, and the loop's look-ups end the marks. [loop-state-jumps.md](loop-state-jumps.md) has the design,
  the wrong guesses and the cost.
- Tests: `Bugs.files-jump-sees-future-outputs`

## files-listed-output-stale-after-jump

- Cases: files-listed-output-stale-after-jump
- Finder: a model tester of the part `files`
- Symptom: After a recovery, reading an output whose directory the program had listed stopped the run.
- Cause: The look-up at `skipped_position` found the journal's open-ended entry of the listed version.
- Fix: The jump repeats the declarations, so the look-up names the latest version. [loop-state-jumps.md](loop-state-jumps.md) has
  the design, the wrong guesses and the cost.
- Tests: `Bugs.files-listed-output-stale-after-jump`

## files-rename-after-jump-gives-old-version

- Cases: files-rename-after-jump-gives-old-version
- Finder: a model tester of the part `files`
- Symptom: After a recovery, the archive had the run's input instead of its result.
- Cause: An output of a skipped iteration was an original of version 0, which under its new name found the true original in the
  journal.
- Fix: The jump repeats the declarations, so the output has its version. [loop-state-jumps.md](loop-state-jumps.md) has the
  design, the wrong guesses and the cost.
- Tests: `Bugs.files-rename-after-jump-gives-old-version`

## files-second-jump-reinstalls-set-up-file

- Cases: files-second-jump-reinstalls-set-up-file
- Finder: a model tester of the part `files`
- Symptom: A second recovery replaced an output by the placeholder of the set-up.
- Cause: A fast-forward only queues its declarations, so it set marks beyond the one that replaces the placeholder, and the next
  jump did not know of it.
- Fix: Every mark has the declarations before it, whether or not the server has applied them.
  [loop-state-jumps.md](loop-state-jumps.md) has the design, the wrong guesses and the cost.
- Tests: `Bugs.files-second-jump-reinstalls-set-up-file`

## known-1.1-skipped-outputs-absent

- Cases: known-1.1-skipped-outputs-absent
- Finder: a model tester of the part `known`
- Symptom: After a jump, ranks without the working directory of rank 0 counted about 334 of 400 outputs.
- Cause: They had not seen the skipped declarations, and took the paths for absent originals.
- Fix: Every node repeats the declarations at its jump. [loop-state-jumps.md](loop-state-jumps.md) has the design, the wrong
  guesses and the cost.
- Tests: `Bugs.known-1.1-skipped-outputs-absent`, `LoopStateTest.ALoopThatWritesOutputsIsSkippedAndItsOutputsAreVisible`

## layer-jump-rereads-direct-file

- Case: layer-jump-rereads-direct-file
- Finder: a model tester of the part `layer`, who tried the fix of clients-loop-state-file-offset
- Symptom: With loop state, a recovery read a forcing file in `~/.cache` again from its first record: `level 150` instead of `250`.
- Cause: Only the file server marked the program's open files, and it does not open those on a path that is left alone.
- Fix: The preloaded library marks a readable descriptor that code outside tasks opens directly. A character device forbids no jump.
- Not covered: such a file that the loop itself opens and keeps open. Its handle is then a variable that the loop changes.
- Test: `Bugs.layer-jump-rereads-direct-file`

## operator-loop-state-second-resume-wrong-file

- Cases: operator-loop-state-second-resume-wrong-file, operator-loop-state-second-failure-log
- Finder: a model tester of the part `operator`
- Symptom: The second restart after the loss of rank 0's disk read the run's own later file, and gave a wrong total or refused the
  log.
- Cause: A new rank 0 journals an original with the end position 0, which a look-up at `skipped_position` did not find.
- Fix: A jump no longer changes the position of look-ups. [loop-state-jumps.md](loop-state-jumps.md) has the design, the wrong
  guesses and the cost.
- Tests: `Bugs.operator-loop-state-second-resume-wrong-file`, `Bugs.operator-loop-state-second-failure-log`

## A run that 0.4.0 had started jumped over iterations that use files

Formerly `released-loop-jumps`.

Test: `ReleasedLoop.ResumeReadsTheNextRecordOfAnOpenFile`. It was left over from the fixes in [loop-state-jumps.md](loop-state-jumps.md).

**Symptom.** After an upgrade, the resume read a forcing file from its first record again. That gave a wrong result, or a refusal if the value
reached a launch before the checkpoint.

**Cause.** The loop mark of 0.4.0 says nothing about files, and was taken to be the only way to the checkpoint.

**Fix.** 0.4.0 discarded the wait log only in whole blocks of 256 KiB. If none is missing, the resume ignores the mark and fast-forwards. Its
later marks are complete.

**Regression.** A model tester of the part `requeues` deleted the forcing files that such a run had consumed. The fast-forward then failed where
the jump had worked, so the resume jumps if a recorded input is missing (`ResumeJumpsIfAConsumedInputIsGone`).

**What remains.** After about 10,000 to 20,000 waits in the loop, a block is missing, and the jump is the only way. The checkpoint does not tell whether
the skipped iterations used a file, so a stop would also hit runs for which the jump is right.

**Cost.** The first resume after the upgrade takes time in proportion to the launches.
