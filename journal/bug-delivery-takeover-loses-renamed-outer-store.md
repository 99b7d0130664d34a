# A new rank 0 lost a renamed store that had a subgroup

Cases: `delivery-takeover-loses-renamed-outer-store`. Found by a model tester of the part `delivery`.

## How it showed

After the loss of rank 0, only the subgroup's files were there, with status 0.

## Cause

The declaration of the inner store found no real outer one, and entered a plain directory in its place. The rename then
omitted the outer store's files.

## Fix

A declared store stays in the view, whether or not this machine has it.

## Test

The case.
