# A scheduler's SIGTERM reaches the filters and helpers too

**Problem.** A time limit sends SIGTERM to every process. Under `reprise run ... | tee`, and with `tail -f` inside the run, 3 of 3 runs of
an ordinary Fortran model ended without a final checkpoint.

## Inside the run

The handler that drops a foreign SIGTERM still interrupted `poll`, and `tail --pid` takes `EINTR` for an error.

| Option | Result |
| --- | --- |
| Ignore SIGTERM, and send the script's own as a real-time signal | Not built. A child between `exec` and the library's constructor would end with another status, and masks and `sigwait` would miss it |
| Restart the system call from the handler | Not built. The signal frame lacks its number |
| Let the helper fail, and hold its parent's `wait` | Alone it is not enough: the helper's readers see an early end of file |
| Restart `poll`, `select`, `epoll_wait`, the sleeps and `pause` after a dropped signal | Chosen. A timeout starts anew, which these calls allow |

A helper that is static, or is just starting, still dies. The agent then holds its parent's `wait` until the stop, or for 2 s if none is
requested. If it is a filter, that is a fault like SIGKILL, and the last checkpoint remains. Commands that the program starts now drop the
signal too: otherwise a task could save the result of a killed `system()` in the final checkpoint. A child that the program has only forked still dies.

## Outside the run

The launcher cannot protect `tee`. A closed pipe now requests a stop, so the order of the signals does not matter. The remaining lines go to
`unread-output`, which the resume prints first. The lines that were still in the pipe are read back through `/proc/self/fd/1`.

**Wrong guess.** That was not enough: 1 of 10 runs with three stops each lost a line, at a load of about 200. A process with a pending
fatal signal completes the `read` in which it waits, so `tee` consumed a line and died.

| Option | Result |
| --- | --- |
| Hold lines back once SIGTERM has arrived | Not built. The reader may have been woken before that |
| Repeat the last batch unless the reader was seen idle after it | Not built. It replaces a rare loss with a more frequent repeat |
| Read the reader's `/proc/PID/io` | Not built. It is gone once the reader is reaped |
| Compare the end of the regular files that the reader writes with the last text | Chosen |

A reader that changes the text, or a later stage of its pipeline, can still take lines with it. Nothing outside that process shows which.
