# After a takeover in an extension, a listing lacked the earlier outputs

Cases: takeovers-extension-lists-no-earlier-outputs, streams-takeover-store-removal-stops, streams-takeover-skipped-launch-hides-output.
Found by a model tester of the outputs.

**Symptom.** On separate disks, an extension lost rank 0's machine. Listings and look-ups then found no output of the first invocation, with status 0.

**Cause.** The first success had released the copies, and the catalog forgot those outputs. The new rank 0 took their absence for a removal by the user.

**Fix.** The catalog keeps the path, size and mode of a released output for as long as the disk of its delivery has it. A rank 0 that lacks
the file shows it with those attributes. A read of it stops the run and names it.

**Mistakes of the first fix**, found by a model tester of the part `streams`. A skipped launch hid the file, which now counts as missing until a task or the
program replaces it. Every listing of such a store stopped the run, even that of a recursive removal. A listing now has the member `.zgroup`, at which a copy or a rename stops.
If the program has not removed the store by the next checkpoint or its end, the run stops there.

**Cost.** A further field in an OutputRecord, and one such record for each earlier output in the checkpoints of an extension.

**What remains.** The content is only on the lost machine, as in [files-extension-on-former-coordinator](bug-files-extension-on-former-coordinator.md).
The modification time is not kept. A model tester of the part `replicas` found two more gaps:

| Open case | Cause |
| --- | --- |
| replicas-takeover-store-listing-incomplete | The removal cancels the stop, whatever the program has done with the incomplete listing. An exact answer needs the names of the members in the catalog |
| replicas-takeover-rmtree-refuses-store | `shutil.rmtree` opens the store without `O_DIRECTORY`, which counts as a read |
