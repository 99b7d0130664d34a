# Coastal model: forcing titles and conforming meshes

## Forcing titles

Five reports had one cause: the reader accepted a part of a title or a table, and guessed the rest. `Level (m) [2]` reached
UDUNITS as `m 2` and doubled the level. `Observed, Predicted, Surge` ran on the surge, since unknown columns were dropped
whenever some elevation had been found. A station's `ELEVATION` became the sea level, and `1.250` m3/s became 1.25.

| Option | Assessment |
| --- | --- |
| More word stems for titles that look related or unrelated | Three earlier fixes did this, and each left the next instance |
| Require an option for every file | Exact, but NOAA, USGS and BODC files would stop working as downloaded |
| A closed table of units in place of UDUNITS | A factor could differ in its last bit, and a run of 0.5.0 would not resume |
| A grammar for the whole title, a vocabulary of other measurements, and `--forcing-column` for the rest | Chosen |

UDUNITS now sees only a symbol, or a quotient of two. A column of numbers with an unknown title is refused, which replaced
the stem lists, the search for separate hours and minutes, the rule for `height`, and the blanket rule for NDBC files.

Two ambiguities remain in titles that are understood, and both are refusals. `elevation` is the documented name of the level, but
beside a station's identity or other weather it may be the station's height. A table with only time, a constant `elevation`
and wind is the documented format, so it is read as such, with a warning. `1.250` is refused unless another number, the range of
the quantity, or a program's fixed format decides.

The `variants` of five forcing files and a mesh, 235 in all, showed one silent loss: a row that starts with `#DIV/0!` was a
comment. It is now an error.

## Meshes

Only elements that share an edge were compared, so unmerged nodes made a wall, and a copy of an element made a second basin.

| Option | Assessment |
| --- | --- |
| Hash the node coordinates | Misses hanging nodes and overlaps, and refuses weirs and contact at a corner |
| Merge close nodes | Guesses: a thin barrier has the same geometry |
| An R-tree of all triangles | Complete, but its memory grows with the mesh |
| An R-tree of the boundary edges, queried by each triangle | Chosen |

Once the triangles are oriented and their edges paired, the number of triangles over a point changes only at the boundary. So
one test finds every kind: a segment just inside a boundary edge must meet no other triangle, and one just outside must
meet none unless the file lists the edge as land.

The gap that counts as contact is 1 m, plus the deviation of a line of longitude and latitude from the great circle, and at most 1% of the edge. With
their boundary sections removed, the four ADCIRC samples still load. Of 96 random defects in them, with coordinates rounded to 6 decimals, 94 were
refused; the other two had split a boundary edge, which conforms. `--check-mesh` on 2 million triangles took 2.2 to 2.7 s before
and 2.1 to 2.4 s after, in three alternating runs on a busy machine, with 161 MB in both.

## `Water Level` and `Speed` without a unit

The API of NOAA CO-OPS uses the same titles for metric and English downloads. Reading them as metric, with a warning, gave a wind in knots 19 times the energy.

| Option | Result |
| --- | --- |
| Refuse every such column | Exact, but a metric download no longer reads as it is saved, which the acceptance cases `coops_wind` and `late_gap` require |
| Accept the API's layout as metric | The English download, the likeliest mistake, stays wrong |
| **Accept the API's layout only if the values rule out English units, and refuse the rest** | Chosen |

CO-OPS keeps levels in millimetres and speeds in tenths of m/s, so an English value is a rounded multiple of 0.00328 ft or 0.194 kn. That rests on published
samples (5.6 m/s is served as 10.89 kn; levels of 3.281 and 3.402 ft), not on a statement by NOAA, so an accepted file still gets a warning. By chance, 30% of metric
levels and 5% of metric speeds are such multiples too. A file is accepted if at least a third of its values are not. Predictions are computed, have no such
resolution and no flag column, and are always refused.
