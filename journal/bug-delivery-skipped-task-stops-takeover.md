# After a skipped task, a rename of the program's file stops a takeover

- Cases: delivery-skipped-task-stops-takeover
- Finder: a model tester of the part `delivery`
- Trigger: separate disks. `main` writes `verdict.txt`, a predicated task declares that path but does not run, and `main` renames
  the file. Rank 0's machine is lost after a checkpoint. The control loses another machine.
- Expected: status 0 and the files of `--sequential`.
- Got: status 1: "the program renames verdict.txt to day-1.txt, but the machine of rank 0 does not have that file".
- Fix: none yet, and none was tried. The cases are expected to fail.
