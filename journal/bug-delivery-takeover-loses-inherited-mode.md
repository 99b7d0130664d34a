# A new rank 0 makes a private output readable by all

- Cases: delivery-takeover-loses-inherited-mode
- Finder: a model tester of the part `delivery`
- Trigger: separate disks. A task writes `result.txt`, `main` sets its mode to 0600, and a later task replaces it. Rank 0's
  machine is lost after a checkpoint. The control loses another machine.
- Expected: status 0 and the files of `--sequential`.
- Got: status 0 and the mode 0644 instead of 0600. The same happens if `main` wrote the first file.
- Cause: the mode was inherited at the rename, from the file on rank 0's machine, and the record had only the task's default mode.
- Fix: rank 0 records the inherited mode when the output is reported: that of a previous version that is still being delivered, or else of
  the real file. Recording it at the rename would be too late for a checkpoint that precedes the delivery.
