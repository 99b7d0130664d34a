# After one rename, the copies of all removed outputs stayed

Cases: `known-3.1-rename-keeps-copies`. Found by the review of known bugs, and reproduced by a model tester.

## How it showed

60 outputs of 1 MiB, each removed after the next, occupied 180 MiB.

## Cause

The publisher could not tell a removed file from a renamed one, so one flag turned off every release.

## Fix

The flag is gone. With [the history of outputs](bug-files-collect-restores-removed.md), the catalog releases each
version that has no name left, also between checkpoints. The case now measures 3 MiB.

## Test

The case.

## Cost

None.
