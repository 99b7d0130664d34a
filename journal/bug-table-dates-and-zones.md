# A table's zone was ignored, and one title implied feet

**Found by** a model acting as a tester of 0.7.0. A zone below `hour` was dropped. The title `WSPD` made `TIDE` feet and disabled `--time-zone`. The columns day, month, year, and the year 2024.0, were refused.

**Cause.** The parts of a date had no unit and one order, and one title identified the NDBC.

**Fix.** The parts have any order and a zone. A zone below an ignored column, or of a redundant date column, counts too. The NDBC's conventions need its titles of a date, and its row of units, its order or another of its columns. The first fix required only the order, and read an excerpt as local time. A table with just the titles is refused where the reading matters.

**Cost.** None.

**Test.** `Bugs.formats-table-*`, `Forcing.PartsOfADateMayHaveAnyOrderAndAZone` and `Forcing.OneTitleOfTheNdbcImpliesNoUnitAndNoZone`.
