#pragma once

#include "session.hpp"

namespace reprise::python {

/// Issues `function(*arguments)` with the placement or the point count of `launch`, and the predicate in `options`.
/// Returns a future or None.
py::object launch_task(py::handle function, const py::args& arguments, DynamicLaunch launch, const py::kwargs& options);

/// Precedes the import of netCDF4. Restarts the run with one worker if a Python task is running.
void prepare_netcdf_import();

}  // namespace reprise::python
