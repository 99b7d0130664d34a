#include "value_type.hpp"

#include <pybind11/stl.h>

#include <map>
#include <string>

#include "reprise/reprise.hpp"

namespace reprise::python {
namespace {

/// Never destroyed, since the interpreter has ended by then.
auto& value_types = *new std::map<std::uint64_t, ValueType>;

ScalarType get_scalar_type(const py::dtype& dtype) {
  static const std::map<std::string, ScalarType> types{{"<f4", ScalarType::float32}, {"<f8", ScalarType::float64},
                                                       {"<i4", ScalarType::int32},   {"<i8", ScalarType::int64},
                                                       {"<u4", ScalarType::uint32},  {"<u8", ScalarType::uint64}};
  const auto type = types.find(py::str(dtype.attr("str")));
  return type != types.end() ? type->second : ScalarType::none;
}

}  // namespace

const ValueType& ValueType::get(const py::dtype& dtype) {
  const std::string name = py::str(static_cast<py::handle>(dtype));
  const std::uint64_t id = detail::hash_name(name);
  if (value_types.contains(id)) return find(id);
  const auto size = dtype.attr("itemsize").cast<std::uint32_t>();
  if (size == 0 || dtype.attr("hasobject").cast<bool>()) {
    throw py::type_error("the dtype " + name + " has no fixed size, or holds Python objects");
  }
  const py::dtype base_dtype = dtype.attr("base");
  ValueType type{id, dtype, base_dtype, {}, {size, get_scalar_type(base_dtype)}};
  for (const py::handle length : dtype.attr("shape")) type.shape.push_back(length.cast<py::ssize_t>());
  return value_types.emplace(id, std::move(type)).first->second;
}

const ValueType& ValueType::find(std::uint64_t id) { return value_types.at(id); }

py::array ValueType::create_view(const void* data, std::size_t element_count, bool is_writable) const {
  std::vector<py::ssize_t> view_shape{static_cast<py::ssize_t>(element_count)};
  view_shape.insert(view_shape.end(), shape.begin(), shape.end());
  // Without a base object, pybind11 would copy the data.
  py::array view(base_dtype, std::move(view_shape), {}, data, base_dtype);
  if (!is_writable) view.attr("setflags")(false);
  return view;
}

py::array ValueType::create_grid_view(const void* data, const ViewShape& cells, bool is_writable) const {
  std::vector<py::ssize_t> padded_shape;
  py::list interior;
  for (std::size_t axis = cells.axis_count; axis-- != 0;) {
    const std::int64_t origin = cells.padded_begin[axis];
    padded_shape.push_back(cells.padded_end[axis] - origin);
    interior.append(py::slice(cells.begin[axis] - origin, cells.end[axis] - origin, 1));
  }
  padded_shape.insert(padded_shape.end(), shape.begin(), shape.end());
  py::array view = create_view(data, cells.get_stride(cells.axis_count), is_writable);
  view.attr("shape") = py::cast(padded_shape);
  if (cells.has_ghost_cells) return view;
  // The result must be the base of the task's own slices, or its reference count would not show that one is kept.
  const py::array slice = view[py::tuple(interior)];
  py::array interior_view(base_dtype, std::vector(slice.shape(), slice.shape() + slice.ndim()),
                          std::vector(slice.strides(), slice.strides() + slice.ndim()), slice.data(), base_dtype);
  if (!is_writable) interior_view.attr("setflags")(false);
  return interior_view;
}

py::object ValueType::create_value(std::span<const std::byte> bytes, bool is_list) const {
  if (!is_list && element == element_type_of<double> && shape.empty())
    return py::float_(detail::load_value<double>(bytes.data()));
  py::object values = create_view(bytes.data(), bytes.size() / element.size, true).attr("copy")();
  if (is_list) return values;
  return shape.empty() && !base_dtype.has_fields() ? values.attr("item")() : py::object(values[py::int_(0)]);
}

py::array ValueType::convert_values(py::handle values) const {
  static const py::handle convert = py::object(py::module_::import("reprise._values").attr("convert_values")).release();
  return convert(values, dtype);
}

}  // namespace reprise::python
