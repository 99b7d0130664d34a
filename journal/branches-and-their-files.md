# What a branch finds of the files after its checkpoint

## A directory of another branch

Cases: limits-branch-finds-other-directory, branches-file-in-directory-of-other-branch.

Listings hid such a directory, and look-ups did not. Both now get the rule from `is_created_later`.

**The earlier attempt.** [It broke 19 tests](open-rows-on-outputs.md), and we suspected its modification times. This part alone crashed five tests under `local` or
after `collect`. A listing resolved the whole path of a later local output, which now listed its directory again, without end. It resolves only the entry now.

**A directory that is also the user's.** A `mkdir -p out` before the resume leaves no trace, which is why look-ups were exempt. With the directory hidden, an unchecked
`ofstream` would lose its file silently. So the creation of a file in it stops a resume. `mkdir` and `chdir` get ENOENT, on which `mkdir -p` relies.

## The later outputs of 0.4.0

Cases: sites-upgraded-branch-loads-later-store, upgrades-listing-shows-later-local-outputs.

0.4.0 kept no version, hash or position of an output, so only a stop is possible. The question was which resumes get it.

| Option | Result |
| --- | --- |
| Compare an output's time with the checkpoint's | Not built. A copy loses the times, and a later output can be published before the checkpoint commits |
| Stop reads after any checkpoint but a final one | Refused 4 tests of 0.2.0 and 0.3.0, whose programs read an early output at their end. That is an ordinary resume |
| Stop reads after a named or older checkpoint of 0.4.0 | Chosen. An unchanged program writes the later outputs again, and the journal has the versions that it has read |

The flag is in the checkpoint's list of resumes, so later resumes and all machines have it. A listing stops at an entry that is neither in the view nor in the
first listing of 0.4.0. Python's importer lists too, so a directory with modules stops only under `local`, and only if it has outputs itself.

**Not detected.** A branch still takes a later output for the user's file in a look-up by name, and in a listing of a directory with modules or, on shared
disks, without earlier outputs. It also gets the size of a later version. Reads are not checked after a checkpoint of 0.3.0 or earlier, in a history that 0.5.0
or 0.6.0 has upgraded, or if a changed program resumes the newest, unnamed checkpoint.

**Second reading.** These are now a precondition in docs/guarantees.md, after three stops were tried.

| Stop | Result |
| --- | --- |
| Refuse reads of earlier outputs in branches of 0.3.0 too | Built. It refuses the stored named checkpoint `grid` of 0.3.0, whose output was never overwritten. Both cases leave the same records |
| Treat `--accept-changed-program` as a branch | Every upgrade recompiles the program and passes it, so this refuses the ordinary resumes of the table above |
| Refuse a look-up of a file that the checkpoint has no record of | A later output and the new forcing file of a branch leave the same state, and the second is the usual reason for a branch |
