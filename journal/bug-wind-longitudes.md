# The gridded wind did not treat longitudes as periodic

**Found by** a model acting as a tester of 0.7.0. A triangle on the antimeridian got the wind of 60 degrees. A mesh outside a region across the prime meridian got a wind, and such a region from `ncks` was refused. A speed of -999 m/s was applied.

**Cause.** The mean of the corners, and the order and the width of the grid's intervals, ignored the period. Only tables had a range.

**Fix.** Corners and coordinates are unwrapped. An interval four times as wide as its neighbours lies outside the grid. The check for missing values also tests the range of the tables. Ordinary meshes keep their bits.

**Cost.** None.

**Test.** `Bugs.formats-wind-wrong-across-antimeridian`, `lab-wind-across-antimeridian`, `formats-wind-interpolated-outside-region`, `formats-wind-refuses-wrapped-longitudes` and `leads-wind-field-accepts-impossible-speed`.
