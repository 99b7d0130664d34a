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

**Paths in `/proc`** (scripts-process-directory-repeats). A path below `/proc/self/cwd` or `/proc/self/fd/N` was taken for a system path, and is now relative to that directory.

**A wrapper for `syscall`, which was removed again.** It passed the common path calls to their wrappers, and made all others inline. Its case passed, but over 25 tests of the file layer failed: a dozen test programs use `syscall`
on purpose, for markers that must outlive a recovery. The manual has always said that such calls are not intercepted, so programs of 0.7.0 may do the same, and would then repeat their crash or wait for ever.

**A second attempt at inline calls.** A seccomp filter can test the address of the instruction, and threads inherit it, so it has neither gap of the dispatch. But it needs `no_new_privs`, which can be set only for programs that are
known to need it. So the 596 dynamically linked programs of one `/usr/bin` were searched:

| Search in the executable's code | Matches |
| --- | --- |
| The bytes of `syscall` | 100 |
| With the number of a call that changes a path loaded in the 48 bytes before | 7, among them `perl`, `ssh` and `node` |
| With that number loaded directly before | 1, a Go program |

The second search would take set-user-ID programs away from every Perl script, and a stop on it would refuse them. The third depends on the compiler's order of instructions, and on the number being a constant there. It might
pass the case, and would find nothing in a program that has one function for all its calls, as Go has. No exact test without privileges was found.
