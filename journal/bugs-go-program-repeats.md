# Every node repeated the file operations of a Go program

Cases: scripts-go-program-repeats, and admin-direct-system-calls-repeat, which stays open. Known as a precondition.

**Cause.** The file layer wraps the C library, and Go makes its own system calls. Only statically linked programs stopped the run.

**Fix.** A program with the note of Go's linker stops it too. No Go compiler was at hand, so the case has a C program with that note.

**What remains.** Inline system calls in other programs. [Seccomp, `ptrace` and a search for the instruction](file-stops.md#children) were rejected before. Syscall user dispatch of Linux 5.11 needs no privilege,
but allows only one range of addresses, which cannot cover the C library, the loader and this library. It was not built.
