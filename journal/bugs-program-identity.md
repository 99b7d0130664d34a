# The comparison of code missed a change, or reported a false one

Code reached the process in a way that the identity of the program did not cover.

## A resume accepted a changed Python task that no file defines

- Case: adapters-python-inline-task-change-accepted. It fails on 3920f81 too
- Finder: a model tester of the part `adapters`
- Symptom: With `python3 -c`, 10 steps of `+= 1` and a resume to 20 steps with `+= 2` gave 30, with status 0.
- Cause: Only the task's file identified its code.
- Fix: Without a file, the bytecode, constants and names of the task, and of the global functions that it names, are among its bound values.
- A model tester of the part `branches` found three gaps, which are closed: a decorated function, a default, and a relative file name
  given to `compile`. Case: branches-python-inline-helper-change-accepted.
- Cost: None for a task in a file.
- Rejected: The whole text of `-c`. A job script may expand a step count or a job id in it, and such a resume is valid.
- Remainder: Global variables and methods are not compared, and neither is the code of a run of 0.4.0.

## A resume accepts a changed keyword-only default of a Python task

- Case: clients-python-changed-default-accepted
- Finder: a model tester of the part `clients`
- Symptom: With another default, or another value in a decorator's closure, a resume keeps the old results and has status 0.
- Cause: The digest of a launch has the task's name and arguments only.
- Fix: A checkpoint has a hash of these values for each task name, and a resume compares it at each function's first launch before the
  checkpoint. The digest stays as it is, so earlier checkpoints resume. Nodes and recoveries do not compare the hash, since a default
  such as `time.time()` may differ there without changing a result.
- Further case: clients-python-changed-decorator-accepted
- Cost: A resume with a changed default that affects no result, such as a verbosity or a start time, needs `--accept-changed-program`.
- Second fix: A model tester of the part `defaults` found three gaps. A name now has a hash for each of up to 32 variants, named tuples
  count, and a loop-state jump compares the functions that exist then. It refuses only if variants of the checkpoint are missing and as
  many unknown ones exist, so a function that the loop defines, or one that is not yet launched, passes.
- Its cases: defaults-task-variants-accept-changed-default, defaults-named-tuple-default-not-compared,
  defaults-loop-jump-accepts-changed-default
- Remainder: Not compared are other objects, variables that the decorator assigns, variants after the 32nd, functions that skipped
  iterations define, and global variables, as in the other languages.
- Regression, found by a model tester of the part `times`: A jump took an unused variant of a factory for the changed form of one that
  the loop creates. A jump no longer compares functions that another function defines. Case: times-unused-variant-refuses-resume.

## A module that is loaded by its path is not recorded

Case: clients-python-module-by-path. Found by a model tester of the part `clients`.

**Symptom.** A recovery ran the edited module, with status 0.

**Cause.** Only `PathFinder` was observed. Python reads the bytecode, and `__pycache__` is outside the view.

**Fix.** When the preloaded library opens `__pycache__/NAME.cpython-*.pyc`, it also opens `NAME.py`. That covers every
loader and child process, also before `import reprise`.

**Attempts.** An audit hook would miss what was loaded before it. Declaring the file would refuse a program that
generates and reloads a module.

**Tests.** `Python.ResumeNoticesAChangedModuleThatWasLoadedFromItsBytecode`.

**Cost.** One more request for each module outside the system's directories.

## A recovery under a script misses the deleted program, and reports success

Cases: defaults-deleted-program-ends-with-success, core-script-skips-program-in-recovery. Found by a model tester of the part `defaults`.

**Symptom.** `./model | tee log` ended with status 0 after 26 of 150 steps.

**Cause.** Only the agent's own `exec` fell back to the pinned copy. And a command without a `Runtime` counted as successful although the run had a checkpoint.

**Fix.** The file server answers the `exec` of a missing file with its pinned copy. A command that ends without a `Runtime` despite a checkpoint is an error.

**Cost.** None.

**Limit.** A shell that searches `PATH` looks the file up first, so that run ends with the error. Before the first checkpoint, it ends with the script's status.

## A recovery read a rebuilt executable without a comparison

Case: defaults-rebuild-changes-recorded-checksum. Found by a model tester of the part `defaults`; the case was written again from its name.
A regression of bugs-program-identity.md#a-resume-accepted-a-rebuilt-child-executable-or-a-briefly-loaded-library.

**Symptom.** A script recorded `sha256sum model`. After a rebuild and a recovery, the file held the checksum of the new executable beside the results of the pinned one, with status 0.

**Cause.** When executed files became inputs, the runtime's executable was exempted from every record, and so from those of ordinary reads too.

**Fix.** Only its execution is exempt. Once the run has read the file, it is an input, as in 0.4.0.

**Cost.** Such a run again refuses a recovery after a rebuild, and names the file.

## Briefly loaded libraries stopped valid programs

Cases: defaults-reloaded-library-stops-run, defaults-equal-library-names-stop-run. Found by a model tester of the part `defaults`; regressions of
bugs-program-identity.md#a-resume-accepted-a-rebuilt-child-executable-or-a-briefly-loaded-library, whose scan in `dlclose` sees every library.

**Symptom.** Without a fault, the run stopped for differing code if `main` compiled and loaded `./kernel.so` again, or if two nodes each loaded another `plugin.so`.

