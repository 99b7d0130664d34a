# Standard output exactly once

**Problem.** Every node runs the program, and a restart runs it again from its start. Its output must appear once.

| Option | Why not |
| --- | --- |
| Skip as many bytes as were printed | A repeated line that shows a timing has another length, and shifts everything after it |
| Skip as many lines as were printed | With registered loop state the resumed program does not print the skipped iterations again |
| Hold output until the next checkpoint | Exact, but a progress line would be up to 60 s late |
| Number the lines, and store the number in the commit record | Chosen |

Rank 0 flushes and writes a mark into its output pipe where a checkpoint begins, and again where a resume ends. The agent
discards everything before the second mark and continues with the number of the first. A mark in the pipe needs no round
trip on the issuing thread. It is written through a second descriptor, so a program that redirects its output to a file
gets no marks there. The unfinished line at a mark is stored in the record too.

A launcher sees all lines and drops repeated numbers. Without one, a paused coordinator could wake up and print what its
successor has printed already, so it waits until its children have answered a heartbeat that is newer than the line. That
delays output by about one heartbeat interval.

**Repeats.** Printing and recording are two steps, so a crash between them either repeats lines or, in the other order,
loses them. Repeating is the lesser harm. But the window was larger than necessary: the coordinator saved the count one
tick late, and the other nodes only with the next commit record. An outage that destroyed the coordinator's disk thus
repeated all output since the last checkpoint, 83 lines in a test on 9 nodes. Ranks 0 to 2 and the spares now save the
count as soon as it changes. That costs each of them one state file write for each heartbeat in which lines were printed.

**Wrong guess.** A run that has ended resets the printed count, since a longer run resumed from its checkpoint prints
other lines in the place of the final summary. At first a failed run did so too. A test that stopped a run, resumed it
with a changed program (refused), and then resumed it correctly got about 90 lines twice. Now only a run that printed
something resets the count.

## Lost and repeated lines in 0.2.0

**Lost.** A local agent counted a line as printed once it was in the socket to the launcher, so checkpoints passed lines
that a blocked launcher never wrote: 232 of 2,500 with a pipe that was not read. Only remote agents waited for the
launcher's answer. Now all do. The launcher writes whole lines in pieces of at most `PIPE_BUF` after a `poll` that also
watches SIGINT, so Ctrl-C works while the reader is behind and the count is exact. That also removed the launcher's buffer
for lines that overtook others: no epoch can now start beyond an unprinted line. `reprise node` had the same fault in
another form: it counted queued lines, and any write of the state file made that count durable.

**Repeated.** A failed run reset the count, and its resume repeated 399 lines. Keeping the count is wrong too: a program
that prints "unstable" and exits would lose the line with that number in the resumed run. The last 256 lines of a failed
run are therefore kept as hashes, and such a line is dropped only if its text is equal.

**Output of tasks.** Standard output of other ranks went to /dev/null. A descriptor cannot tell a task's line from the
program's, so each node logs both, and only the node whose task failed shows its last lines. Comparing every node's lines
with rank 0's was rejected: one line with a timing would make 800 nodes report. The pipe is read at most four times a
second unless it fills, so a progress line in every step does not wake 800 agents.

**Streams that the runtime cannot flush.** A log on `/dev/stdout` lost up to 25 of 720 lines in a recovery. Flushing more was the
wrong direction: no call reaches an `ofstream`, and a flush at a checkpoint changes how two streams interleave from one epoch to the
next. A fast-forward refills a buffer exactly as the first run did, so it is enough that nothing flushes at a time of its own choice,
as forks and the stop did. A jump over iterations does not refill it, so a program with such a stream is not jumped.
