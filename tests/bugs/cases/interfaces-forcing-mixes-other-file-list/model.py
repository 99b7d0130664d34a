"""Prints the wind of three tiles at time 3.5. The argument is the pattern of the forcing."""

import sys

import reprise

runtime = reprise.Runtime()
tiles = runtime.create_partition(3, 3)
wind = runtime.create_field("wind", tiles)
runtime.load_forcing(sys.argv[1], {"u10": wind}, tiles, 3.5)
print(wind[:].tolist())
