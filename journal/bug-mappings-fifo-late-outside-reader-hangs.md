# A FIFO hung the run if an outside reader followed one inside the run

Case: mappings-fifo-late-outside-reader-hangs. Found by a model tester of the part `mappings`.

**Cause.** A FIFO that had had a reader inside the run counted as having one, so rank 0 [noted](bug-pipes-fifo-with-outside-reader-hangs.md) no
outside peer.

**Fix.** Rank 0 forgets both ends when no process of the run has the FIFO open or is opening it. A note holds for the number of inside readers
so far, so a slower node does not apply it to an earlier use.

**Cost.** Rank 0 lists the descriptors of its processes when the program opens a used FIFO.

**Not covered.** An inside reader after an outside one, unless the program creates the FIFO again.
