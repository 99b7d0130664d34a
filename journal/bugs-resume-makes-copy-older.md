# After a resume, a copy of `cp -p` was older than its source

Case: times-resume-makes-copy-older. Found by a model acting as a tester, and a regression of the ordering of writes.

**Symptom.** `cp -u` copied the file again, with status 0.

**Cause.** The installation gave the copy its real time of the earlier epoch, and a translation back to the time that the program had set. The copy's last write was later than that, and replaced the translation.

**Fix.** The installation has already applied that write, and now forgets it.

**What remains.** If a fast-forward makes the source and the copy within one tick of the clock, the copy seems a little newer. The README's row on times from `touch` covers that.
