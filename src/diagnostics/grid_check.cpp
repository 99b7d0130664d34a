#include "diagnostics/grid_check.hpp"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <cstdio>
#include <utility>

#include "balancing/float_exception_mask.hpp"
#include "data/names.hpp"
#include "reprise/error.hpp"

namespace reprise {
namespace {

using Cell = ViewShape::Coordinates;

/// Reads up to this many cells beyond the ghost width are found.
constexpr std::int64_t max_overreach = 4;

void for_each_cell(Cell begin, Cell end, absl::FunctionRef<void(Cell)> visit) {
  for (std::int64_t z = begin[2]; z < end[2]; ++z) {
    for (std::int64_t y = begin[1]; y < end[1]; ++y) {
      for (std::int64_t x = begin[0]; x < end[0]; ++x) visit({x, y, z});
    }
  }
}

/// A padded tile or an interior.
struct GridAccess {
  std::size_t index;
  const AccessType& type;
  const ViewShape& shape;

  /// `context` has this access, possibly with another part of the tile.
  [[nodiscard]] std::span<std::byte> get_cell(const TaskContext& context, Cell cell) const {
    const std::size_t offset = context.access_types[index].shape->get_offset(cell);
    return get_view_bytes(context, index).subspan(offset * type.element.size, type.element.size);
  }
  [[nodiscard]] bool is_cell_equal(const TaskContext& left, const TaskContext& right, Cell cell) const {
    return std::ranges::equal(get_cell(left, cell), get_cell(right, cell));
  }
  void copy_cells(const TaskContext& source, const TaskContext& destination, Cell begin, Cell end) const {
    for_each_cell(begin, end,
                  [&](Cell cell) { std::ranges::copy(get_cell(source, cell), get_cell(destination, cell).begin()); });
  }
  [[nodiscard]] bool is_outside(Cell cell, std::size_t axis) const {
    return cell[axis] < shape.begin[axis] || cell[axis] >= shape.end[axis];
  }
  /// Visits the cells that lie outside the tile on at least `axis_count` axes.
  void for_each_ghost_cell(int axis_count, absl::FunctionRef<void(Cell)> visit) const {
    for_each_cell(shape.padded_begin, shape.padded_end, [&](Cell cell) {
      if (std::ranges::count(std::array{is_outside(cell, 0), is_outside(cell, 1), is_outside(cell, 2)}, true) >=
          axis_count)
        visit(cell);
    });
  }
  [[nodiscard]] std::int64_t get_ghost_width(std::size_t axis) const {
    return shape.begin[axis] - shape.padded_begin[axis];
  }
  [[nodiscard]] bool is_written() const { return type.privilege != Privilege::read; }
  [[nodiscard]] bool is_split(std::size_t axis) const { return (shape.split_axis_mask >> axis & 1) != 0; }
  [[nodiscard]] bool is_aligned_with(const GridAccess& other, std::size_t axis) const {
    return shape.begin[axis] == other.shape.begin[axis] && shape.end[axis] == other.shape.end[axis];
  }
};

/// Changes each nonzero scalar a little, so that it stays a plausible input.
void perturb_element(ElementType type, std::span<std::byte> element) {
  const std::size_t size =
      type.scalar == ScalarType::none ? type.size : scalar_sizes.at(static_cast<std::size_t>(type.scalar));
  // The lowest bit of this byte is 2^-12 of a double and 2^-7 of a float.
  const std::size_t byte_index = type.scalar == ScalarType::float64 ? 5 : type.scalar == ScalarType::float32 ? 2 : 0;
  for (; !element.empty(); element = element.subspan(size)) {
    const std::span<std::byte> scalar = element.first(size);
    if (std::ranges::any_of(scalar, [](std::byte byte) { return byte != std::byte{0}; }))
      scalar[byte_index] ^= std::byte{1};
  }
}

class GridChecker {
 public:
  GridChecker(const TaskContext& context, std::span<const GridAccess> accesses, Invoke invoke)
      : accesses_(accesses), invoke_(invoke), initial_(context), expected_(initial_) {
    invoke_(expected_);
    remove_output_file();
  }

