# `reprise collect` undid what the program had done to its outputs

Cases: `files-collect-restores-removed`, `operator-collect-reverts-changed-outputs`. Found by model testers of the parts `files` and `operator`.

## How it showed

After a run with `--output-location local`, `collect` brought removed restart files back, and replaced a report to which
`main` had appended by the task's version.

## Cause

The catalog of outputs knew only what tasks had written. The file server knew what `main` had done, and told nobody. The
same gap caused the bugs of handovers, renames and links.

## Fix

Every change of the view passes through `ViewEditor::set_change`. There, `OutputHistory` notes when a path loses an
output or becomes a further name of one. Rank 0's publisher fetches these changes before it adds a version and before
each checkpoint. A record keeps its declared path and position as its identity, and gains the position at which it lost
that path, its replaced members and its links. It keeps its copies while it has a name, or while a checkpoint may
precede its last change. `collect` restores the names.

At a resume the view is the authority: the catalog drops the stored links and takes those of the fast-forward. That also
repairs the records of 0.4.0. The agent of rank 0 leaves the history in `changed-outputs` when its program ends, since a
wrapper script changes files after the final checkpoint.

## Test

The cases, and the two `Collect` tests of `KeptOutputsTest`.

## Cost

Four optional fields in a record. Each agent keeps about 200 bytes for each output path that the program has changed.

## Other attempts, and what remains

Moving the record at a rename was the first design, on paper. A fast-forward may reach a checkpoint before or after the
calls at its position, so a stored name can be one that the view does not have yet, and a resume from an older
checkpoint loses the record.

`collect` on another machine than rank 0's does not know the changes after the runtime has ended. It restores a file
with the mode of its task, not one that `main` has set, unless the file is already there.
