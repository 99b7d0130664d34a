# Another hard link got the content only when the run succeeded

Case: `layer-hard-link-stays-old-after-kill`. A stop has since replaced the write-back below: see file-stops.md.
Found by a model tester of the part `known`.

## How it showed

After a stop, the other link of a log had only the old rows.

## Cause

The original inodes were updated only for status 0.

## Fix

They are updated at every end that the agent sees. The inode of a log that the program appends to without having read it also gets the new
bytes at each acknowledged checkpoint, when no node needs its old length any more.

## Test

The case.

## Cost

One more copy of such a log, since a run in a case that `cp -al` has cloned may extend the same inode.

## Rejected and left open

Open: after the agent is killed, the other link lacks the rows since the last checkpoint, and all other kinds of changes, until a resume ends.

No complete fix exists. Writing in place would let a paused former rank 0 append to the final file, since its descriptor cannot be revoked and the
unknown links cannot get a new inode. Overwriting the inode at each checkpoint would change a file that a follower is still reading.
