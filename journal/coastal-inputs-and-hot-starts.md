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

In 0.3.0, rivers and weirs were a split step after either solver. Wrong guess: I expected the extra head loss of a submerged weir
to fall with the cell size, and landed a convergence test that failed. It is 0.025 m (explicit) and 0.136 m (implicit) at
both `--refine 2` and 3, because the level change of one step follows the Courant number. Limiting the exchange to half of
the level difference instead of a third had reduced it from 0.067 and 0.218 m.

In 0.4.0 the weir is inside both schemes.

| Option | Assessment |
| --- | --- |
| Prescribe the last step's discharge in the scheme, and correct it afterwards | Not built: the discharge would be new state, which a hot start must carry |
| The weir equation with the levels of the two cells, in each substep | Not built: its slope is infinite at equal levels, so it needs the limiter that caused the loss |
| The weir equation between the levels at its two faces, each linear in the discharge | Chosen. Without a loss it is the ordinary flux, so it needs no smaller step, and type 64 follows at once |

The kernels still treat the side as a wall, and a correction follows for each weir side, so a mesh without weirs runs the same
code and launches. The restored convergence test failed twice more, each time for its reference value. With an error of 0.11 mm
at both refinements, it had ignored the bed friction between the stations. With 0.03 mm, it had ignored that this friction also
raises the tailwater. I first suspected a seiche, but the error was constant from 25,000 to 35,000 s. With both terms and a river
across the whole basin, the error at `--refine 2` and 3 is 1.3e-5 and 4.6e-6 m (explicit), and 4.0e-6 and 1.4e-6 m (implicit).

## Units, zones and fill values

0.3.0 skipped what it did not know: a commented header, a title with the unit, a zone in a column's name. Now a file passes three
stages: split into columns and notes, select the columns, apply the notes. A note with a key declares a unit or a zone. A note that
only mentions one is refused if a default would otherwise apply, because "retrieved 12:00 EST" is no declaration.

- UDUNITS 2.2.28 gives the factors of the former table bit for bit. It lacks `kn`, `deg`, `cfs` and `hrs`, reads `mph` as
  milliphot and `ms-1` as a frequency, and converts percent to degrees, so nine rows of aliases and a range of factors remain.
  Its database is read at the first conversion, so that the lagoon needs none.
- Abseil, a dependency already, has the time zone database's reader. Abbreviations are not unique (CST, BST, IST), so they
  need `--time-zone` and are checked against it, except in USGS files.
- No threshold in metres finds a fill value: -999 mm is a plausible tide. Refusing all nines would refuse most long records in
  millimetres. Nines are now fill values if they lie outside their neighbours by a margin that follows the local steps.
- The end of a run is not known in model time, so a gap is a warning at the start and an error where it is reached.

## Left as they are

- Types 32 and 52 need a reference level that the mesh file does not have, so they are refused.
- A side has one transport and one donor, so it cannot be both a river and a weir for the tracers. The river takes it.
- Global node numbers in Zarr snapshots need another launch and another partition, which would change the measured lagoon.

## Rows of the time series

A run writes its series every 500 steps, so `--initial-state RUN_DIRECTORY` lost up to 54 rows, of 0.3.0 as of 0.2.0. They are in the
checkpoint, but since 0.3.0 the totals of the last four are futures without a step. They are matched from the newest backwards. If the
next step's row exists already, the totals of the other time level decide whether the newest future is its own. Joining the rows
to the new run's file was rejected, because its stations may differ.
160 runs of 0.3.0 and 0.4.0 that were stopped at random, with both solvers and 1 to 5 tiles, all continued with the series of an
uninterrupted run.

## Resuming a run of 0.3.0

A run on a mesh file with an output directory was refused, or fell back to a checkpoint of its set-up, only because the task that
writes the series had got the stations' cells. Calls that 0.3.0 ran now launch the old task. A run that began from a run directory
had one more launch, and its logged description was 16 bytes shorter than the structure that it was read into. Meshes with rivers
or weirs still need `--initial-state`: their checkpoints lack the structures of the halos, and their steps had other tasks.
