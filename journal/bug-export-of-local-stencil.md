# `export` flattened a grid with the local stencil

**Found by** a model acting as a tester of 0.7.0. The array had the padded tiles one after another: 80 values for 4 by 6 cells.

**Cause.** The checkpoint omitted the axes of such a field, since `export` assumed tiles without ghost cells.

**Fix.** The checkpoint has the axes and `keeps_ghost_cells`. A checkpoint of 0.7.0 lacks both, and is exported as before.

**Test.** `Bugs.interfaces-export-flattens-local-stencil`.
