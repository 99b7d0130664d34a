# A new rank 0 lost an output inside a store

Cases: `delivery-takeover-loses-nested-output`. Found by a model tester of the part `delivery`.

## How it showed

After the loss of rank 0, `state.zarr/notes.txt` was missing with status 0, or the takeover failed.

## Cause

The store and the inner output were restored at the same time, and the store replaces its whole directory.

## Fix

The outputs are restored in the order of their depth, and one that a later store has replaced is not restored. With
nested outputs, the next checkpoint waits for the outer ones.

## Test

The case.
