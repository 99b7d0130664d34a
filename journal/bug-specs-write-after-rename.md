# A write to a renamed file goes to the new file at its old path

Cases: specs-write-after-rename, reports-write-after-rename. Found by model testers of the parts `specs` and `reports`.

**Symptom.** The new file was overwritten in the middle, with status 0.

**Cause.** A deferred descriptor was resolved by its first path.

**Fix.** The server looks for the entry with the same original, version or copy. A file that has lost its last path gets
an anonymous copy.

**Tests.** `tests/bugs/cases/descriptor-calls`.

**Cost.** The first write to a removed file still stops the run if this node has only a placeholder of it, or if it has
other hard links.
