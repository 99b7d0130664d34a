# A new directory showed the files of the link that it replaced

Cases: `specs-link-replaced-by-directory`. Found by a model tester of the part `specs`.

## How it showed

A node that was ahead of rank 0 read a file of the link's old target.

## Cause

Entries below a directory of the view were looked up at the real path, which was still the link.

## Fix

A directory of the program has no real entries while its real path, or one above it, is a link.

## Test

The case.

## Cost

One `lstat` for each such directory in a path.
