#include "diagnostics/grid_check.hpp"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <cstdio>
#include <map>
#include <numeric>
#include <optional>
#include <set>
#include <utility>
#include <valarray>

#include "balancing/float_exception_mask.hpp"
#include "data/names.hpp"
#include "data/reduction.hpp"
#include "reprise/detail/values.hpp"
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
  /// That cell is a valid input, and leaves a maximum over the padded tile unchanged.
  void copy_nearest_owned_cell(const TaskContext& context, Cell cell) const {
    Cell nearest{};
    for (std::size_t axis = 0; axis < max_axis_count; ++axis)
      nearest[axis] = std::clamp(cell[axis], shape.begin[axis], shape.end[axis] - 1);
    if (nearest != cell) std::ranges::copy(get_cell(context, nearest), get_cell(context, cell).begin());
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
  /// The next slower axis with ghost cells. An access beyond one side of `axis` can reach the adjacent row of that.
  [[nodiscard]] std::size_t find_row_axis(std::size_t axis) const {
    return axis + 2 < shape.axis_count && get_ghost_width(axis + 1) == 0 ? axis + 2 : axis + 1;
  }
  [[nodiscard]] bool is_written() const { return type.privilege != Privilege::read; }
  [[nodiscard]] bool is_split(std::size_t axis) const { return (shape.split_axis_mask >> axis & 1) != 0; }
  [[nodiscard]] bool is_aligned_with(const GridAccess& other, std::size_t axis) const {
    return shape.begin[axis] == other.shape.begin[axis] && shape.end[axis] == other.shape.end[axis];
  }
};

bool is_zero(std::span<const std::byte> bytes) {
  return std::ranges::all_of(bytes, [](std::byte byte) { return byte == std::byte{0}; });
}

/// Changes each nonzero scalar a little, so that it stays a plausible input. `bits` are inverted in one byte.
void perturb_element(ElementType type, std::span<std::byte> element, std::byte bits) {
  const std::size_t size =
      type.scalar == ScalarType::none ? type.size : scalar_sizes.at(static_cast<std::size_t>(type.scalar));
  // The lowest bit of this byte is 2^-12 of a double and 2^-7 of a float.
  const std::size_t byte_index = type.scalar == ScalarType::float64 ? 5 : type.scalar == ScalarType::float32 ? 2 : 0;
  for (; !element.empty(); element = element.subspan(size)) {
    const std::span<std::byte> scalar = element.first(size);
    if (is_zero(scalar)) continue;
    scalar[byte_index] ^= bits;
    if (type.scalar != ScalarType::none && is_zero(scalar)) scalar[byte_index] = std::byte{2};  // It may be a divisor.
  }
}

/// Perturbs the layer of a padded tile that a read beyond the given side gets: the outermost one of the opposite side.
/// With `row`, only its cells that have this coordinate on the row axis.
void perturb_wrapped_layer(const GridAccess& access, const TaskContext& context, std::size_t axis, bool is_upper_side,
                           std::optional<std::int64_t> row = std::nullopt, std::byte bits = std::byte{1}) {
  Cell begin = access.shape.padded_begin;
  Cell end = access.shape.padded_end;
  if (!is_upper_side) begin[axis] = end[axis] - 1;
  end[axis] = begin[axis] + 1;
  for_each_cell(begin, end, [&](Cell cell) {
    if (row && cell[access.find_row_axis(axis)] != *row) return;
    if (is_zero(access.get_cell(context, cell))) access.copy_nearest_owned_cell(context, cell);
    perturb_element(access.type.element, access.get_cell(context, cell), bits);
  });
}

std::string describe_ghost_width(const GridAccess& access, std::size_t axis) {
  return fmt::format("beyond the ghost width of {} in its {} access, along the {} varying axis",
                     access.get_ghost_width(axis), format_ordinal(access.index),
                     axis == 0 ? "fastest" : "second fastest");
}

/// Compares the results, and the views that are no grids.
bool have_equal_plain_outputs(const TaskContext& left, const TaskContext& right) {
  for (std::size_t index = 0; index < left.views.size(); ++index) {
    if (left.access_types[index].shape == nullptr &&
        !std::ranges::equal(get_view_bytes(left, index), get_view_bytes(right, index)))
      return false;
  }
  return *left.result == *right.result;
}