**Cause.** A library was identified by its file name for the whole run, even if the run had written it.

**Fix.** `dlopen` tells the runtime which files the run has written, and those are neither compared nor pinned. A loaded library is also recorded by its path, and the
record by name is withdrawn if it is unloaded before the nodes have exchanged it.

**Rejected.** Paths alone: a moved and rebuilt plugin would pass. Counting an unloaded library as an input: a recovery would refuse one whose pinned copy it has.

**Open.** Two libraries of one name that different nodes hold at checkpoints are still refused, as in 0.4.0.

**Cost.** One more component for each loaded library. A change of the compiler that generates a library is not detected.

## A resume accepted the rebuilt interpreter of a script

Case: defaults-script-interpreter-not-compared. Found by a model tester of the part `defaults`.

**Symptom.** An extended run mixed the results of two versions of the program in a `#!` line, with status 0.

**Cause.** The kernel opens the interpreter itself, so only the script became an input.

**Fix.** Each `exec` reads that line and reports the interpreter as executed, and in turn the interpreter of that.
A symbolic link through which `main` starts a child is compared too (identity-relinked-child-executable, found by reading), unless it leads to the
pinned executable (identity-linked-executable-refuses-recovery).

**Not covered.** The command of `reprise run` itself, unless it is the runtime's executable: the agent starts it without the preloaded library.

**Cost.** Four system calls for each `exec`.

## A resume accepted a rebuilt child executable or a briefly loaded library

Case: identity-replaced-child-code. Suspected by reading (known bug 1.10), and reproduced by the model that fixed it.

**Symptom.** An extended run mixed the results of two versions of `./factor`, with status 0.

**Cause.** The kernel opens an executable, so it was no input. The scan of the loaded code is periodic, and missed a library between two scans.

**Fix.** An executed file counts as an input. The exceptions are the runtime's own executable, which is pinned, and `reprise`. `dlclose` scans
the loaded code, or in a process without a runtime records the library as an input.

**Rejected.** Recording every `dlopen` as an input: a recovery would refuse a rebuilt plugin whose pinned copy it has.

**What stays undetected.** Programs in the system's directories, and the libraries that a child process never unloads.

**Cost.** A rebuilt child needs `--accept-changed-program`, and stops a run that starts it again. A library is hashed whenever it has been loaded again.

## A library that is overwritten just before its lease goes unnoticed

Formerly `library-overwritten-before-its-lease`.

Found by a model developer, from a rare failure of `IdentityTest.LibraryThatIsOverwrittenInPlaceDoesNotChangeTheResult`.
Class 1, by reading: the tasks could run the new code.

**Cause.** A process hashes a library, copies it and then takes a read lease. From then on it trusted the lease alone, which
does not report a writer that had already finished. A node that finds the copy of another node has the same interval.

**Fix.** A lease counts only if the file still has the state of the scan. Otherwise the comparison for files without a lease
ends the process, and the recovery uses the copy.

**Test.** `LoadedCode.FindsALibraryThatWasOverwrittenBetweenTheScanAndTheLease` fails without the fix.

**Cost.** One `fstat` for each library.

## A colon in the run directory disables the pinned libraries

Case: stress-colon-in-run-directory. Found by a model tester of the part `stress`.

**Symptom.** With a directory named by `date -Iminutes`, a recovery after a rebuild ended with "the program's code differs".

**Cause.** `LD_AUDIT` is a list that colons separate, and has no escape.

**Fix.** For such a path, the agent keeps the audit library open and passes `/proc/PID/fd/N`.

**Test.** The case. **Cost.** One descriptor.

## Overwritten code of another user prints wrong lines

Case: stress-foreign-library-overwrite. Found by a model tester of the part `stress`.

**Symptom.** After `cp` over a colleague's loaded library, up to 18 lines had values of the new code. The recovery corrected the fields only.

**Cause.** A lease needs ownership. Without one, the program polled the file's time once a second, and printed meanwhile.

**Fix.** The program tells its agent which loaded files have no lease. The coordinator checks their times after each read of standard output, and drops the text and
ends the program if one has changed. The time changes before the content, so accepted text was computed by the right code.

**Test.** The case. **Cost.** One `stat` for each such file and each read.

**Limit.** A copy of the library that only another machine sees is still found by that machine's poll alone.

**Rejected.** Moving the mappings to anonymous memory would make the process immune, but truncation also discards the library's modified data pages, and those cannot be
moved while other threads run.

## A resume refuses an unchanged inline program whose helper has a computed default

Case: units-inline-helper-default-refused, which is expected to fail. Found by a model tester of the part `units`. Class 2, and a regression against 0.4.0.

**Symptom.** Under `python3 -c`, a task calls `def log_progress(text, start_time=time.time())`. `--resume` exits with status 1.

**Cause.** No file holds such code, so the fix of branches-python-inline-helper-change-accepted hashes the helpers' bytecode and evaluated defaults.
A function does not record whether its default was a literal.

**Why that fix stays.** Without it, a resume accepts a changed default and gives a wrong answer with status 0. `--accept-changed-program` passes the refusal.

**Later fix.** A literal default is the very object in the constants of the code that defines the function, and under `python3 -c` that code is still on the
stack. Other defaults are then not compared, just as for a helper in a file. If the defining code has returned, as after `exec`, all defaults count.
