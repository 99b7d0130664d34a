# A recovery deleted files through a symbolic link

Cases: `specs-recovery-deletes-through-symlink`. Found by a model tester of the part `specs`.

## How it showed

After `mv output archive; ln -s archive output` and a killed node, `archive` was empty.

## Cause

The removal of `output/job1.txt` was repeated by its old path, which now led through the link.

## Fix

The view's paths have no symbolic links, so a real link above one belongs to a later state. Removals and backups skip
such a path, and a creation replaces the link.

## Test

The case, and `ARepeatedMoveDoesNotFollowTheLinkThatReplacesItsDirectory`, whose checkpoint precedes the move.

## Cost

One `lstat` for each directory of a changed path.
