# Another hard link got the content only when the run succeeded

Cases: `known-1.4-hard-link-updated-late`, and `layer-hard-link-stays-old-after-kill`, which is open.
Found by a model tester of the part `known`.

## How it showed

After a stop, the other link of a log had only the old rows.

## Cause

The original inodes were updated only for status 0.

## Fix

They are updated at every end that the agent sees.

## Test

The case.

## Cost

None.

## Rejected and left open

Open: during the run, and after the agent is killed, the other link has the old content.

Two ways were considered and not built. Writing such a file in place would show the change too early to a task that reads another link, whose directory
rank 0 does not know, and each recovery must still give the path a new inode. Updating the inode at each checkpoint has the first problem too.
