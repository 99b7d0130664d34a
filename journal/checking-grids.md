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
advection example passes, and fails with `x - 3` or a diagonal read in its explicit-shape kernel.

## Results and writes

A result does not show which cell read the opposite layer. The set of cells on which it depends does not help either: a five-point
stencil with `x + 2` has the same set as a hexagonal one. So the task runs on tiles with four more layers, which hold copies of the
cells that a read there gets anyway, and it is accused if it follows the copy and ignores the original. Poison in those layers was
rejected, because a kernel that computes its own strides would see it and might abort. Such a kernel matches neither run, so its
mistake is not found this way. The first version missed every tile at the domain's edge: zeros were not perturbed.

A write beyond the width changes the opposite layer one row later. Sparse updates of a correct kernel can do that by chance, so
the pattern must recur on each row as a tile of its own.

## Own strides, and writes in only some rows

Both checks use only smaller tiles, which a kernel with its own strides handles.

| Mistake | Criterion | Still missed |
| --- | --- | --- |
| A read that affects only a result | The result depends on the wrapped corner and not on the other one. It is the sum over two halves of the rows, but not over two halves of the columns, nor equal to one of those | A maximum, a mean or a plain view. A maximum rarely depends on that corner, and without this condition every kernel with a result would run on smaller tiles, where one that asserts its size aborts |
| A write in some rows | A ghost cell changes when the previous row runs alone, not when its own does, and the change follows the side of a tile that is one cell narrower | One that only the last row makes, which equals a legal fill of a corner. One that reaches only owned cells |

The first version of the second check accused 9 of 151 correct random programs of `random_chain_test.cpp`, whose kernels assign a
random half of their margins. It now ignores a task that computes ghost rows, and accuses none of 251. The older check of reads
accuses one of those (seed 105), whose cause was not examined.

With the axis order (x, z, y), the next axis has no ghost row, so no write beyond the width was found at all. The checks now use the
next axis that has ghost cells.
