"""Averages a level over the substeps of one step, and a tracer over the step. The argument is the substep count."""

import sys

import reprise

STEP_SECONDS = 100
substep_count = int(sys.argv[1])
runtime = reprise.Runtime()
tiles = runtime.create_partition(8, 2)
level, salinity = runtime.create_field("level", tiles), runtime.create_field("salinity", tiles)
mean_level, mean_salinity = runtime.create_mean("mean level", tiles), runtime.create_mean("mean salinity", tiles)
level[:], salinity[:] = 2, 35
for substep in range(substep_count):
    runtime.add_to_mean(mean_level, level, tiles, STEP_SECONDS / substep_count)
runtime.add_to_mean(mean_salinity, salinity, tiles, STEP_SECONDS)
runtime.append_fields("history.zarr", {"level": mean_level, "salinity": mean_salinity}, STEP_SECONDS)
