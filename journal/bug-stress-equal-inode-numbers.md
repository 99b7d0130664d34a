# Files on different file systems were taken for one

Cases: `stress-equal-inode-numbers`. Found by a model tester of the part `stress`.

## How it showed

A reader of one file got the new content of another with the same inode number and size.

## Cause

An original's content key had no device, because machines number theirs differently. The kept inodes had the same fault.

## Fix

The key includes the path of the mount point, unless the file is on the working directory's file system. The keys in
earlier journals are still found, and are checked against the path of their entry.

## Test

The case.

## Cost

One `stat` for each directory.
