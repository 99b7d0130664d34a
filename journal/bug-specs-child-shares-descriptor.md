# A child does not share the offset of a deferred descriptor

Case: specs-child-shares-descriptor. Found by a model tester of the part `specs`.

**Symptom.** The parent's line was lost, or overwrote the child's.

**Cause.** Close-on-exec descriptors stayed deferred at a fork, so the child made its own writable.

**Fix.** They become writable before `fork`, `vfork`, a `dup2` action and `SCM_RIGHTS`.

**Tests.** `tests/bugs/cases/descriptor-calls`.

**Cost.** A fork copies the files that are open with `O_RDWR`, except those of libgfortran and HDF5, which open inputs
so.
