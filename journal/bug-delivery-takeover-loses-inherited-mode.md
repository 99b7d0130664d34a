# A new rank 0 makes a private output readable by all

- Cases: delivery-takeover-loses-inherited-mode
- Finder: a model tester of the part `delivery`
- Trigger: separate disks. A task writes `result.txt`, `main` sets its mode to 0600, and a later task replaces it. Rank 0's
  machine is lost after a checkpoint. The control loses another machine.
- Expected: status 0 and the files of `--sequential`.
- Got: status 0 and the mode 0644 instead of 0600. The same happens if `main` wrote the first file.
- Fix: none yet, and none was tried. The cases are expected to fail.
