"""Both the tasks and `main` pass a value through a NetCDF file in memory."""
import netCDF4
import reprise


def copy_value(value: float) -> float:
    with netCDF4.Dataset("unused.nc", "w", format="NETCDF3_64BIT_OFFSET", memory=1024) as dataset:
        dataset.createVariable("value", "f8")[...] = value
        return float(dataset["value"][...])


with reprise.Runtime() as runtime:
    futures, total = [], 0.0
    for step in range(100):
        futures.append(runtime.launch(copy_value, step))
        runtime.flush_launches()
        total += copy_value(step)
    print("total", total + runtime.wait(runtime.reduce("sum", futures)))
