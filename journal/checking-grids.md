# Checking accesses to grids

Four mistakes gave results that depended on the tile count, and `--checked` was silent, because all stay inside the padded
tile's memory. Each has a legal twin: a kernel may assign ghost cells, and may read the zero corners of a star stencil. So the
checks compare outputs, and do not watch accesses.

| Mistake | Rejected | Chosen |
| --- | --- | --- |
| A ghost cell of an interior | | Two poisons in the ghost cells |
| A corner of a star stencil | Poison: a maximum over the padded tile is correct, and would fail | The nearest owned cell's value |
| A read beyond the width | A bounds check in `GridView` costs every run, and covers only C++. Gaps between rows break kernels that compute their strides, and Fortran's copy for an explicit-shape argument removes the gaps | Perturb the outermost layer of the opposite side. It is a mistake if only the far edge changes |
| A needed ghost write | Refusing all: kernels compute in their halos, and assign whole arrays | Run the two halves of the tile, with and without their ghost writes |

The first version of the last check accused a kernel that divides by its tile's maximum. It now also requires that the halves
differ from the whole tile only next to the cut.

The ocean benchmark passes, with and without declarations, at 35 to 80 times its unchecked time on tiles of 16 by 8. The Fortran
advection example passes, and fails with `x - 3` or a diagonal read in its explicit-shape kernel. Not found: a read beyond
the width that affects only a result or a view that is no grid, and a write beyond the width.
