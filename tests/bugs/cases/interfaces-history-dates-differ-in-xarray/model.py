"""Appends the record of time 1 in the calendar noleap. The argument is the time units."""

import sys

import reprise

runtime = reprise.Runtime()
level = runtime.create_field("level", runtime.create_partition(4, 2))
runtime.append_fields("history.zarr", {"level": level}, 1, time_units=sys.argv[1], calendar="noleap")
