# Outputs went to the directory that a symbolic link named later

Cases: `files-output-through-changed-symlink`. Found by a model tester of the part `files`.

## How it showed

The program pointed `current` at each month's directory and launched tasks that wrote there. Nine of twelve files were
lost, with status 0.

## Cause

The real link was resolved when the task ran, and again at the publication.

## Fix

Rank 0 changes a link only after the outputs that were declared through it are published. If the program has created the
link, the launch also resolves it, so that the checkpoint records the real path.

## Test

The case, and `AnOutputKeepsTheTargetOfItsLinkInARecovery`.

## Cost

A change of such a link waits for the earlier outputs.

## Rejected and left open

A link that the run has found is not resolved at the launch, because it may lead to another place on each machine.
