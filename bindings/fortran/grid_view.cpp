// The procedures of the Fortran module for the views of padded tiles and interiors.
#include <fmt/format.h>

#include "c/api_call.hpp"
#include "c/task.hpp"
#include "fortran/descriptor.hpp"

using namespace reprise;
using namespace reprise::bindings;

namespace {

/// Associates the Fortran pointer `view`, with bounds that count the grid's cells from 1.
void associate_grid_view(const reprise_task* task, int index, reprise_privilege privilege, reprise_type type,
                         CFI_cdesc_t& view) {
  report_errors("reprise_get_grid_view", [&] {
    const reprise_grid_view grid = reprise_get_grid_view(task, index - 1, privilege, type);
    const ViewShape& shape = get_view_shape(*task, index - 1);
    const std::int64_t component_count = grid.strides[0];
    const int component_rank = view.rank - static_cast<int>(shape.axis_count);
    if (component_rank != 1 && (component_rank != 0 || component_count != 1)) {
      throw UsageError(fmt::format("the {} access has {} axes and {} components, but the pointer has rank {}",
                                   format_ordinal(index - 1), shape.axis_count, component_count, view.rank));
    }
    const auto scalar_size = static_cast<CFI_index_t>(get_scalar_size(type));
    const ViewShape::Coordinates& begin = shape.has_ghost_cells ? shape.padded_begin : shape.begin;
    const ViewShape::Coordinates& end = shape.has_ghost_cells ? shape.padded_end : shape.end;
    view.base_addr =
        static_cast<std::byte*>(task->views[index - 1].data) + shape.get_offset(begin) * component_count * scalar_size;
    // An empty view must still be associated, or its SIZE is undefined.
    if (view.base_addr == nullptr) view.base_addr = const_cast<reprise_task*>(task);
    CFI_dim_t* dimension = &view.dim[0];
    const auto add_dimension = [&](CFI_index_t lower_bound, CFI_index_t extent, CFI_index_t stride) {
      dimension->lower_bound = lower_bound;
      dimension->extent = extent;
      dimension++->sm = stride * scalar_size;
    };
    if (component_rank == 1) add_dimension(1, component_count, 1);
    for (std::size_t axis = 0; axis < shape.axis_count; ++axis)
      add_dimension(begin[axis] + 1, end[axis] - begin[axis], grid.strides[axis]);
  });
}

void store_bounds(const ViewShape& shape, const ViewShape::Coordinates& coordinates, int increment,
                  const CFI_cdesc_t& array) {
  ArrayPacker packer;
  const reprise_value destination = packer.pack_value(array);
  ViewShape::Coordinates wide{};
  std::array<std::int32_t, max_axis_count> narrow{};
  for (std::size_t axis = 0; axis < max_axis_count; ++axis)
    narrow[axis] = static_cast<std::int32_t>(wide[axis] = coordinates[axis] + increment);
  if (destination.type == REPRISE_INT32 && std::ranges::equal(wide, narrow)) {
    copy_values("a bound", REPRISE_INT32, std::as_bytes(std::span(narrow.data(), shape.axis_count)), destination);
  } else {
    copy_values("a bound", REPRISE_INT64, std::as_bytes(std::span(wide.data(), shape.axis_count)), destination);
  }
  packer.copy_back();
}

/// A variable of 32 bits gets the nearest value that it can hold.
void store_row(std::int64_t row, const CFI_cdesc_t& variable) {
  ArrayPacker packer;
  const reprise_value destination = packer.pack_value(variable);
  const auto narrow = static_cast<std::int32_t>(std::clamp<std::int64_t>(row, -INT32_MAX, INT32_MAX));
  if (destination.type == REPRISE_INT32) {
    copy_values("a row", REPRISE_INT32, std::as_bytes(std::span(&narrow, 1)), destination);
  } else {
    copy_values("a row", REPRISE_INT64, std::as_bytes(std::span(&row, 1)), destination);
  }
  packer.copy_back();
}

}  // namespace

extern "C" {

void reprise_fortran_get_bounds(const reprise_task* task, int index, Descriptor first, Descriptor last) {
  report_errors("reprise_get_bounds", [&] {
    const ViewShape& shape = get_view_shape(*task, index - 1);
    store_bounds(shape, shape.begin, 1, *first);
    store_bounds(shape, shape.end, 0, *last);
  });
}

void reprise_fortran_get_strip(const reprise_task* task, Descriptor first, Descriptor last) {
  report_errors("reprise_get_strip", [&] {
    store_row(task->context->strip.begin + 1, *first);
    store_row(task->context->strip.end, *last);
  });
}

void reprise_fortran_get_byte_grid(const reprise_task* task, int index, reprise_privilege privilege,
                                   CFI_cdesc_t* view) {
  associate_grid_view(task, index, privilege, REPRISE_BYTE, *view);
}

void reprise_fortran_get_real32_grid(const reprise_task* task, int index, reprise_privilege privilege,
                                     CFI_cdesc_t* view) {
  associate_grid_view(task, index, privilege, REPRISE_FLOAT, *view);
}

void reprise_fortran_get_real64_grid(const reprise_task* task, int index, reprise_privilege privilege,
                                     CFI_cdesc_t* view) {
  associate_grid_view(task, index, privilege, REPRISE_DOUBLE, *view);
}

void reprise_fortran_get_int32_grid(const reprise_task* task, int index, reprise_privilege privilege,
                                    CFI_cdesc_t* view) {
  associate_grid_view(task, index, privilege, REPRISE_INT32, *view);
}

void reprise_fortran_get_int64_grid(const reprise_task* task, int index, reprise_privilege privilege,
                                    CFI_cdesc_t* view) {
  associate_grid_view(task, index, privilege, REPRISE_INT64, *view);
}

}  // extern "C"
