# A coordinator that is cut off from three adjacent nodes hangs the run

Case: traces-coordinator-cut-from-holders-hangs. Found by a model tester of the part `traces`.

**Symptom.** The restore waits for copies on nodes that are running, and that every other node reaches.

**Cause.** The succession keeps rank 0 while a quorum is left. The three nodes cannot join it, and readers ask only members.

**Fix.** A read that finds no copy has a random member forward it to a holder that is outside the epoch or does not answer, and keeps a route that works.
That covers the manifest, tiles, output files and repairs. Checksums make any source safe. A node outside the epoch gets no writes, and its copies do not count.
Forwarding has its own thread, since the forwarder's relay thread may be waiting for the reader.

**Rejected.** Moving rank 0. That needs an election and a takeover, and does not help a reader of another rank.

**Cost.** One thread in each agent. While all holders are silent, an attempt takes 2 s longer.
