# With `coordinator`, an unclosed output was published without its data

Cases: `connectors-unclosed-output-published-empty`. Found by a model tester of the part `connectors`.

## How it showed

A Fortran task without `CLOSE` left an empty file, with status 0.

## Cause

The file was copied and unlinked when the task returned, and the flush at the end of the program went to the unlinked
inode.

## Fix

Where a file is copied, a writable descriptor of it is an error of the task that names the file. The case has the
outcome `stops`.

## Test

The case.

## Cost

A listing of the process's descriptors for each such file.

## Other attempts, and what remains

The runtime cannot flush the buffers of an arbitrary library, and waiting for the end of the program would prevent every
checkpoint. On a shared file system such a program still succeeds, and a checkpoint may precede the data.
