# layer-jump-rereads-direct-file

- Case: layer-jump-rereads-direct-file
- Finder: a model tester of the part `layer`, who tried the fix of clients-loop-state-file-offset
- Symptom: With loop state, a recovery read a forcing file in `~/.cache` again from its first record: `level 150` instead of `250`.
- Cause: Only the file server marked the program's open files, and it does not open those on a path that is left alone.
- Fix: The preloaded library marks a readable descriptor that code outside tasks opens directly. A character device forbids no jump.
- Not covered: such a file that the loop itself opens and keeps open. Its handle is then a variable that the loop changes.
- Test: `Bugs.layer-jump-rereads-direct-file`
