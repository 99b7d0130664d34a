# A recovery made all relative symbolic links point to one target

Cases: `specs-recovery-merges-symlinks`. Found by a model tester of the part `specs`.

## How it showed

After a killed node, `fort.22` led to the mesh, with status 0.

## Cause

The installation found hard links by `stat`. A relative link dangles in the private directory, so all had one identity.

## Fix

It uses the inode from `lstat`.

## Test

The case.

## Cost

None.
