#!/usr/bin/env python3
"""Writes the forcing of basin.f90: wind_DAY.nc for four days, with a record every six hours."""

import numpy as np
import xarray

for day in range(4):
    hours = 24 * day + np.arange(0, 24, 6)
    wind = np.multiply.outer(8 + 4 * np.sin(hours / 10), np.cos(np.arange(64) / 12)[:, None] * np.ones(96))
    xarray.Dataset({"u10": (("time", "y", "x"), wind.astype("f4"), {"units": "m s-1"})},
                   {"time": ("time", hours, {"units": "hours since 2024-03-01"})}).to_netcdf(f"wind_{day}.nc")
