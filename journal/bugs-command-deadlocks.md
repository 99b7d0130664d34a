# A command deadlocked the run

Cases: schedules-command-deadlocks-with-full-window, -deferred-send, -reduction-stage and -relay, found by a model acting as a tester;
core-pipe-starves-only-worker and core-thread-starves-only-worker, from reading.

**Symptom.** `system("gzip OUTPUT")` hung two or more nodes, and the run stopped after 10 minutes.

**Cause.** The command of another node waits for that of rank 0. That node moved no message meanwhile, and rank 0 needed one to get to its
command: a halo, a message that waited for credit, a stage of a reduction, or a relayed frame. The bids of a barrier and the fences after a migration had the same dependence.

**Fix.** [serving-peers.md](serving-peers.md) has the design, its alternatives and its cost.

**Test.** The cases. In `RandomCombinations`, the other nodes stay outside the runtime at random points until node 0 has got there.
