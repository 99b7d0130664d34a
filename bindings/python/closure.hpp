#pragma once

#include <memory>

#include "standard_streams.hpp"

namespace reprise::python {

/// A task's function, with the context variables, NumPy's error state and the streams of its launch. Calls require the
/// GIL.
class Closure {
 public:
  /// The result may be released on any thread, without the GIL.
  static std::shared_ptr<const Closure> create(py::handle function, py::object axis_orders);
  static void destroy_released();

  /// The function's changes of the context and the error state end with the call.
  [[nodiscard]] py::object call_function(const py::tuple& arguments) const;
  /// Of the arrays among the arguments. The argument bytes must stay those of Reprise 0.4.0, which are row-major.
  [[nodiscard]] const py::object& get_axis_orders() const { return axis_orders_; }

 private:
  Closure(py::handle function, py::object axis_orders);

  py::object function_;
  py::object axis_orders_;
  StandardStreams streams_ = get_standard_streams();
  py::object context_;      ///< Includes the error state of NumPy 2.
  py::object error_state_;  ///< Of NumPy 1, which keeps one for each thread. Null with NumPy 2.
};

}  // namespace reprise::python
