# A repeated listing had the outputs of later launches

Cases: sites-local-listing-shows-later-outputs, sites-local-listing-refuses-resume, delivery-listing-shows-restored-outputs,
branches-lookup-finds-local-output-of-other-branch. Found by a model tester of the part `sites`; the last two by reading.

**Symptom.** On separate disks, a program that counts its outputs printed wrong counts after a takeover, or could not be resumed.

**Cause.** Only the listings in rank 0's journal hid later names. Another machine took its own `local` outputs for originals, and a new rank 0 did the same
with the outputs that it had restored.

**Fix.** Before a `local` publication at a path without an original, the machine's journal notes the first position and the file's time. The view hides such a
file until its launch. The listings of a fast-forward also omit the files in `created-outputs` whose launches it has not reached.

**Rejected.** Rank 0's listings in the checkpoint: a new rank 0 would no longer clear its own machine's old files with `rm out/*`.

**Cost.** Under `local`, one more request for each output and one more symbolic link for each path.

**What remains.** The notes are not synced. They lack the files that 0.4.0 has published, and those that `collect` has restored on the machine of a node. After
a jump of loop state, the second fast-forward of a new rank 0 still lists the restored outputs.