/// A copy of a context in which the grids have other bounds. Their cells are unspecified.
struct ReshapedContext : CopiedContext {
  ReshapedContext(const TaskContext& original, absl::FunctionRef<void(ViewShape&)> change_shape)
      : CopiedContext(original),
        types(original.access_types, original.access_types + original.views.size()),
        shapes(types.size()) {
    access_types = types.data();
    for (std::size_t index = 0; index < types.size(); ++index) {
      if (types[index].shape == nullptr) continue;
      change_shape(shapes[index] = *std::exchange(types[index].shape, &shapes[index]));
      const auto cell_count = static_cast<std::size_t>(shapes[index].get_stride(max_axis_count));
      buffers[index].resize(cell_count * types[index].element.size);
      copied_views[index] = {buffers[index].data(), cell_count};
    }
  }
  ReshapedContext(const ReshapedContext&) = delete;

  std::vector<AccessType> types;
  std::vector<ViewShape> shapes;
};

/// A copy of the coordinates [begin, end) of `axis`, as a tile of their own.
struct PartContext : ReshapedContext {
  PartContext(const TaskContext& whole, std::span<const GridAccess> accesses, std::size_t axis, std::int64_t begin,
              std::int64_t end)
      : ReshapedContext(whole, [&](ViewShape& shape) {
          shape.padded_begin[axis] += begin - std::exchange(shape.begin[axis], begin);
          shape.padded_end[axis] += end - std::exchange(shape.end[axis], end);
        }) {
    for (const GridAccess& access : accesses)
      access.copy_cells(whole, *this, shapes[access.index].padded_begin, shapes[access.index].padded_end);
  }
};

/// Whether the changed cells of the layer that perturb_wrapped_layer() names are shifted by one row against those of
/// the opposite layer, into a ghost row. With `checks_middle`, the middle of that row must be unchanged.
bool has_shifted_changes(const GridAccess& access, const TaskContext& before, const TaskContext& after,
                         std::size_t axis, bool is_upper_side, bool checks_middle = true) {
  const ViewShape& shape = *after.access_types[access.index].shape;
  const std::size_t row_axis = access.find_row_axis(axis);
  // The rows are negated for the lower side, so that the shift is always +1.
  const auto list_changed_rows = [&](std::int64_t layer) {
    Cell begin = shape.padded_begin;
    Cell end = shape.padded_end;
    begin[axis] = layer;
    end[axis] = layer + 1;
    std::set<std::int64_t> rows;
    for_each_cell(begin, end, [&](Cell cell) {
      if (!access.is_cell_equal(before, after, cell)) rows.insert(is_upper_side ? cell[row_axis] : -cell[row_axis]);
    });
    return rows;
  };
  const std::int64_t first_layer = shape.padded_begin[axis];
  const std::int64_t last_layer = shape.padded_end[axis] - 1;
  const auto wrapped_rows = list_changed_rows(is_upper_side ? first_layer : last_layer);
  const auto outer_rows = list_changed_rows(is_upper_side ? last_layer : first_layer);
  if (wrapped_rows.empty() || outer_rows.empty()) return false;
  const std::int64_t last_row = *wrapped_rows.rbegin();
  return last_row == *outer_rows.rbegin() + 1 && *wrapped_rows.begin() >= *outer_rows.begin() &&
         last_row >= (is_upper_side ? shape.end[row_axis] : 1 - shape.begin[row_axis]) &&
         !(checks_middle && list_changed_rows(std::midpoint(first_layer, last_layer)).contains(last_row));
}

class GridChecker {
 public:
  GridChecker(const TaskContext& context, std::span<const GridAccess> accesses, ScalarType result_scalar, Invoke invoke)
      : accesses_(accesses), result_scalar_(result_scalar), invoke_(invoke), initial_(context), expected_(initial_) {
    invoke_(expected_);
    remove_output_file();
  }

  void check_interiors() const;
  void check_corners() const;
  void check_ghost_width(std::size_t axis, bool is_upper_side) const;
  void check_wrapped_writes(std::size_t axis, bool is_upper_side) const;
  void check_sparse_wrapped_writes(const GridAccess& output, std::size_t axis, bool is_upper_side) const;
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
  /// Whether the result or a view that is no grid shows a read beyond one side of `input`.
  [[nodiscard]] bool has_wrapped_read(const GridAccess& input, std::size_t axis, bool is_upper_side) const;
  /// Whether `row` as a tile of its own still has shifted changes without its first cell on the opposite side.
  [[nodiscard]] bool has_shifted_changes_when_narrower(const GridAccess& output, std::int64_t row, std::size_t axis,
                                                       bool is_upper_side) const;
  /// Whether a scalar of the result is the sum of those of the tile's halves along `row_axis`, but not along `axis`.
  /// `perturbed` has the result after a small change of the inputs, which gives the scale of a significant difference.
  [[nodiscard]] bool is_sum_changed_by_split(std::size_t axis, std::size_t row_axis,
                                             const TaskContext& perturbed) const;
  [[nodiscard]] bool are_accesses_aligned(std::size_t axis) const {
    return std::ranges::all_of(accesses_,
                               [&](const GridAccess& access) { return access.is_aligned_with(accesses_[0], axis); });
  }
  /// Runs the task on the coordinates [begin, end) of `axis` as a tile of their own, and updates `whole`.
  [[nodiscard]] bool try_invoke_part(const TaskContext& whole, std::size_t axis, std::int64_t begin, std::int64_t end,
                                     bool keeps_ghost_writes) const;

