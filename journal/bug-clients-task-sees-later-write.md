# A task read what the program wrote after its launch

Cases: `clients-task-sees-later-write`, `clients-task-sees-later-append`, `reports-task-reads-later-write`. Found by a
model tester of the part `clients`.

## How it showed

The program rewrote or appended to a file in each step, and launched tasks that read it. They got a later step's
content, with status 0.

## Cause

The server copied a file for unfinished tasks only at an `open` that truncated or updated it. Appends and writes through
an open descriptor were never seen. A task also got the file's own inode, so the program could change it in the middle
of the task's read.

## Fix

While the node has unfinished tasks, the preloaded library reports the range of a write before it happens.
`ContentHistory` keeps the old length and the overwritten bytes, for each inode and stream position. A task reads a
snapshot: the present content with those bytes put back. The reply to a report says from which offset no further report
is needed before the next launch, so a log costs one request in each step.

A C stream writes through calls that cannot be interposed. Its wrappers report the range when the call may flush the
buffer.

## Test

The cases, and `LaunchContextTest`, which compares what tasks see between random changes with a sequential run.

## Cost

One request for each written file and each step that has unfinished tasks, also for the reopened time series that needed
none before. One copy of each version that tasks read. A file that changed within the last 25 ms is compared again at
each `open`, because two writes in one clock tick leave equal times.

## Rejected and left open

Copying the file at the first write after a launch is simpler, but a NetCDF history whose header changes in each step
would be copied in each step. Waiting for the tasks inside `write` deadlocks under a library's lock.

Open: a store to a shared mapping after a later launch is not seen. A thread or process other than the issuing thread
writes at the position of that thread's latest request, or of its own start, so tasks that were launched since then can
see its write. `fprintf` in the middle of a file keeps everything up to the file's end.
