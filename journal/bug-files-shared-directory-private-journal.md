# A returning coordinator removed the run's files from a shared directory

Cases: `files-shared-directory-private-journal`. Found by a model tester of the part `files`.

## How it showed

With a shared working directory and private run directories on one device, `model.log` was moved to `replaced-files/`.

## Cause

An equal device was taken for a shared run directory, so the hidden link led each node to its own journal.

## Fix

The link is used only if both directories are on one mount. Otherwise the journal is in the working directory.

## Test

The case.

## Cost

None.

## Rejected and left open

Open: a node that exports the working directory from the mount of its own run directory.
