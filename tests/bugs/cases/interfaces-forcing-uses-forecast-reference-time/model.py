"""Prints the wind of 2024-03-01 09:00."""

import reprise

runtime = reprise.Runtime()
tiles = runtime.create_partition(4, 2)
wind = runtime.create_field("wind", tiles)
runtime.load_forcing("wind.nc", {"u10": wind}, tiles, 9, time_units="hours since 2024-03-01")
print(wind[0])
