#pragma once

#include <pybind11/numpy.h>

#include <cstdint>
#include <span>
#include <vector>

#include "reprise/grid.hpp"

namespace reprise::python {

namespace py = pybind11;

/// The NumPy type of a field's element or of a result. Instances live as long as the process. Calls require the GIL.
///
/// pybind11 before 2.12 misreads the size and the fields of NumPy 2's dtypes, so those come from Python attributes.
struct ValueType {
  using Lengths = std::vector<py::ssize_t>;

  std::uint64_t id = 0;  ///< Equal on all nodes.
  py::dtype dtype;       ///< With the shape of an element that is an array.
  py::dtype base_dtype;
  Lengths shape;
  Lengths strides;  ///< In bytes, for each length of `shape`.
  ElementType element;

  static const ValueType& get(const py::dtype& dtype);
  static const ValueType& find(std::uint64_t id);

  /// An array that does not own `data`. `view_shape` and `view_strides` lack the dimensions of an element.
  [[nodiscard]] py::array create_strided_view(const void* data, Lengths view_shape, Lengths view_strides,
                                              bool is_writable) const;
  /// An array of `element_count` elements that does not own `data`.
  [[nodiscard]] py::array create_view(const void* data, std::size_t element_count, bool is_writable) const;
  /// An array of a padded tile or of its interior, with the grid's first axis last.
  [[nodiscard]] py::array create_grid_view(const void* data, const ViewShape& cells, bool is_writable) const;
  /// Copies `bytes`. A single number becomes a Python number.
  [[nodiscard]] py::object create_value(std::span<const std::byte> bytes, bool is_list) const;
  /// Returns `values` as a contiguous array of this type. Refuses any change of a value but the rounding of a float.
  [[nodiscard]] py::array convert_values(py::handle values) const;
};

/// Takes the new reference that a call of the C API returns, or throws the call's error.
inline py::object steal_result(PyObject* object) {
  if (object == nullptr) throw py::error_already_set();
  return py::reinterpret_steal<py::object>(object);
}

inline std::span<const std::byte> get_bytes(const py::array& array) {
  return {static_cast<const std::byte*>(array.data()), array.attr("nbytes").cast<std::size_t>()};
}

}  // namespace reprise::python
