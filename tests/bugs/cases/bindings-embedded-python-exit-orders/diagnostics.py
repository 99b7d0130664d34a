import atexit

import netCDF4

table = open("table.csv", "w")
dataset = netCDF4.Dataset("levels.nc", "w")
atexit.register(print, "end", file=table)


def record(step: int) -> None:
    print(step, file=table)
    dataset.last_step = step
