# After one large output, a small one waited for ever

Cases: `connectors-small-output-waits-after-large`. Found by a model tester of the part `connectors`.

## How it showed

A file of 3 bytes waited for free space although 694 MiB were free.

## Cause

Every file demanded the space of the largest one so far.

## Fix

That size is only preferred. A file requires the size of the earlier ones whose paths differ only in digits, or else at
most 256 MiB.

## Test

The case.

## Cost

None.
