"""Reads the forcing of 40 days, and prints the growth of its peak memory in MiB. The argument formats each day's
path."""
import resource
import sys

import reprise

runtime = reprise.Runtime()
tiles = runtime.create_partition(250_000, 4)
wind = runtime.create_field("wind", tiles)
for day in range(40):
    for hour in (4, 12):
        runtime.load_forcing(sys.argv[1].format(day), {"u10": wind}, tiles, 3600 * (24 * day + hour))
    wind[0]
    if day == 4:
        first_peak_kib = resource.getrusage(resource.RUSAGE_SELF).ru_maxrss
print((resource.getrusage(resource.RUSAGE_SELF).ru_maxrss - first_peak_kib) >> 10, file=sys.stderr)
