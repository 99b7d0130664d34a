# Wrong answers of stores and forcing that stay open

Models acting as testers and reviewers found these. Each has a case that is expected to fail.

## A square grid's dimensions in the other order

`leads-square-grid-is-transposed`. No fix exists. The axes of a grid have no names, so a program whose slowest axis is x makes exactly the calls of the case, and the store that it gets is right for it:
`xarray.DataArray(values, dims=("x", "y"))` has the same content. Two programs with equal calls cannot get different results. A refusal of the names x and y in that order would stop the right one.

## A masked grid's store of 0.7.0

`growth-old-masked-store-gives-nan`. No fix exists. Such a store has the bytes of one whose program has put NaN on that land, and which must load with those NaNs. It records neither its tiles nor its mask.

## The means of a run of 0.7.0

`growth-old-run-averages-fill-value`. For the interval that contains the upgrade, no fix exists: the checkpoint has only sums, and the samples 1 and -999 have the sum of -499 and -499.
Later intervals could get extremes, but their field and its accesses change the digest, so the run would need the position of the upgrade in every checkpoint, and a field that appears in a fast-forward. That was not built.
A stop at each mean with a fill value would end the runs of 0.7.0 that have no missing sample.

## Forcing that only a lost machine had read

`growth-takeover-forgets-used-forcing`. The hashes of all nodes are on rank 0's disk. No fix was built.

| Option | Assessment |
| --- | --- |
| Each machine verifies its own hashes | It misses exactly those of the lost one |
| Send all hashes to all machines | Each agent appends every chunk of the run, and a spare or a joined machine that gets rank 0 has none |
| Refuse any file that is newer than the run, once the table is incomplete | It refuses appended and corrected files, and the checkpoint does not know the patterns |
| Store the hashes in the checkpoints, as an append-only log beside the wait log | The complete fix. It is a new part of the format, and adds 70 bytes for each chunk |
