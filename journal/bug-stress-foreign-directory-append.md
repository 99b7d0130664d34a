# A writable file in an unwritable directory could not be updated

Cases: `stress-foreign-directory-append`, `specs-update-in-foreign-directory`. Found by a model tester of the part
`stress`.

## How it showed

After the program had read the file, its `open` for writing failed on rank 0 alone, and the rows were lost.

## Cause

A file that has been read is replaced by a copy, since other nodes may be reading its inode. That needs permission on
the directory, and the failure became the result of the program's call.

## Fix

Every process reads such a file from a private copy, so rank 0 can write in place. Any other failure to make the copy
stops the run.

## Test

The cases, which run as an ordinary user.

## Cost

One copy on each node of every writable input in such a directory.

## Rejected and left open

Open: above 64 MiB, with several hard links, or after a recovery, the write stops the run with the file's name. Copying
large inputs that are only read would slow down runs that work.
