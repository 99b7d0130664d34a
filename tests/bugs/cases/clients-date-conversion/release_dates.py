"""Prints each date that a field has accepted and changed."""
import datetime
import sys

import numpy as np
import reprise

is_exact = sys.argv[1] == "exact"
cases = [
    ("M8[ns]", np.datetime64("2100-01-01" if is_exact else "2300-01-01")),
    ("M8[h]", datetime.datetime(2024, 1, 1, 12, 0 if is_exact else 30)),
    ("M8[D]", "2024-01-01" if is_exact else "2024-01-01T12:30"),
]
runtime = reprise.Runtime()
tiles = runtime.create_partition(1, 1)
for dtype, date in cases:
    dates = runtime.create_field("release_date", tiles, dtype)
    try:
        runtime.write(dates[tiles.whole], [date])
    except (TypeError, ValueError):
        continue
    stored = runtime.read(dates[tiles.whole])[0]
    if stored.astype("M8[m]") != np.datetime64(date, "m"):
        print(f"{date} became {stored}")
