# The branches of a run share one history of outputs

Cases: restores-sibling-checkpoint-shares-outputs, restores-passed-checkpoint-loses-outputs, restores-return-repeats-reads-of-other-branch,
restores-short-branch-breaks-later-checkpoint, restores-interrupted-resume-from-breaks-newest and restores-return-takes-copies-of-other-branch, found by a model tester of the part
`restores`; delivery-return-misses-renamed-output, found by one of the part `delivery`.

**Symptom.** With no fault, `--resume-from` a checkpoint of one branch gave the files, and the reads of `main`, of another branch, with status 0.
A short run from an earlier checkpoint made later checkpoints impossible to resume.

**Cause.** The history of a run is a tree, but the journal was a line. Checkpoints and versions were keyed by stream position alone, and each
new writer erased the versions after its start.

**Fix.** A checkpoint records the epoch that first saved it, and each claim of the journal records the checkpoint that it continues. From
those, `EpochTree` tells which epoch has executed any position of any checkpoint's history.

- A version belongs to that epoch. A claim sets the versions of other branches aside, and a fast-forward selects those of its checkpoint.
  Their content goes when no kept checkpoint has them.
- The directory of a checkpoint's replaced outputs is keyed by position and epoch. A checkpoint outside the current history stays "ahead"
  after the run has passed its position.
- If the user has moved an output away before a branch writes its path, a marker keeps that file from passing for the earlier one.
- What another branch has replaced is restored from the journal, not from the catalog, which is that of the newest checkpoint.

**Cost.** The member `origin_epoch` in commit records, and one in claims. Older ones read as one line, as before. A named checkpoint of another
branch keeps its versions for as long as it is kept.

**Rejected.** Keying by position and name needs no new member, but a branch that fails before its commit would have replaced the old directory.

**First attempt at the catalog.** It ended the catalog's version at the position of its launch, which `find_source` excludes, so the other
branch's copy was still delivered.
