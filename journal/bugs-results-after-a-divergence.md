# A wait returned results after a node had diverged

Case: schedules-divergence-returns-results. Found by a model acting as a tester.

**Symptom.** A node without tiles passed another argument. The others printed 17 more steps before the run ended with status 1.

**Cause.** 127 of 128 critical reductions do not wait for the nodes without tiles, so they do not see their digests.

**Fix.** The result of such a reduction is marked as unverified, and a `wait` for it adds a collective of all nodes. While one of the last four
reductions was awaited, none omits a node, which is faster than that collective. Results that only tasks take still omit them.

A wait for a future that is already replicated still compares nothing. Its value comes from a prefix of the stream on which all nodes agree.

**Cost.** A program that waits for each reduction, such as a solver with a convergence test in `main`, waits for the nodes without tiles
again, and those are often the slowest. It was not measured, since it shows only across machines. Predicated launches avoid the waits.

**Test.** The case.
