# A rename onto a direct path failed

Cases: `specs-direct-path-rename`. Found by a model tester of the part `specs`.

## How it showed

An atomic update of a file in `REPRISE_DIRECT_PATHS` got `EXDEV`.

## Cause

The source is in the view, and the destination is not.

## Fix

Every process copies its file beside the destination, renames that, and removes the source from its view.

## Test

The case.

## Cost

The copy.

## Rejected and left open

Open: the reverse rename and a directory still get `EXDEV`, after which `mv` copies.
