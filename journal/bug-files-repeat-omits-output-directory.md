# A repeated listing omitted the directories of outputs

Cases: `files-repeat-omits-output-directory`. Found by a model tester of the part `files`.

## How it showed

A regenerated index of the members was empty, with status 0.

## Cause

The first run counted such a directory as its own change. The repeat found it on disk, and hid it as one that the user
had added.

## Fix

A repeat never hides a directory below which the view has a change.

## Test

The case.

## Cost

None.
