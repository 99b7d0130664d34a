# Measurements across recoveries

**Problem.** After recoveries, a run of 98 steps/s printed 44.9 and a step of 921 s, and `--report` counted 600 of 1,200 tasks.
Marks were maxima over the monotonic clocks of different machines, a process that became a spare kept its old marks, and a
restart lost all earlier marks and counts.

**Clocks.** Wall clocks differ between machines by more than a step. Node 0's marks alone would miss a step's last task on
another node. So `collect_times` runs a fence, each node contributes its marks as offsets from the moment at which it saw the
result, and node 0 adds its own time of that moment. A node's marks are early by the latency of that broadcast. The error is
constant within a collection, and the price is a second collective.

**Results that the program has seen** go into the wait log, so a fast-forward rebuilds its histograms. Older logs lack these
entries; the digest in an entry's header tells a reader whether the next one belongs to the call.

**Uncollected marks and the counters** go into the checkpoint's metadata. It holds node 0's marks only: the maximum over all
nodes would send up to 17 KB from each node in every checkpoint. After a recovery node 0 starts from the saved totals, which
replaces the agents' own sum over handovers.

**The time that a failure loses** needs a clock that outlives the coordinator. Heartbeats and election responses carry the run
time, and every agent keeps the largest value that it has heard on its own clock.

## Open

- If no agent survives, as on a single node, the time between the checkpoint and the restart is left out.
- A jump skips the program's collections, so the checkpoint keeps the last 16,384 collected marks for it. Keeping all
  would add 1.6 MB to each checkpoint after 200,000 steps.
- A program that never collects its marks adds 8 bytes for each to every checkpoint.
