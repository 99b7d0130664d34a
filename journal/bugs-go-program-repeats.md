# Every node repeated the file operations of a Go program

Cases: scripts-go-program-repeats, and admin-direct-system-calls-repeat, which stays open. Known as a precondition.

**Cause.** The file layer wraps the C library, and Go makes its own system calls. Only statically linked programs stopped the run.

**Fix.** A program with the note of Go's linker stops it too. No Go compiler was at hand, so the case has a C program with that note.

**What remains.** Inline system calls in other programs. [Seccomp, `ptrace` and a search for the instruction](file-stops.md#children) were rejected before.

**A failed attempt.** Syscall user dispatch of Linux 5.11 needs no privilege. It exempts one range of addresses, which can be everything above the heap, so that only the executable's own
`syscall` instructions raise SIGSYS. A prototype was preloaded into a test program. Its handler stopped at an `open` for writing, and carried out other calls.

| The program | Result |
| --- | --- |
| Opens the file on its main thread, as in the case | Detected |
| Opens it on another thread, or through the C library's `syscall` | Not detected. Threads do not inherit the dispatch, and libraries are in the exempt range |
| Makes a harmless direct call while it blocks all signals, or after it has reset SIGSYS | Killed by SIGSYS |
| Makes a harmless direct call otherwise | 3.1 µs instead of 0.2 |

It would pass the case, miss the programs with threads, and kill some that work today. Avoiding that needs wrappers for every call that sets a mask or a handler, in each process of a run.
