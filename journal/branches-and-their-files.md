# What a branch finds of the files after its checkpoint

## A directory of another branch

Cases: limits-branch-finds-other-directory, branches-file-in-directory-of-other-branch.

Listings hid such a directory, and look-ups did not. Both now get the rule from `is_created_later`.

**The earlier attempt.** [It broke 19 tests](open-rows-on-outputs.md), and we suspected its modification times. This part alone crashed five tests under `local` or
after `collect`. A listing resolved the whole path of a later local output, which now listed its directory again, without end. It resolves only the entry now.

**A directory that is also the user's.** A `mkdir -p out` before the resume leaves no trace, which is why look-ups were exempt. With the directory hidden, an unchecked
`ofstream` would lose its file silently. So the creation of a file in it stops a resume. `mkdir` and `chdir` get ENOENT, on which `mkdir -p` relies.
