# An extended run stops when `main` reads an output of the finished run

Case: restores-extension-reads-output-after-journal-removal. Found by a model tester of the part `restores`.

**Symptom.** Status 1 on one machine, with the false cause that the nodes share no working directory.

**Cause.** The finished run had removed its unused journal. The other ranks took a journal without a writer for one on a separate disk.

**Fix.** On one machine they always wait for the writer. On several, they read the journal again once the writer's note has arrived.
