# After a takeover, the previous job's file returned at a removed path

Case: versions-takeover-revives-removed-input. Found by a model tester of the part `versions`. 0.4.0 shows the removed output instead.

**Symptom.** On separate disks, an output replaced `restart.txt`, `main` removed it, and a further launch with that path was skipped. The new rank 0 found its own old file there, with status 0.

**Cause.** A launch replaces the removal in the view. `OutputHistory` kept it for a skipped task only if the removed file was an original.

**Fix.** Before a predicated launch, every removal counts as that of the original.
