# The whole of another grid was accepted

Case: schedules-whole-of-other-grid-is-accepted. Found by a model acting as a tester.

**Symptom.** A task got the whole of one grid for a field on a grid with other tiles, and paired different cells.

**Cause.** For the whole, only the element counts were compared.

**Fix.** The two grids must have the same cells at the same indices. Grids that differ only in tiles along their slowest axis still do.

**Cost.** A program that used the whole of another grid as a mere range must take it from the field's own grid.

**Test.** The case.
