#include "data/strip.hpp"

#include "data/strided_copy.hpp"

namespace reprise {
namespace {

void zero_ghost_cells(const AccessType& type, std::byte* memory, Strip strip) {
  const ViewShape owned = narrow_shape(*type.shape, strip);
  const Strip rows = intersect_rows(get_padded_rows(*type.shape), strip);
  const std::int64_t first_row = get_padded_rows(*type.shape).begin;
  std::byte* cursor = memory + (rows.begin - first_row) * get_row_bytes(type);
  const std::int64_t line_bytes = (owned.end[0] - owned.begin[0]) * type.element.size;
  const std::int64_t line_stride = type.shape->get_stride(1) * type.element.size;
  // Without ghost cells on axis 1, the lines of all planes are evenly spaced.
  const bool has_ghost_lines = (owned.end[1] - owned.begin[1]) * type.shape->get_stride(1) != type.shape->get_stride(2);
  const std::int64_t plane_count = has_ghost_lines ? 1 : owned.end[2] - owned.begin[2];
  const std::int64_t line_count = (owned.end[1] - owned.begin[1]) * plane_count;
  for (std::int64_t z = owned.begin[2]; z < owned.end[2] && line_count * line_bytes != 0; z += plane_count) {
    std::byte* plane = memory + type.shape->get_offset({owned.begin[0], owned.begin[1], z}) * type.element.size;
    std::fill(cursor, plane, std::byte{0});
    StridedCopy{.destination = plane + line_bytes,
                .size = line_stride - line_bytes,
                .count = line_count - 1,
                .destination_stride = line_stride}
        .copy_blocks();
    cursor = plane + (line_count - 1) * line_stride + line_bytes;
  }
  std::fill(cursor, memory + (rows.end - first_row) * get_row_bytes(type), std::byte{0});
}

}  // namespace

Strip find_assignable_rows(const TaskContext& context) {
  Strip rows{Strip().end, Strip().begin};
  for (const AccessType& type : std::span(context.access_types, context.views.size())) {
    if (type.privilege == Privilege::read) continue;
    const bool has_ghost_rows = type.shape->has_ghost_cells || discards_ghost_cells(type);
    const Strip assigned = has_ghost_rows ? get_padded_rows(*type.shape) : get_owned_rows(*type.shape);
    rows = {std::min(rows.begin, assigned.begin), std::max(rows.end, assigned.end)};
  }
  return rows;
}

ViewShape narrow_shape(const ViewShape& tile, Strip strip) {
  ViewShape shape = tile;
  set_owned_rows(shape, intersect_rows(get_owned_rows(tile), strip));
  return shape;
}

void zero_discarded_ghost_cells(const TaskContext& context) {
  for (std::size_t index = 0; index < context.views.size(); ++index) {
    if (!discards_ghost_cells(context.access_types[index])) continue;
    zero_ghost_cells(context.access_types[index], static_cast<std::byte*>(context.views[index].data), context.strip);
  }
}

}  // namespace reprise
