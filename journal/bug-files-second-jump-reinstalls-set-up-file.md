# files-second-jump-reinstalls-set-up-file

- Cases: files-second-jump-reinstalls-set-up-file
- Finder: a model tester of the part `files`
- Symptom: A second recovery replaced an output by the placeholder of the set-up.
- Cause: A fast-forward only queues its declarations, so it set marks beyond the one that replaces the placeholder, and the next
  jump did not know of it.
- Fix: Every mark has the declarations before it, whether or not the server has applied them.
  [loop-state-jumps.md](loop-state-jumps.md) has the design, the wrong guesses and the cost.
- Tests: `Bugs.files-second-jump-reinstalls-set-up-file`
