# When loop state may jump

## Problem

Eleven reproduced bugs had one form: after `register_loop_state` had jumped, the process differed from one that had fast-forwarded.
There were two causes.

1. The jump was allowed unless the loop had *changed* a file. An open input's offset, a pipe to a filter, a listing and a look-up all
   carry state across iterations too.
2. The view of the files did not see the skipped declarations of outputs. `skipped_position` made up for that: it erased the set-up's
   removals, took real files for originals, and looked the journal up at another position. Each of these guesses had a case against it.

## Options

| Option | Result |
| --- | --- |
| Patch each guess of `skipped_position` | Not built. Each patch needs to know which paths the skipped launches wrote, and then no guess is needed |
| Keep the wait log, and fall back to a fast-forward at the first doubtful call | Not built. The log would grow with the steps in every run, and the call may come after hours |
| Pass the output catalog to every file server | Not built. The catalog lacks the files of `shared`, skipped tasks and the order against the set-up |
| Save the declarations with the mark, and repeat them at the jump | Chosen. The server then gets what a fast-forward sends it, without the superseded versions |

## Design

`LoopGuard` decides at each call whether rank 0 may set a mark, and so before the wait log is discarded.

- The server counts every call of code outside tasks on a path of the view. One in the loop ends the marks for good. Two kinds do not
  count: declarations, which the jump repeats, and the look-up of a directory that exists.
- The server sets `F_SETSIG` on each open file that it passes to the program. That belongs to the open file, so it survives `dup`, `fork`
  and `exec`, needs no table, and tells a wrapper's `< namelist` from the runtime's own packs and leases.
- A pipe that the agent has neither inherited nor reads leads to another process. At first any descriptor of the agent counted, but it also holds the
  write ends of the filters' pipes, and clients-loop-state-pipeline-loses-lines failed again.
- The working directory, the umask, the environment and children are compared at each call, and forbid only that mark.

A mark of 0.4.0 has no declarations. If its log is already discarded, such a run still resumes through `skipped_position`, with the
old bugs; no information exists to do better. See [bugs-loop-state-jumps.md#a-run-that-040-had-started-jumped-over-iterations-that-use-files](bugs-loop-state-jumps.md#a-run-that-040-had-started-jumped-over-iterations-that-use-files).

## Wrong guesses

- I first counted every look-up. `FilesTest.ALoopIsSkippedOnlyUpToItsFirstWrite` failed, because every shell calls `stat` on `$PWD` and `.`.
  Exempting the working directory by name was not enough, since `$PWD` may be stale.
- With every look-up counted, no Python program jumped: the first launch of a task called `os.path.isfile` on its source file. That also made
  clients-python-loop-state-false-refusal pass for the wrong reason. The binding now declares the file first.

## Cost

- A loop that reads a file outside tasks, loads a store, or runs behind a pipe resumes by fast-forward, in time proportional to its
  launches, and its wait log grows.
- Each checkpoint has about 20 bytes and the path for each distinct output of the loop. At 8 MiB the marks end.
- Rank 0 reads `/proc/self/status` for the umask in each iteration.
