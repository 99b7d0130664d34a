# Which processes may be killed at the end of a run

**Problem.** The agent killed every leftover process that had no file open for writing, after at most 30 s. One that would have opened its
file later was lost with status 0. Three fixes had each added a kind of wait to the list of those that end by themselves.

| Option | Result |
| --- | --- |
| Wait without a limit | Not built. A monitor loop would hang every run |
| Fail for every leftover process | Not built. It refuses `tail -f log &`, and the `sleep` that survives `kill $!` of a monitor loop |
| Kill only what is known to do no further work, and fail for the rest after 30 s | Chosen |

Known are a `sleep`, a `tail` at the end of its files, and the children of a process that the script has signalled, each only if no parent
waits for it. They are killed once all others wait for a pipe or a child, so a filter behind them finishes.

This deleted the inspection of system calls and timers, the exempt files and the moving deadline.

**Cost.** A script that leaves a monitor loop or a daemon running now fails after 30 s, with its name. Before, it succeeded after the same time.
