#pragma once

#include "session.hpp"

namespace reprise::python {

/// Issues `function(*arguments)` with the placement or the point count of `launch`, and the predicate in `options`.
/// Returns a future or None.
py::object launch_task(py::handle function, const py::args& arguments, DynamicLaunch launch, const py::kwargs& options);

}  // namespace reprise::python
