# Followers, the one kind of standby

**Problem.** In 0.3.0 a worker kept a dormant `fork()` of itself (fast-recovery.md). The copy lacks the program's threads and
children, and shares its unlinked files. After one crash, a program with a scratch file counted 585 samples for 400, one
with a background thread hung, and one with a child failed in `waitpid`. Stopping the workers for the fork also erased a
task's pending exception. The checks for threads, mappings and descriptors each covered one case, so the fork is deleted,
with the parking of background threads and the ownership flags of descriptors. Commit e075c02 has it.

## When a worker starts a follower

A follower repeats the *restart time* R, the set-up and the fast-forward. On a one-core node it takes R from the run for
certain, and saves R in each failure. With less than one failure in a run it never lowers the mean, so it is there only
to bound the worst case.

| Option | Verdict |
| --- | --- |
| Always | A set-up of 3 s is 3% of a run of 100 s, which is the whole budget for protection |
| Never | 6 billion launches take about 100 s to skip |
| Each node decides | Noise spreads the starts and moves over time, and each one delays all 800 nodes |
| A follower at idle priority | An unprivileged process cannot raise its priority again at its promotion |
| The coordinator decides from rank 0's R | Chosen |

Followers start at R = 5 s, or from 1 s once R is 1% of the run. They move only when they are 0.5 s behind, because each
move makes every node read the checkpoint's metadata. The thresholds are derived from the limits of 10 s and 3%, not tuned.

## Measuring R

0.3.0 subtracted the event loop's time from the wall time, which counts analysis and release too. Sampling from the
watchdog thread, once a second, is too noisy for a threshold of 1 s. `ProgramTimer` reads the coarse clock when the issuing
thread enters and leaves the engine: a sampler at the kernel's tick rate, for 5.8 ns a read. Single runs on a loaded machine:

| Run | R |
| --- | ---: |
| `coastal --refine 6 --tiles 4096`, 3 steps on 8 nodes | 0.16 s |
| `coastal --refine 1 --tiles 16`, 3,000 steps on 4 nodes | 0.03 s |
| `dunmere`, 29.6 million launches on 4 nodes | 0.55 s |

The guess of a few seconds for `coastal` was wrong: its set-up is nearly all tasks, which a restart skips. It gets no followers
on workers. `dunmere` gets them after about 270 million launches.

With loop state, R leaves out the iterations that a jump skips, and a follower waits at the start of the loop for free. The first
version froze R there. But marks stop if the loop ends, is entered again or writes files, and the fast-forward then grows
unseen. A checkpoint now records the program time since its mark, and from 2 s on a follower jumps and follows. If marks
resume and the log that it needs is discarded, it fails and is replaced.

## The program becomes the next follower

At first a promoted follower was replaced by a new process, which took R from every one-core node. After 0.7 billion launches of
`dunmere` with empty tasks on 5 machines, the rate was halved for 50 s, and a pause lost about 35 s. After 5.8 billion, R was 50 to 130 s.

The old program is beyond the checkpoint, but every wait returns the same value in the next epoch. So it can drop its engine wherever it
is blocked, and follow from the first later checkpoint. A spare has no old program, so it keeps two followers.

The first version interrupted only four kinds of call, and the agent blocked for up to 250 ms. After 5.4 billion launches on 32
machines, a machine was really lost, and the report gave 5.2 s. But 7 of 31 programs missed that limit and were killed. The rate
stayed 28% lower, and the next failure waited over a minute for their replacements. Now every call but the measurements and the waits
for output files is interruptible, and the promoted follower waits up to 2 s for the port instead of the agent.

| `dunmere --tiles 6400` with empty tasks on 9 machines, one run | Launches | Reported loss |
| --- | ---: | ---: |
| Pause | 0.47 billion | 3.9 s |
| Another pause a minute later | 0.62 billion | 5.4 s |
| Pause | 3.50 billion | 3.4 s |
| Crash a minute later | 3.66 billion | 3.5 s |

No active node started a process in these recoveries. After the last one the rate was 20% lower, for an unknown reason.

The promise checker rejected the demotion of a paused node's program, which had run tasks of an obsolete epoch and later received
acknowledgements. Such a program is now killed. Its node becomes a spare, and has time for a new follower.

## Open

- A program that has changed a file outside tasks is still replaced, and so is one that has measured times since the checkpoint.
- A second failure before the first checkpoint beyond the demoted programs needs new processes.
- Nothing holds a worker back for its follower. A program that only issues launches keeps its follower's initial lag.