  void check_interiors() const;
  void check_corners() const;
  void check_ghost_width(std::size_t axis, bool is_upper_side) const;
  void check_ghost_writes(std::size_t axis) const;

 private:
  /// Changes the cells of an access in a context, and returns whether it applies to that access.
  using Change = absl::FunctionRef<bool(const GridAccess&, const TaskContext&)>;
  /// Whether the context shows a mistake of the task in a changed access.
  using Symptom = absl::FunctionRef<bool(const GridAccess&, const TaskContext&)>;

  void remove_output_file() const {
    if (initial_.staging_path != nullptr) std::remove(initial_.staging_path);
  }
  /// A failure on changed inputs proves no mistake, so it only returns false.
  [[nodiscard]] bool try_invoke(const TaskContext& context) const;
  /// Runs the task with all accesses changed, and only after a symptom with one at a time.
  [[nodiscard]] const GridAccess* find_misused_access(Change change, Symptom has_symptom) const;
  [[nodiscard]] bool has_other_outputs(const TaskContext& context) const {
    return *context.result != *expected_.result || !find_difference(context, expected_, false).empty();
  }
  /// Runs the task on the coordinates [begin, end) of `axis` as a tile of their own, and updates `whole`.
  [[nodiscard]] bool try_invoke_part(const TaskContext& whole, std::size_t axis, std::int64_t begin, std::int64_t end,
                                     bool keeps_ghost_writes) const;

