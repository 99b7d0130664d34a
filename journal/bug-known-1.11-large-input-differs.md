# Known bug 1.11: an input above 8 MiB that differs outside its samples is accepted

- Cases: known-1.11-large-input-differs
- Finder: a model tester of the part `known`
- Trigger: separate disks. One byte of a 16 MiB input differs on node 2, whose task reads it. In the control, all copies are
  equal.
- Expected: `total 3`, or an error that names the file.
- Got: `total 103`, with status 0.
- Cause, as the tester read it: only the size and 16 samples are compared between machines
  (src/files/server/content_hashes.cpp:24-31, src/files/server/input_records.cpp:176).
- Fix: none yet, and none was tried. The cases are expected to fail.
