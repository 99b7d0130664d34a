// The type of a parameter that takes one index or count.
#pragma once

#include <cstddef>
#include <string>

#include "value_type.hpp"

namespace reprise::python {

/// pybind11 would truncate a numpy.float32 to a std::size_t, and refuse a negative value without naming the cause.
struct Index {
  std::size_t value = 0;

  operator std::size_t() const { return value; }  // NOLINT(*-explicit-*)
};

/// Throws unless `object` is an integer of Python or NumPy.
inline py::ssize_t convert_integer(py::handle object) {
  static const py::handle numpy_bool = py::object(py::module_::import("numpy").attr("bool_")).release();
  if (PyIndex_Check(object.ptr()) == 0 || PyBool_Check(object.ptr()) || py::type::handle_of(object).is(numpy_bool))
    throw py::type_error("an index or a count must be an integer, not " + std::string(py::repr(object)));
  const py::ssize_t value = PyNumber_AsSsize_t(object.ptr(), PyExc_ValueError);
  if (PyErr_Occurred() != nullptr) throw py::error_already_set();
  return value;
}

}  // namespace reprise::python

template <>
struct pybind11::detail::type_caster<reprise::python::Index> {
  PYBIND11_TYPE_CASTER(reprise::python::Index, const_name("int"));

  bool load(handle object, bool /*may_convert*/) {
    const ssize_t integer = reprise::python::convert_integer(object);
    if (integer < 0) throw value_error("an index or a count must be at least 0, not " + std::to_string(integer));
    value.value = integer;
    return true;
  }
};
