# All nodes share a FIFO that the program creates

Cases: reports-fifo-directory-remains, found by a model tester of the part `reports`; pipes-fifo-mixes-nodes and
pipes-fifo-survives-recovery, found by the model that owns the wrappers.

**Symptom.** With a random name, a directory remained for each rank above 0. With a fixed name, as in
`mkfifo rows; sort <rows >sorted & ./model rows`, rank 0's reader got a mixture of all nodes' rows, with status 0.

**Cause.** FIFOs were outside the view, so every node created, opened and removed the real one.

**Fix.** A FIFO is a file of the view like any other: rank 0 creates the real one, and each other process its own. The server only
returns its location, because `open` waits for the other end. The removal of an existing FIFO goes through the view too, since
`rm -f rows; mkfifo rows` would otherwise remove rank 0's new one. A promoted process keeps using its own, which may be open.

**Cost.** A process outside the run reaches only rank 0's FIFO, so the other nodes wait in `open`. It used to get every row once for each
node. `REPRISE_DIRECT_PATHS` restores that.

**Not covered.** A FIFO that existed before the run is still shared, since its other end is usually outside the run. Sockets stay real,
because `connect` is not intercepted.

**Open case.** limits-existing-fifo-is-shared, for a FIFO that existed before the run.
