# Ghost cells in place

## Problem

A kernel that wanted a tile with its halo copied both in every task, and its author wrote the index lists. Every node kept
those of all tiles.

## Decisions

| Question | Options | Choice |
| --- | --- | --- |
| Who fills them | An operation of its own; messages straight into the padding; the task that needs them | The task. The cells are then in its cache, and the scheduler has no new kind of operation |
| When | In every task; after a write | After a write. A `Copy` whose holder is the home tracks local sources, so constant fields are filled once and their readers run in parallel |
| Under the write privilege | Fetch them; leave them; zero them | Zero. Fetching costs a message round, and stale values would depend on the placement |
| A task that needs none | The padded array with stale cells; a strided interior | The interior, which a flat view refuses |
| A grid's index lists | Subsets in the registry; computed from the axes | Computed, for a node's share only |

With assumed-rank pointers, gfortran 12 warned every caller of `reprise_get_grid_view` about an uninitialized pointer, so the
module has one procedure for each type and rank.

## Measurements

A 7-point periodic stencil on one core, in milliseconds for each step. Single runs of under a second, so only a guide.

| Tiles | The kernel alone, with no exchange | Halo subset, copied by the task | Padded input, interior output | Both padded |
| --- | --- | --- | --- | --- |
| 64 of 10^3 | 0.048 | 0.096 | 0.131 | 0.164 |
| 8 of 32^3 | 0.19 | 0.26 | 0.27 | 0.30 |
| 64 of 32^3 | 3.6 | 3.1 | 4.5 | 5.0 |
| 4 of 100^3 | 5.2 | 5.3 | 6.0 | 6.2 |

The guess that in place must be faster was wrong for this kernel, which is bound by memory. A task's private copy stays in the
cache, while padding adds 20% to a tile of 32^3 and a face across the first axis touches one cache line for each cell. The gain
is in the kernels' code, in fills that are skipped, and in the index lists. Not tried: copying between local tiles in one
pass instead of a gather and a scatter, which together take 0.4 to 1.3 times the kernel's time on the two smallest cases.
