# The mode that a task sets is ignored if it equals the default mode

- Cases: files-explicit-default-mode-ignored
- Finder: a model tester of the part `files`
- Trigger: with umask 022, a task calls `chmod(staging_path, 0644)`; the file that it replaces has mode 666. The control sets 640.
- Expected: mode 644.
- Got: mode 666, with status 0.
- Cause, as the tester read it: src/output/output_files.cpp:127 takes the default mode for one that the task has not set.
- Fix: none yet, and none was tried. The cases are expected to fail.
