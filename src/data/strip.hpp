// The views that a splittable task receives for some rows of its tile.
#pragma once

#include <utility>

#include "reprise/task.hpp"

namespace reprise {

inline Strip get_owned_rows(const ViewShape& shape) {
  return {shape.begin[shape.axis_count - 1], shape.end[shape.axis_count - 1]};
}
inline Strip get_padded_rows(const ViewShape& shape) {
  return {shape.padded_begin[shape.axis_count - 1], shape.padded_end[shape.axis_count - 1]};
}
/// `type` must have a shape. The row includes its ghost cells.
inline std::int64_t get_row_bytes(const AccessType& type) {
  return type.shape->get_stride(type.shape->axis_count - 1) * type.element.size;
}
/// The result lies within `rows`, also if it is empty.
inline Strip intersect_rows(Strip rows, Strip other) {
  return {rows.clamp_row(other.begin), rows.clamp_row(other.end)};
}

/// The rows of an access that a task with `radius` may read in its call for `strip`. An interior has no others.
inline Strip find_read_rows(const AccessType& type, RowRadius radius, Strip strip) {
  if (!type.shape->has_ghost_cells) return strip;
  return {strip.begin - radius.before, strip.end + (type.privilege == Privilege::write_discard ? 0 : radius.after)};
}

/// The rows that the strips of a splittable task must cover. `context` has the views of whole tiles.
Strip find_assignable_rows(const TaskContext& context);

/// Keeps the ghost width, and returns the new padded rows.
inline Strip set_owned_rows(ViewShape& shape, Strip rows) {
  const std::size_t axis = shape.axis_count - 1;
  return {shape.padded_begin[axis] += rows.begin - std::exchange(shape.begin[axis], rows.begin),
          shape.padded_end[axis] += rows.end - std::exchange(shape.end[axis], rows.end)};
}
/// The shape of a tile that owns only the rows that `tile` and `strip` share.
ViewShape narrow_shape(const ViewShape& tile, Strip strip);

/// Whether the access zeroes ghost cells before its task runs, unless a predicate skips that.
inline bool discards_ghost_cells(const AccessType& type) {
  return type.privilege == Privilege::write_discard && type.shape != nullptr && type.shape->keeps_ghost_cells;
}
/// Zeroes the ghost cells of those accesses in the rows of `context.strip`.
void zero_discarded_ghost_cells(const TaskContext& context);

}  // namespace reprise
