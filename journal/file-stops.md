# Stops for hard links, FIFOs and children that cannot be followed

## Hard links

The program writes to a copy of an existing file, because other nodes may still read it. The copy was written back to the
original inode at the end and, for logs, at checkpoints. A killed agent left the other links stale.

| Option | Result |
| --- | --- |
| Write in place | A paused former rank 0 can still write, and other nodes see the change early through the other name |
| Stop if `st_nlink` exceeds 1 | Refuses the next job of a chain: a renamed output or input keeps a link in the earlier run directory |
| **Stop if a link is neither the program's nor in a run directory** | Chosen. The search runs only for a file with several links |

It covers the run's own directory, and those beside it or in the working directory. A link in a run directory elsewhere stops the run, and the remedy
in the message applies. The write-back remains only for a file of another owner, which a copy cannot keep.

## FIFOs

All nodes and recoveries shared a FIFO that existed before the run. Its bytes cannot be read or written again, so its `open` stops the run.

## Inode numbers in listings

`d_ino` was a hash of the path. It is now the number that a look-up shows, at one resolution for each entry inside the server. A look-up from the
library would have cost a request for each entry, and recorded every entry as an input. gnulib sorts directories above 10,000 entries by these numbers,
which differ between nodes, so it still gets 0 there.

## Children

| Child | Detection | Result |
| --- | --- | --- |
| Its environment lacks `LD_PRELOAD` | `exec` | The variable is added |
| Statically linked | `exec` | A stop, now also in /usr/bin. `ldconfig`, the loader and tools in other system directories are exempt: Python and `ldd` run them |
| Its container lacks /proc, the library or a way to the server | The process that calls `exec` in the container | A stop |
| It makes direct system calls, or such a program, a set-user-ID one or a daemon starts it | None | A precondition |

A cut-off process cannot send a request, and a script may ignore its exit status. So it sets a flag in the counters, which it has mapped before it entered the container.

For direct system calls, a seccomp filter needs `no_new_privs`, which breaks set-user-ID container runtimes, and cannot tell them from the C library's own.
`ptrace` excludes debuggers and profilers. A search for the `syscall` instruction finds it in every Go program and in many harmless libraries.