  std::span<const GridAccess> accesses_;
  Invoke invoke_;
  CopiedContext initial_;
  CopiedContext expected_;
};

bool GridChecker::try_invoke(const TaskContext& context) const {
  const FloatExceptionMask mask;
  bool has_succeeded = true;
  try {
    invoke_(context);
  } catch (const std::exception&) {
    has_succeeded = false;
  }
  remove_output_file();
  return has_succeeded;
}

const GridAccess* GridChecker::find_misused_access(Change change, Symptom has_symptom) const {
  const auto is_misused = [&](std::span<const GridAccess> accesses) {
    const CopiedContext context(initial_);
    std::vector<const GridAccess*> changed;
    for (const GridAccess& access : accesses) {
      if (change(access, context)) changed.push_back(&access);
    }
    return !changed.empty() && try_invoke(context) &&
           std::ranges::any_of(changed, [&](const GridAccess* access) { return has_symptom(*access, context); });
  };
  if (!is_misused(accesses_)) return nullptr;
  const auto access = std::ranges::find_if(accesses_, [&](const GridAccess& single) {
    return is_misused({&single, 1});
  });
  return access != accesses_.end() ? &*access : nullptr;
}

void GridChecker::check_interiors() const {
  for (const std::byte poison : {first_poison, second_poison}) {
    const auto poison_ghost_cells = [&](const GridAccess& access, const TaskContext& context) {
      if (access.shape.has_ghost_cells) return false;
      access.for_each_ghost_cell(1, [&](Cell cell) { std::ranges::fill(access.get_cell(context, cell), poison); });
      return true;
    };
    const auto has_used_ghost_cells = [&](const GridAccess& access, const TaskContext& context) {
      bool is_assigned = false;
      access.for_each_ghost_cell(1, [&](Cell cell) {
        is_assigned =
            is_assigned || std::ranges::count(access.get_cell(context, cell), poison) != access.type.element.size;
      });
      return is_assigned || has_other_outputs(context);
    };
    if (const GridAccess* access = find_misused_access(poison_ghost_cells, has_used_ghost_cells)) {
      throw Error(fmt::format("it accessed a ghost cell of its {} access, which is an interior; pass the padded tile",
                              format_ordinal(access->index)));
    }
  }
}

void GridChecker::check_corners() const {
  const auto fill_corners = [](const GridAccess& access, const TaskContext& context) {
    const Privilege privilege = access.type.privilege;
    if (!access.shape.has_ghost_cells || !access.shape.is_star || access.shape.axis_count == 1 ||
        (privilege != Privilege::read && privilege != Privilege::read_write))
      return false;
    // The nearest owned cell is a valid input, and leaves a maximum over the padded tile unchanged.
    access.for_each_ghost_cell(2, [&](Cell cell) {
      Cell nearest{};
      for (std::size_t axis = 0; axis < max_axis_count; ++axis)
        nearest[axis] = std::clamp(cell[axis], access.shape.begin[axis], access.shape.end[axis] - 1);
      std::ranges::copy(access.get_cell(context, nearest), access.get_cell(context, cell).begin());
    });
    return true;
  };
  const auto has_read_corners = [this](const GridAccess&, const TaskContext& context) {
    return has_other_outputs(context);
  };
  if (const GridAccess* access = find_misused_access(fill_corners, has_read_corners)) {
    throw Error(fmt::format(
        "it read a diagonal ghost cell of its {} access, whose grid has the star stencil; use the box stencil",
        format_ordinal(access->index)));
  }
}

// A read beyond one side of a padded tile gets the outermost layer of the opposite side, in the next row or plane. That
// layer then influences the cells far from it, but unlike in a sweep or a sum over the tile, none in between.
void GridChecker::check_ghost_width(std::size_t axis, bool is_upper_side) const {
  const auto perturb_opposite_layer = [&](const GridAccess& access, const TaskContext& context) {
    // A tile that has a whole axis and no ghost cells may wrap around on purpose.
    if (axis + 1 >= access.shape.axis_count ||
        !(access.get_ghost_width(axis) == 0 ? access.is_split(axis) : access.shape.has_ghost_cells))
      return false;
    Cell begin = access.shape.padded_begin;
    Cell end = access.shape.padded_end;
    if (!is_upper_side) begin[axis] = end[axis] - 1;
    end[axis] = begin[axis] + 1;
    for_each_cell(begin, end, [&](Cell cell) { perturb_element(access.type.element, access.get_cell(context, cell)); });
    return true;
  };
  const auto has_only_far_changes = [&](const GridAccess& input, const TaskContext& context) {
    const std::int64_t length = input.shape.end[axis] - input.shape.begin[axis];
    std::int64_t min_distance = length;
    for (const GridAccess& output : accesses_) {
      if (!output.is_written() || !output.is_aligned_with(input, axis)) continue;
      for_each_cell(output.shape.begin, output.shape.end, [&](Cell cell) {
        const std::int64_t distance =
            is_upper_side ? cell[axis] - input.shape.begin[axis] : input.shape.end[axis] - 1 - cell[axis];
        if (distance != 0 && !output.is_cell_equal(context, expected_, cell))
          min_distance = std::min(min_distance, distance);
      });
    }
    return min_distance != length && min_distance >= std::max<std::int64_t>(2, length - max_overreach);
  };
  if (const GridAccess* access = find_misused_access(perturb_opposite_layer, has_only_far_changes)) {
    throw Error(fmt::format("it read beyond the ghost width of {} in its {} access, along the {} varying axis",
                            access->get_ghost_width(axis), format_ordinal(access->index),
                            axis == 0 ? "fastest" : "second fastest"));
  }
}

bool GridChecker::try_invoke_part(const TaskContext& whole, std::size_t axis, std::int64_t begin, std::int64_t end,
                                  bool keeps_ghost_writes) const {
  CopiedContext part(whole);
  std::vector<AccessType> types(whole.access_types, whole.access_types + whole.views.size());
  std::vector<ViewShape> shapes(types.size());
  part.access_types = types.data();
  for (const GridAccess& access : accesses_) {
    ViewShape& shape = shapes[access.index] = access.shape;
    shape.padded_begin[axis] += begin - std::exchange(shape.begin[axis], begin);
    shape.padded_end[axis] += end - std::exchange(shape.end[axis], end);
    types[access.index].shape = &shape;
    part.copied_views[access.index].size = shape.get_stride(max_axis_count);
    access.copy_cells(whole, part, shape.padded_begin, shape.padded_end);
  }
  if (!try_invoke(part)) return false;
  for (const GridAccess& access : accesses_) {
    ViewShape& shape = shapes[access.index];
    if (keeps_ghost_writes && !shape.keeps_ghost_cells) {
      shape.begin[axis] = std::max(shape.padded_begin[axis], access.shape.begin[axis]);
      shape.end[axis] = std::min(shape.padded_end[axis], access.shape.end[axis]);
    }
    if (access.is_written()) access.copy_cells(part, whole, shape.begin, shape.end);
  }
  return true;
}

// Most assignments to ghost cells are harmless, since the neighbour computes the same values. One is needed if the two
// halves of the tile give a cell the value that the whole tile does only when they keep such assignments.
void GridChecker::check_ghost_writes(std::size_t axis) const {
  std::vector<const GridAccess*> outputs;
  for (const GridAccess& access : accesses_) {
    if (!access.is_written() || access.shape.keeps_ghost_cells || !access.is_split(axis)) continue;
    bool is_assigned = false;
    access.for_each_ghost_cell(1, [&](Cell cell) {
      is_assigned = is_assigned || (access.is_outside(cell, axis) && !access.is_cell_equal(initial_, expected_, cell));
    });
    if (is_assigned) outputs.push_back(&access);
  }
  const auto is_aligned = [&](const GridAccess& access) { return access.is_aligned_with(accesses_[0], axis); };
  const std::int64_t begin = accesses_[0].shape.begin[axis];
  const std::int64_t end = accesses_[0].shape.end[axis];
  if (outputs.empty() || end - begin < 2 || !std::ranges::all_of(accesses_, is_aligned)) return;

  const std::int64_t middle = (begin + end) / 2;
  const auto try_invoke_halves = [&](const TaskContext& whole, bool keeps_ghost_writes) {
    return try_invoke_part(whole, axis, begin, middle, keeps_ghost_writes) &&
           try_invoke_part(whole, axis, middle, end, keeps_ghost_writes);
  };
  const CopiedContext discarded(initial_);
  const CopiedContext kept(initial_);
  if (!try_invoke_halves(discarded, false) || !try_invoke_halves(kept, true)) return;
  for (const GridAccess* access : outputs) {
    const std::int64_t width = access->get_ghost_width(axis);
    bool needs_ghost_write = false;
    bool differs_far_from_middle =
        false;  // Then the task depends on its tile for another reason, such as a tile's mean.
    for_each_cell(access->shape.begin, access->shape.end, [&](Cell cell) {
      if (access->is_cell_equal(discarded, expected_, cell)) return;
      needs_ghost_write |= access->is_cell_equal(kept, expected_, cell);
      differs_far_from_middle |= cell[axis] < middle - width || cell[axis] >= middle + width;
    });
    if (!needs_ghost_write || differs_far_from_middle) continue;
    throw Error(
        fmt::format("it assigned a ghost cell of its {} access, and its neighbour needs that value, which is "
                    "discarded; let each tile compute all of its own cells",
                    format_ordinal(access->index)));
  }
}

}  // namespace

void check_grid_accesses(const TaskContext& context, Invoke invoke) {
  std::vector<GridAccess> accesses;
  for (std::size_t index = 0; index < context.views.size(); ++index) {
    const AccessType& type = context.access_types[index];
    if (type.shape != nullptr) accesses.push_back({index, type, *type.shape});
  }
  if (accesses.empty()) return;
  const GridChecker checker(context, accesses, invoke);
  checker.check_interiors();
  for (std::size_t axis = 0; axis + 1 < max_axis_count; ++axis) {
    for (const bool is_upper_side : {false, true}) checker.check_ghost_width(axis, is_upper_side);
  }
  checker.check_corners();
  for (std::size_t axis = 0; axis < max_axis_count; ++axis) checker.check_ghost_writes(axis);
}

}  // namespace reprise
