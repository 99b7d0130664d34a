# A repeated listing had the outputs of later launches

Cases: sites-local-listing-shows-later-outputs, sites-local-listing-refuses-resume, sites-local-look-up-finds-later-output,
sites-collect-on-other-node-refuses-resume, branches-lookup-finds-local-output-of-other-branch. Found by a model tester of the part `sites`; the last one by reading.

**Symptom.** On separate disks, a program that counts its outputs printed wrong counts after a takeover, or could not be resumed.

**Cause.** Only the listings in rank 0's journal hid later names. Another machine took its own `local` outputs for originals, and also those that
`collect` had restored there.

**Fix.** Before a `local` publication at a path without an original, the machine's journal notes the first position and the file's time. The view hides such a
file until its launch. `collect` writes the same notes. A new rank 0 needs none for the outputs that it restores: its installation records their absence.

**Rejected.** Rank 0's listings in the checkpoint: a new rank 0 would no longer clear its own machine's old files with `rm out/*`.

**Cost.** Under `local`, one more request for each output and one more symbolic link for each path.

**What remains.** The notes are not synced. They lack the files that 0.4.0 has published, so [such a listing stops](branches-and-their-files.md).
