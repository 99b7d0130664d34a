# A finished run whose `main` reads its outputs cannot be extended

Case: restores-extension-reads-output-in-fast-forward. Found by a model tester of the part `restores`.

**Symptom.** `--resume` with more steps ended with status 1 and a false cause, even on one node.

**Cause.** On its way to `final`, the longer program read a version that the first run had never read, before any digest was compared.

**Fix.** In a fast-forward that is a mismatch, so the run falls back to an earlier checkpoint.
