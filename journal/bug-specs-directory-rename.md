# Renaming a directory replaced it by a new one

Cases: `specs-directory-rename`, `reports-rename-working-directory`. Found by a model tester of the part `specs`.

## How it showed

It lost its mode and time, and a process inside it lost its working directory.

## Cause

The writer created the destination, and moved the entries one by one.

## Fix

If the real tree equals the view's, the writer journals every entry, and then renames the directory itself. Other
processes find their working directory by its inode, whether rank 0 is ahead of them or behind.

## Test

The cases, and `ARenamedDirectoryKeepsItsIdentity`.

## Cost

One more traversal of the tree.

## Rejected and left open

A private tree of real directories would replace this emulation, but was too risky for the time.

Open: a directory that holds a failed epoch's files still moves entry by entry, and keeps only its mode.
