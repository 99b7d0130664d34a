# Errors of close, rename and locks on network file systems

## Problem

A reading against close(2), rename(2) and Lustre's sources found four faults, each reproduced with a preloaded library. A write
error at `close` published a truncated store with status 0. Without `RENAME_EXCHANGE`, a failure between the two renames deleted
both versions. A quota failed a run that a full disk only delays. `reprise collect` took a missing lock call for an active run.

## Closing

`File::close` throws, and every writer calls it, also after an fsync. Syncing the writing descriptor instead would make the
worker wait for the disk. A task's own `close` is out of reach, so the manual tells it to check. A failed backup of a file that
a recovery or `collect` replaces was ignored too; now the recovery waits and `collect` fails.

## Replacing a store

| Option | Assessment |
| --- | --- |
| Rename the old store to a visible sibling | No cleanup can delete it. But the rename into the epoch's directory is the fence: a paused publisher could take away a newer store |
| Keep it in the staging directory under its own name, and let every cleanup restore it if the final path is missing | Chosen. Cleanups remove that subdirectory with `rmdir` only, so a rename that lands after their listing survives |

The longer cleanup exposed an older race in the simulator: a fenced node found its staged file missing while the file's directory
still existed, and failed the run instead of checking its epoch.

## Test

`FileErrorTest` fails each write, close, fsync and rename of a store's replacement in turn, with EIO and with SIGKILL, without
a launcher and for two locations. The simulated tests that fail each disk change of a checkpoint now include `close`.

## Files of the run directory

A full disk must not end a run, so a failed write or close of a log or of `printed-lines` is reported once, and the run continues.
A token file is requested output, and fails the run. The audit also found that `reprise` and `coastal` exited with status 0 after
a failed write to their own standard output. Writes to the pipes between processes stay unchecked: the reader's exit is handled.
