# Every node's agent keeps up to 1 KB for each output path of the whole run

- Cases: stress-output-count-growth
- Finder: a model tester of the part `stress`
- Trigger: an index launch with `output/step-N/tile-{}.txt`, and any file operation of `main` (here a log). The script skips the
  tasks by a predicate.
- Expected: memory that does not depend on the outputs so far, least of all those of other nodes or of skipped tasks.
- Got: 188 MiB for 180,000 paths on rank 1; about 580 bytes for each path with tasks that write their files. One file for each of
  800 tiles in 2,000 dumps would need about 1 GB on every node.
- Cause, as the tester read it: src/files/server/task_outputs.cpp:101-140 adds each point's path to `usages` and `changes` on
  every node, and nothing erases them.
- Fix: none yet, and none was tried. The cases are expected to fail.
