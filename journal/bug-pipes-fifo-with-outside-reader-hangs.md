# A FIFO with an outside reader hung the run

Case: pipes-fifo-with-outside-reader-hangs. A regression of bug-reports-fifo-directory-remains.md, whose author noted it as a cost.

**Cause.** Each node has its own FIFO, and a process outside the run opens only rank 0's. The other nodes waited in `open` for ever.

**Fix.** If rank 0's `open` returns although no process of the run has asked for the other end, the peer is outside, and rank 0 notes that. The
servers of the other processes then read and discard what their programs write. The run stops and names the FIFO if the outside peer is
the writer, or if a new rank 0 has to continue the bytes: neither can be repeated.

**Cost.** While a process waits for the other end of its own FIFO, its server looks for the note every 50 ms.

**Not covered.** A program that opens the FIFO for reading and writing, so that no `open` shows a peer. Other nodes block when theirs is full.
