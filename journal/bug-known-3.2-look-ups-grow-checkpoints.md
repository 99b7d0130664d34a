# Known bug 3.2: each output version that rank 0 looks up stays in every checkpoint

- Cases: known-3.2-look-ups-grow-checkpoints
- Finder: a model tester of the part `known`
- Trigger: loop state; each step rewrites `status.txt` and calls `file_size` on it. The final checkpoints of 100 and 3,100 steps
  are compared. The control makes no look-up.
- Expected: a growth of at most 20,000 bytes (the control: 45).
- Got: 216,000 bytes: 24 bytes for each step in each of three copies, written again at every checkpoint.
- Cause, as the tester read it: nothing erases from `WriterRecords::outputs` (src/files/server/input_records.cpp:195), and :216
  encodes all of it.
- Fix: none yet, and none was tried. The cases are expected to fail.
