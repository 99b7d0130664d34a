# With `local`, the chunks of a removed store stay after `reprise collect`

Cases: `delivery-collect-leaves-removed-store`. Found by a model tester of the part `delivery`.

## How it showed

`old.zarr.part-0` remained on the machine that had written it. Release 0.4.0 stopped at the removal.

## Cause

The removal reaches only the store that rank 0 has fetched, and the record leaves the catalog before `collect` could
name its parts.

## Fix

None yet: the bug is open. The publisher would have to tell the writers to remove their parts.

## Test

The case.
