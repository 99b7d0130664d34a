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
  return ScalarType{py::module_::import("reprise._values").attr("get_scalar_type")(dtype).cast<std::uint8_t>()};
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
  ValueType type{id, dtype, base_dtype, dtype.attr("shape").cast<Lengths>(), {}, {size, get_scalar_type(base_dtype)}};
  type.element.float_scalar =
      ScalarType{py::module_::import("reprise._values").attr("get_float_scalar_type")(dtype).cast<std::uint8_t>()};
  py::ssize_t stride = size;
  for (const py::ssize_t length : type.shape) type.strides.push_back(stride /= length);
  return value_types.emplace(id, std::move(type)).first->second;
}

const ValueType& ValueType::find(std::uint64_t id) { return value_types.at(id); }

py::array ValueType::create_strided_view(const void* data, Lengths view_shape, Lengths view_strides,
                                         bool is_writable) const {
  view_shape.insert(view_shape.end(), shape.begin(), shape.end());
  view_strides.insert(view_strides.end(), strides.begin(), strides.end());
  // Without a base object, pybind11 would copy the data.
  py::array view(base_dtype, std::move(view_shape), std::move(view_strides), data, base_dtype);
  if (!is_writable) py::detail::array_proxy(view.ptr())->flags &= ~py::detail::npy_api::NPY_ARRAY_WRITEABLE_;
  return view;
}

py::array ValueType::create_view(const void* data, std::size_t element_count, bool is_writable) const {
  return create_strided_view(data, {static_cast<py::ssize_t>(element_count)}, {element.size}, is_writable);
}

py::array ValueType::create_grid_view(const void* data, const ViewShape& cells, bool is_writable) const {
  const ViewShape::Coordinates& begin = cells.has_ghost_cells ? cells.padded_begin : cells.begin;
  const ViewShape::Coordinates& end = cells.has_ghost_cells ? cells.padded_end : cells.end;
  Lengths view_shape;
  Lengths view_strides;
  for (std::size_t axis = cells.axis_count; axis-- != 0;) {
    view_shape.push_back(end[axis] - begin[axis]);
    view_strides.push_back(cells.get_stride(axis) * element.size);
  }
  return create_strided_view(static_cast<const std::byte*>(data) + cells.get_offset(begin) * element.size,
                             std::move(view_shape), std::move(view_strides), is_writable);
}

py::object ValueType::create_value(std::span<const std::byte> bytes, bool is_list) const {
  if (!is_list && element == element_type_of<double> && shape.empty())
    return py::float_(detail::load_value<double>(bytes.data()));
  py::object values = create_view(bytes.data(), bytes.size() / element.size, true).attr("copy")();
  if (is_list) return values;
  if (!shape.empty() || !base_dtype.attr("names").is_none()) return values[py::int_(0)];
  py::object item = values.attr("item")();
  // item() gives a bare count for a date or duration that the module datetime cannot represent.
  const char kind = base_dtype.attr("kind").cast<char>();
  return (kind == 'M' || kind == 'm') && py::isinstance<py::int_>(item) ? py::object(values[py::int_(0)]) : item;
}

py::array ValueType::convert_values(py::handle values) const {
  static const py::handle convert =
      py::object(py::module_::import("reprise._conversion").attr("convert_values")).release();
  return convert(values, dtype);
}

}  // namespace reprise::python
