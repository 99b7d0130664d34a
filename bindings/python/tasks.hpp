#pragma once

#include "session.hpp"

namespace reprise::python {

/// Issues `function(*arguments)` with the placement or the point count of `launch`. Returns a future or None.
py::object launch_task(py::handle function, const py::args& arguments, DynamicLaunch launch);

}  // namespace reprise::python
