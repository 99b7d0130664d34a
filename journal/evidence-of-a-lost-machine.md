# Stops for what only a lost machine knew

Cases: inputs-lost-machine-has-tested-input, inputs-file-added-beside-modules, takeovers-log-outside-shared-directory, and four tests in
tests/files/separate_disks_test.cpp. This replaces the second precondition of [inputs-before-a-recovery.md](inputs-before-a-recovery.md).

## Files that only tasks test for or list

**Problem.** The log of a lost machine is gone, so the repeat of its task accepted an added or removed file, after lines with the former result were printed.

| Option | Result |
| --- | --- |
| Replicate each look-up before the task continues | Not built. Notes only travel down the agent tree, without an acknowledgement, and each new path would cost a task a round trip |
| Refuse whenever the directory's change time follows the start | Not built. Job logs and editors change the working directory, and libraries test for optional files in `$HOME` and `/tmp` |
| The evidence below, and that time only where there is no other | Chosen |

| Change | Evidence |
| --- | --- |
| Added | The file's creation time, as for reads. The start time is shared through the journal, for an agent that starts late |
| Removed, with a shared journal | A mark for each file that a task finds, and notes with the names that tasks list. Both are written before the call returns |
| Removed, on separate disks | Each agent lists up to 4,096 names below the working directory at its start, and as many in each of its parent, `$HOME`, `$TMPDIR` and `/tmp`. Any other directory must have an earlier change time, unless the run has created it |

A journal on a network file system counts as shared, so those agents list nothing. The first epoch of a resume no longer counts as a recovery.

**Cost.** A task that looks three times leaves a mark, so its wait survives with a shared journal. On separate disks, nothing tells a waiting task from a finished one.
Two tests of tests/output opened a gate for a task of the destroyed machine. They now name it in `REPRISE_DIRECT_PATHS`, as a user must.

**What no survivor can see.** On separate disks: a file that only the lost machine had, one that was both added and removed during the run, and a change
before the start of the surviving agent. The manual states the precondition.

## Directories with Python modules

Python's importer lists the directory of the script, so a directory with modules was exempt, except for names with the extension of an input. The preloaded library now asks
CPython which module calls `readdir`. A listing of the import system is neither logged nor compared, and any other is compared like that of any directory.
The library takes the GIL only if CPython itself is the caller, since another library may hold a lock. Telling the importer by its preceding `stat` was rejected: `pathlib` makes the same calls.

## A log that the first rank 0 has not listed

The record of sizes now also has the directories that were not listed completely, and hidden files. A record of 0.6.0 counts as complete for none.
A writer on another machine refuses to create a file on a local disk in such a directory, or outside the working directory. `O_EXCL`, `O_TRUNC` without a
look-up, a directory of `mkdtemp` or a new private one whose name starts with `tmp`, and a file that the former writer has reported are exempt. With a shared journal, the host name tells that the machine is another one. That comparison
ends with the invocation, since the next job of a chain may have other hosts.

## Second reading of the precondition

The only stop for a file that no survivor has seen is to refuse every recovery after a lost machine on separate disks, since the survivors cannot know whether a
task of that machine has looked at all. Replicating each look-up would be exact, but a task that finds different files on different machines is already no
deterministic function of its inputs. Accepted.

## A wait that times out

Cases: inputs-recovery-finds-file-after-timeout, inputs-recovery-ends-wait-for-file. A program that has given up on a file and one that is still waiting have made the same calls until the next launch, and the second must find the file in a recovery.
A printed line is no evidence, since a waiting program may print too.

The two need not be told apart. The log now counts the look-ups of a wait, and the repeat misses the file as often. The first program then gives up again, and the second finds the file at its next attempt.
That costs a `pwrite` for each attempt, and the time of the wait if the file appears during the recovery. So a wait of over a minute is not repeated.

| Rejected option | Reason |
| --- | --- |
| Stop if the program has outlived its last look-up by several intervals | A paused node looks the same, and its recovery works today |
| Also hide the file for the duration of the wait, with a margin | A program with attempts left would give up on a file that exists |

**What remains.** A longer wait, and a wait by the clock whose repeat makes more attempts than the first run.
