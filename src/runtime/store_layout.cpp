#include "runtime/store_layout.hpp"

#include <fmt/format.h>
#include <fmt/ranges.h>

namespace reprise {

void call_with_store_errors(std::string_view call, CallSite site, std::string_view path,
                            const std::function<void()>& body) {
  try {
    if (path.empty() || path.find('\0') != std::string_view::npos) throw Error("the path is empty or has a null byte");
    body();
  } catch (const Error& error) {
    throw Error(fmt::format("{} at {}:{}: '{}': {}", call, site.file, site.line, path, error.what()));
  }
}

std::vector<NamedField> arrange_grid_fields(const detail::Frontend& frontend, std::vector<NamedField> fields) {
  for (NamedField& field : fields) {
    const std::uint32_t key = frontend.registry.find_field_key(field.field);
    const GhostLayout* layout = key == 0 ? nullptr : frontend.registry.get_field(key).ghost_layout.get();
    if (layout == nullptr || layout->get_axes().empty() || !field.order.empty()) continue;
    ViewShape whole;
    std::vector<std::size_t> shape;
    for (const GridAxis& axis : layout->get_axes()) {
      whole.end[shape.size()] = static_cast<std::int64_t>(axis.cell_count);
      shape.insert(shape.begin(), axis.cell_count);
    }
    if (field.shape.empty()) field.shape = shape;
    std::vector<IndexRange> runs;
    layout->append_box(whole.begin, whole.end, runs);
    for (const IndexRange run : runs) field.order.push_back({run.begin, run.end});
  }
  return fields;
}

zarr::Array describe_field(const detail::Frontend& frontend, const NamedField& field) {
  const std::uint32_t key = frontend.registry.find_field_key(field.field);
  if (key == 0) throw Error(fmt::format("the field of \"{}\" was destroyed or never created", field.name));
  const FieldEntry& entry = frontend.registry.get_field(key);
  std::size_t element_count = field.order.empty() ? entry.offsets.back() : 0;
  for (const ElementRange range : field.order) {
    if (range.begin > range.end || range.end > entry.offsets.back()) {
      throw Error(fmt::format("the order of \"{}\" has the range from {} to {}, but the field has {} elements",
                              field.name, range.begin, range.end, entry.offsets.back()));
    }
    element_count += range.end - range.begin;
  }
  const std::vector<std::size_t> shape = field.shape.empty() ? std::vector{element_count} : field.shape;
  double shape_count = 1;  // Exact within the limit of a field's size, and cannot wrap around.
  for (const std::size_t length : shape) shape_count *= static_cast<double>(length);
  if (shape_count != static_cast<double>(element_count)) {
    throw Error(
        fmt::format("\"{}\" has {} elements, but the shape ({})", field.name, element_count, fmt::join(shape, ", ")));
  }
  ElementType type = entry.type;
  if (field.scalar != ScalarType::none) type.scalar = field.scalar;
  zarr::Array array = zarr::describe_array(field.name, type, shape);
  array.dimensions = field.dimensions;
  array.attributes = field.attributes;
  return array;
}

std::vector<std::vector<IndexRange>> split_into_pieces(const NamedField& field, std::size_t element_count,
                                                       std::size_t piece_length) {
  std::vector<std::vector<IndexRange>> pieces((element_count + piece_length - 1) / piece_length);
  const ElementRange whole{0, element_count};
  std::size_t offset = 0;
  for (ElementRange range : field.order.empty() ? std::span(&whole, 1) : std::span(field.order)) {
    while (range.begin != range.end) {
      const std::size_t length = std::min(range.end - range.begin, piece_length - offset % piece_length);
      append_run(pieces[offset / piece_length], {range.begin, range.begin + length});
      range.begin += length;
      offset += length;
    }
  }
  return pieces;
}

}  // namespace reprise
