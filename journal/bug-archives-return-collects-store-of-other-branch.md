# A store that two branches rename ends with a wrong `.zmetadata`

Cases: archives-return-collects-store-of-other-branch, archives-return-restores-store-with-temporary-file. Found by a model tester of the part `archives`.

**Symptom.** Under `local`, two branches rename their store to one path. After `collect`, `.zmetadata` differs from a sequential run's, with status 0.

**Cause.** The second branch put its earlier store back file by file. The half-restored directory, with a temporary file in it, was kept as the first branch's
version: its time, from the kernel's coarse clock, seemed to precede the epoch. On one machine, the complete store was kept with that temporary file.
Under `local`, a return also preferred the kept file to the copies, although rank 0's machine has only what it has last fetched.

**Fix.** The store is kept before its first file is restored, and the epoch's time comes from the coarse clock. Under `local`, a replaced output that has
copies is restored from them.

**Cost.** Such a return waits for that delivery.