  std::span<const GridAccess> accesses_;
  ScalarType result_scalar_;
  Invoke invoke_;
  CopiedContext initial_;
  CopiedContext expected_;
};

bool GridChecker::try_invoke(const TaskContext& context) const {
  const FloatExceptionMask mask;
  const TrialScope trial;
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
    access.for_each_ghost_cell(2, [&](Cell cell) { access.copy_nearest_owned_cell(context, cell); });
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
  std::byte perturbed_bits{1};
  const auto perturb_opposite_layer = [&](const GridAccess& access, const TaskContext& context) {
    // A tile that has a whole axis and no ghost cells may wrap around on purpose.
    if (axis + 1 >= access.shape.axis_count ||
        !(access.get_ghost_width(axis) == 0 ? access.is_split(axis) : access.shape.has_ghost_cells))
      return false;
    perturb_wrapped_layer(access, context, axis, is_upper_side, std::nullopt, perturbed_bits);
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
  const auto has_symptom = [&](const GridAccess& input, const TaskContext& context) {
    return has_only_far_changes(input, context) ||
           (!have_equal_plain_outputs(context, expected_) && has_wrapped_read(input, axis, is_upper_side));
  };
  // A task whose inputs decide which cells it assigns can show the symptom by chance, but hardly for every
  // perturbation.
  const GridAccess* access = nullptr;
  for (const unsigned bits : {1, 3, 5, 7}) {
    perturbed_bits = static_cast<std::byte>(bits);
    access = find_misused_access(perturb_opposite_layer, has_symptom);
    if (access == nullptr) return;
  }
  throw Error("it read " + describe_ghost_width(*access, axis));
}

// A result does not show which cell has read the opposite layer. So the padded tiles get more layers, with copies of
// the cells that reads there get anyway. The task reads beyond the side if it depends on the copy instead of the
// original.
bool GridChecker::has_wrapped_read(const GridAccess& input, std::size_t axis, bool is_upper_side) const {
  // Kernels of the other languages often compute their own strides, and would get misplaced cells. So they run on wider
  // tiles only if they depend on the corner that such a read of the last row gets, and not on the other one of its row.
  const std::size_t row_axis = input.find_row_axis(axis);
  const auto depends_on_corner = [&](const TaskContext& context, bool side) {
    perturb_wrapped_layer(input, context, axis, side,
                          is_upper_side ? input.shape.end[row_axis] : input.shape.begin[row_axis] - 1);
    return try_invoke(context) && !have_equal_plain_outputs(context, expected_);
  };
  if (const CopiedContext context(initial_);
      depends_on_corner(context, is_upper_side) && !depends_on_corner(CopiedContext(initial_), !is_upper_side)) {
    if (is_sum_changed_by_split(axis, row_axis, context)) return true;
  } else if (initial_.user_data != nullptr) {
    return false;
  }

  const auto follows_added_layers = [&](const TaskContext& tile_source, const TaskContext& layer_source,
                                        const TaskContext& expected) {
    const ReshapedContext wider(initial_, [&](ViewShape& shape) {
      is_upper_side ? shape.padded_end[axis] += max_overreach : shape.padded_begin[axis] -= max_overreach;
    });
    for (const GridAccess& access : accesses_) {
      for_each_cell(wider.shapes[access.index].padded_begin, wider.shapes[access.index].padded_end, [&](Cell cell) {
        const std::int64_t offset = access.shape.get_offset(cell);
        if (offset >= 0 && offset < access.shape.get_stride(max_axis_count))
          std::ranges::copy(access.get_cell(layer_source, cell), access.get_cell(wider, cell).begin());
      });
      access.copy_cells(tile_source, wider, access.shape.padded_begin, access.shape.padded_end);
    }
    return try_invoke(wider) && have_equal_plain_outputs(wider, expected);
  };
  const CopiedContext perturbed(initial_);
  perturb_wrapped_layer(input, perturbed, axis, is_upper_side);
  const CopiedContext perturbed_outputs(initial_);
  perturb_wrapped_layer(input, perturbed_outputs, axis, is_upper_side);
  return try_invoke(perturbed_outputs) && !have_equal_plain_outputs(perturbed_outputs, expected_) &&
         follows_added_layers(initial_, perturbed, perturbed_outputs) &&
         follows_added_layers(perturbed, initial_, expected_);
}

// This holds whatever strides the kernel uses. A cut between two rows changes nothing that a read beyond the side gets,
// but a cut across `axis` moves that side.
bool GridChecker::is_sum_changed_by_split(std::size_t axis, std::size_t row_axis, const TaskContext& perturbed) const {
  const auto get_scalars = [&](const std::string& result) {
    std::vector<double> scalars;
    visit_scalar(result_scalar_, [&]<class T>(T) {
      for (std::size_t offset = 0; offset < expected_.result->size(); offset += sizeof(T))
        scalars.push_back(offset < result.size() ? static_cast<double>(detail::load_value<T>(&result[offset])) : NAN);
    });
    return std::valarray<double>(scalars.data(), scalars.size());
  };
  const ViewShape& shape = accesses_[0].shape;
  const auto run_halves = [&](std::size_t split_axis) {
    const auto run_part = [&](std::int64_t begin, std::int64_t end) {
      const PartContext part(initial_, accesses_, split_axis, begin, end);
      return get_scalars(begin != end && try_invoke(part) ? *part.result : "");
    };
    const std::int64_t middle = std::midpoint(shape.begin[split_axis], shape.end[split_axis]);
    return std::pair(run_part(shape.begin[split_axis], middle), run_part(middle, shape.end[split_axis]));
  };
  if (expected_.result->empty() || !are_accesses_aligned(axis) || !are_accesses_aligned(row_axis)) return false;
  const FloatExceptionMask mask;
  const std::valarray<double> whole = get_scalars(*expected_.result);
  const std::valarray<double> scale = std::abs(get_scalars(*perturbed.result) - whole);
  const auto [lower, upper] = run_halves(row_axis);
  const auto [left, right] = run_halves(axis);
  for (std::size_t index = 0; index < whole.size(); ++index) {
    const auto is_different = [&](double value) { return std::abs(value - whole[index]) > scale[index]; };
    // A sum over one face of the tile equals that of one half.
    if (16 * std::abs(lower[index] + upper[index] - whole[index]) < scale[index] &&
        std::ranges::all_of(std::array{left[index], right[index], left[index] + right[index]}, is_different))
      return true;
  }
  return false;
}

// A write beyond one side lands in the opposite layer of the next row. Values can give a correct task the same pattern
// of changes, but not on each row of the tile as a tile of its own.
void GridChecker::check_wrapped_writes(std::size_t axis, bool is_upper_side) const {
  for (const GridAccess& output : accesses_) {
    const std::size_t row_axis = output.find_row_axis(axis);
    if (!output.is_written() || row_axis >= output.shape.axis_count || !are_accesses_aligned(row_axis)) continue;
    check_sparse_wrapped_writes(output, axis, is_upper_side);
    if (!has_shifted_changes(output, initial_, expected_, axis, is_upper_side)) continue;
    const std::int64_t begin = output.shape.begin[row_axis];
    const std::int64_t end = output.shape.end[row_axis];
    bool is_confirmed = end - begin > 2;
    for (std::int64_t row = begin; row < end && is_confirmed; ++row) {
      const PartContext part(initial_, accesses_, row_axis, row, row + 1);
      is_confirmed = try_invoke(part) && has_shifted_changes(output, initial_, part, axis, is_upper_side) &&
                     has_shifted_changes_when_narrower(output, row, axis, is_upper_side);
    }
    if (is_confirmed) throw Error("it wrote " + describe_ghost_width(output, axis));
  }
}

// The wrapped layer is then another one, in which a correct task has other changes.
bool GridChecker::has_shifted_changes_when_narrower(const GridAccess& output, std::int64_t row, std::size_t axis,
                                                    bool is_upper_side) const {
  const ViewShape& shape = output.shape;
  if (shape.end[axis] - shape.begin[axis] < 2 || !are_accesses_aligned(axis)) return true;
  const PartContext part(initial_, accesses_, output.find_row_axis(axis), row, row + 1);
  const PartContext narrower(part, accesses_, axis, shape.begin[axis] + (is_upper_side ? 1 : 0),
                             shape.end[axis] - (is_upper_side ? 0 : 1));
  return !try_invoke(narrower) || has_shifted_changes(output, initial_, narrower, axis, is_upper_side, false);
}

// If only some rows write beyond the side, a ghost cell of the opposite side changes through the previous row, and not
// through its own. Unlike the target of a diagonal scatter, that cell moves with its side of the tile.
void GridChecker::check_sparse_wrapped_writes(const GridAccess& output, std::size_t axis, bool is_upper_side) const {
  const ViewShape& shape = output.shape;
  const std::size_t row_axis = output.find_row_axis(axis);
  if (output.get_ghost_width(row_axis) == 0 || shape.end[axis] - shape.begin[axis] < 2 || !are_accesses_aligned(axis))
    return;
  Cell begin = shape.begin;
  Cell end = shape.end;
  begin[axis] = is_upper_side ? shape.padded_begin[axis] : shape.end[axis];
  end[axis] = begin[axis] + output.get_ghost_width(axis);
  std::map<std::int64_t, std::vector<Cell>> changed_cells;  // By row.
  for_each_cell(begin, end, [&](Cell cell) {
    if (!output.is_cell_equal(initial_, expected_, cell)) changed_cells[cell[row_axis]].push_back(cell);
  });
  if (std::ssize(changed_cells) == end[row_axis] - begin[row_axis]) return;
  const std::int64_t direction = is_upper_side ? 1 : -1;
  // Also returns false if the task has a margin of rows, since that hides which row makes a change.
  const auto try_invoke_row = [&](const PartContext& part, std::int64_t row) {
    bool is_usable = try_invoke(part);
    for_each_cell(part.shapes[output.index].padded_begin, part.shapes[output.index].padded_end, [&](Cell cell) {
      is_usable = is_usable && (cell[row_axis] != row - direction || output.is_cell_equal(initial_, part, cell));
    });
    return is_usable;
  };
  for (auto& [row, cells] : changed_cells) {
    const std::int64_t previous_row = row - direction;
    if (previous_row < begin[row_axis] || previous_row >= end[row_axis]) continue;
    const PartContext own(initial_, accesses_, row_axis, row, row + 1);
    if (!try_invoke_row(own, row)) return;
    std::erase_if(cells, [&](Cell cell) { return !output.is_cell_equal(initial_, own, cell); });
    if (cells.empty()) continue;
    const PartContext previous(initial_, accesses_, row_axis, previous_row, previous_row + 1);
    const PartContext narrower(previous, accesses_, axis, shape.begin[axis] + (is_upper_side ? 1 : 0),
                               shape.end[axis] - (is_upper_side ? 0 : 1));
    const auto moves_with_side = [&](Cell cell) {
      Cell moved = cell;
      moved[axis] += direction;
      return output.is_cell_equal(previous, expected_, cell) && output.is_cell_equal(initial_, previous, moved) &&
             !output.is_cell_equal(initial_, narrower, moved);
    };
    if (!try_invoke_row(previous, previous_row) || !try_invoke_row(narrower, previous_row)) return;
    if (std::ranges::any_of(cells, moves_with_side)) throw Error("it wrote " + describe_ghost_width(output, axis));
  }
}

bool GridChecker::try_invoke_part(const TaskContext& whole, std::size_t axis, std::int64_t begin, std::int64_t end,
                                  bool keeps_ghost_writes) const {
  PartContext part(whole, accesses_, axis, begin, end);
  if (!try_invoke(part)) return false;
  for (const GridAccess& access : accesses_) {
    ViewShape& shape = part.shapes[access.index];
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
  const std::int64_t begin = accesses_[0].shape.begin[axis];
  const std::int64_t end = accesses_[0].shape.end[axis];
  if (outputs.empty() || end - begin < 2 || !are_accesses_aligned(axis)) return;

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

void check_grid_accesses(const TaskContext& context, ScalarType result_scalar, Invoke invoke) {
  std::vector<GridAccess> accesses;
  for (std::size_t index = 0; index < context.views.size(); ++index) {
    const AccessType& type = context.access_types[index];
    if (type.shape != nullptr) accesses.push_back({index, type, *type.shape});
  }
  if (accesses.empty()) return;
  const GridChecker checker(context, accesses, result_scalar, invoke);
  checker.check_interiors();
  for (std::size_t axis = 0; axis + 1 < max_axis_count; ++axis) {
    for (const bool is_upper_side : {false, true}) {
      checker.check_wrapped_writes(axis, is_upper_side);
      checker.check_ghost_width(axis, is_upper_side);
    }
  }
  checker.check_corners();
  for (std::size_t axis = 0; axis < max_axis_count; ++axis) checker.check_ghost_writes(axis);
}

}  // namespace reprise
