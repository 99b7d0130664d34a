# A resumed copy of the run directory blocked its original

Cases: operator-run-directory-copy-blocks-original, operator-run-directory-copy-loses-versions. Suspected by reading, while fixing
operator-copied-case-shares-journal.

**Symptom.** With the run directory on another file system, the original hung after its copy had run, or stopped because the store that it
had to load was gone.

**Cause.** The journal of file versions is then in the working directory, and both share it. The copy had claimed it for a higher epoch, so
the original's writer took itself for deposed. A restored backup of the run directory does the same. The copy also released every version
that its own checkpoints did not need.

**Fix.** `--resume` promises no epoch below the journal's last one. A copy notes the position at which it starts, and nobody releases the
versions of that position.

**Tests.** The cases.

**Rejected.** A journal of its own for the copy. Both change the same real files, so each needs the other's entries.

**Cost.** Each agent reads the journal once at `--resume`. The versions of one checkpoint stay until `--overwrite`.
