# Coastal model: forcing files, hot starts and weirs

## Forcing

Columns were read by position, so a reordered file ran with the wind as its tide. Of libcsv, fast-cpp-csv-parser and
rapidcsv, the package cache found none on conda-forge, so fields are split by Boost.Tokenizer and dates parsed by Abseil,
which were dependencies already. Of 120 generated variants of two forcing files and a mesh, none was misread. Two
refusals were wrong, a units row of dashes and blanks as thousands separators, and are fixed.

Appended rows were refused at resume because all records were written to a field at the start. Feeding the field in
windows would need the model time, which only tasks knew. So the program now waits for the CFL minimum, knows the time,
and passes each step's forcing as an argument. The digest then covers exactly the rows used, and two launches are gone.

## Hot starts

Refinement used a lattice inside each patch, and the patch level depends on the tile count, so neither a cell's index
nor the last bits of its corners were independent of the tiling. Recursive quartering by midpoints gives both.

A checkpoint may lie inside a step. Options for run directories:

| Option | Assessment |
| --- | --- |
| Fast-forward the old stream and finish the step | Keeps the whole model of 0.2.0 alive |
| Read the previous time level | Chosen. Both levels are in the checkpoint, and a `progress` field written after each step names the valid one |

Version 0.2.0 has no such field. Its step follows from position minus task count, which output does not change, and is
checked against the clock and the time series, since the count is too high after the loop. Between the clock and the
last tracer launch the previous time is lost, so that step is completed from the saved transports. Cells are matched by
centroid, so no old partitioner is kept. 100 runs of 0.2.0 stopped at random (both solvers, 1 to 40 tiles, 11 of them
with the tracers behind) all gave that version's snapshot.

## Weirs

Rivers and weirs are a split step after either solver. Wrong guess: I expected the extra head loss of a submerged weir
to fall with the cell size, and landed a convergence test that failed. It is 0.025 m (explicit) and 0.136 m (implicit) at
both `--refine 2` and 3, because the level change of one step follows the Courant number. Limiting the exchange to half of
the level difference instead of a third had reduced it from 0.067 and 0.218 m. The remedy, not built, is a linearized
conductance in the implicit matrix and a weir flux in each explicit substep.
