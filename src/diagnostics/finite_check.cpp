#include "diagnostics/finite_check.hpp"

#include <absl/container/flat_hash_set.h>
#include <fmt/format.h>

#include <algorithm>
#include <bit>
#include <cmath>
#include <iterator>
#include <limits>
#include <utility>

#include "data/reduction.hpp"
#include "diagnostics/copied_context.hpp"
#include "reprise/error.hpp"

namespace reprise {
namespace {

/// More than the creations of fields that can be in flight.
constexpr std::size_t max_creation_count = 1 << 16;

/// Uses integer operations, which vectorize and raise no floating-point exception. The selection of a clone would crash
/// under ThreadSanitizer, which is not yet initialized.
template <class Float>
#if defined(__x86_64__) && !defined(__SANITIZE_THREAD__) && !defined(__clang__)
[[gnu::target_clones("avx512f", "avx2", "default")]]
#endif
bool has_non_finite_scalar(std::span<const std::byte> bytes) {
  using Word = std::conditional_t<sizeof(Float) == 4, std::uint32_t, std::uint64_t>;
  constexpr auto exponent_mask = std::bit_cast<Word>(std::numeric_limits<Float>::infinity());
  constexpr auto exponent_unit = std::bit_cast<Word>(std::numeric_limits<Float>::min());
  Word carries = 0;  // Only the largest exponent carries into the sign bit.
  const std::size_t word_count = bytes.size() / sizeof(Word);
#pragma GCC unroll 4
  for (std::size_t index = 0; index < word_count; ++index)
    carries |= (detail::load_value<Word>(bytes.data() + index * sizeof(Word)) & exponent_mask) + exponent_unit;
  return carries >> (8 * sizeof(Word) - 1) != 0;
}

std::size_t get_float_size(ScalarType scalar) { return scalar == ScalarType::float32 ? 4 : 8; }

/// The ascending indices of the non-finite scalars of view `index`. Only a view that is read includes its ghost cells.
std::vector<std::size_t> list_non_finite_scalars(const TaskContext& context, std::size_t index, ScalarType scalar) {
  const auto has_non_finite =
      scalar == ScalarType::float32 ? has_non_finite_scalar<float> : has_non_finite_scalar<double>;
  const std::size_t scalar_size = get_float_size(scalar);
  const std::span<const std::byte> bytes = get_view_bytes(context, index);
  std::vector<std::size_t> scalars;
  const auto scan_run = [&](std::size_t offset, std::size_t size) {
    if (!has_non_finite(bytes.subspan(offset, size))) return;
    for (const std::size_t end = offset + size; offset < end; offset += scalar_size) {
      if (has_non_finite(bytes.subspan(offset, scalar_size))) scalars.push_back(offset / scalar_size);
    }
  };
  const AccessType& type = context.access_types[index];
  if (type.privilege == Privilege::read && type.shape != nullptr && type.shape->has_ghost_cells) {
    scan_run(0, bytes.size());
  } else {
    for_each_element_run(context, index, true, scan_run);
  }
  return scalars;
}

double load_float(const TaskContext& context, std::size_t index, ScalarType scalar, std::size_t scalar_index) {
  const std::byte* address = get_view_bytes(context, index).data() + scalar_index * get_float_size(scalar);
  return scalar == ScalarType::float32 ? detail::load_value<float>(address) : detail::load_value<double>(address);
}

/// Maps ascending scalars of one view to their cells: the coordinates on a grid, and otherwise the element's index.
class CellFinder {
 public:
  CellFinder(const AccessType& type, const FiniteCheck::Field& field, std::span<const IndexRange> runs)
      : shape_(type.shape),
        grid_(field.grid.get()),
        component_count_(type.element.size / get_float_size(field.float_scalar)),
        runs_(runs) {}

  [[nodiscard]] std::size_t get_component_count() const { return component_count_; }
  /// A ghost cell of a partition that is no grid has the index -1.
  ViewShape::Coordinates find_cell(std::size_t scalar_index) {
    const std::size_t ordinal = scalar_index / component_count_;
    if (grid_ != nullptr && shape_ != nullptr) {
      ViewShape::Coordinates cell = shape_->padded_begin;
      for (std::size_t axis = 0; axis < max_axis_count; ++axis)
        cell[axis] += static_cast<std::int64_t>(ordinal) % shape_->get_stride(axis + 1) / shape_->get_stride(axis);
      return cell;
    }
    for (; !runs_.empty() && ordinal >= run_ordinal_ + runs_.front().get_size(); runs_ = runs_.subspan(1))
      run_ordinal_ += runs_.front().get_size();
    if (runs_.empty()) return {-1, 0, 0};
    const std::size_t element = runs_.front().begin + ordinal - run_ordinal_;
    return grid_ != nullptr ? grid_->find_cell(element) : ViewShape::Coordinates{static_cast<std::int64_t>(element)};
  }

 private:
  const ViewShape* shape_;
  const GhostLayout* grid_;
  std::size_t component_count_;
  std::span<const IndexRange> runs_;
  std::size_t run_ordinal_ = 0;  ///< Of the first element of `runs_`.
};

std::string describe_cell(const FiniteCheck::Field& field, ViewShape::Coordinates cell, std::int64_t first_index) {
  if (!field.grid) return fmt::format("element {}", cell[0] + first_index);
  std::string description = "cell";
  for (std::size_t axis = 0; axis < field.grid->get_axes().size(); ++axis)
    description += fmt::format("{} {}={}", axis == 0 ? "" : ",", "xyz"[axis], cell[axis] + first_index);
  return description;
}

}  // namespace

FiniteCheck::FiniteCheck(std::string_view exempt_names) {
  for (std::size_t begin = 0, end = 0; begin < exempt_names.size(); begin = end + 1) {
    end = std::min(exempt_names.find(',', begin), exempt_names.size());
    exempt_names_.emplace_back(exempt_names.substr(begin, end - begin));
  }
}

bool FiniteCheck::is_exempt(std::string_view name) const {
  return std::ranges::any_of(exempt_names_, [&](const std::string& exempt_name) {
    return name == exempt_name || name.ends_with("::" + exempt_name) || name.ends_with('.' + exempt_name);
  });
}

void FiniteCheck::add_field(const FieldEntry& entry, ScalarType float_scalar, std::uint64_t position) {
  const bool is_grid = entry.ghost_layout && !entry.ghost_layout->get_axes().empty();
  Field field{entry.name, float_scalar, is_grid ? entry.ghost_layout : nullptr, is_exempt(entry.name)};
  const std::scoped_lock lock(mutex_);
  if (creations_.size() <= entry.slot) creations_.resize(entry.slot + 1);
  std::deque<Creation>& creations = creations_[entry.slot];
  if (!creations.empty() && creations.back().field == field) return;
  creations.push_back({position, std::move(field)});
  if (entry.slot < last_creations_.size()) last_creations_[entry.slot].store(&creations.back());
  if (creations.size() > max_creation_count) creations.pop_front();
}

const FiniteCheck::Field& FiniteCheck::find_field(std::uint32_t slot, std::uint64_t position) const {
  const Creation* last_creation = slot < last_creations_.size() ? last_creations_[slot].load() : nullptr;
  if (last_creation != nullptr && last_creation->position <= position) return last_creation->field;
  const std::scoped_lock lock(mutex_);
  const std::deque<Creation>& creations = creations_.at(slot);
  return std::prev(std::ranges::upper_bound(creations.begin() + 1, creations.end(), position, {}, &Creation::position))
      ->field;
}

std::string FiniteCheck::describe_non_finite_cell(std::uint32_t slot, std::span<const std::byte> elements,
                                                  std::size_t first_element, std::size_t element_size) const {
  const Field& field = find_field(slot, ~std::uint64_t{0});
  const auto has_non_finite =
      field.float_scalar == ScalarType::float32 ? has_non_finite_scalar<float> : has_non_finite_scalar<double>;
  if (field.is_exempt || field.float_scalar == ScalarType::none || !has_non_finite(elements)) return {};
  std::size_t index = 0;
  while (!has_non_finite(elements.subspan(index * element_size, element_size))) ++index;
  const std::size_t element = first_element + index;
  const auto cell =
      field.grid ? field.grid->find_cell(element) : ViewShape::Coordinates{static_cast<std::int64_t>(element)};
  return fmt::format("{} of field \"{}\"", describe_cell(field, cell, 0), field.name);
}

FiniteTaskCheck::FiniteTaskCheck(const FiniteCheck& check, const TaskType& task, const TaskContext& context,
                                 OriginFinder find_origin, std::uint64_t position)
    : check_(check), task_(task), context_(context), find_origin_(std::move(find_origin)), position_(position) {
  const bool is_exempt = task.is_internal || check.is_exempt(task.name);
  for (std::size_t index = 0; index < context.views.size(); ++index) {
    const Privilege privilege = context.access_types[index].privilege;
    if (privilege == Privilege::read) continue;
    const ViewOrigin origin = find_origin_(index);
    const FiniteCheck::Field* field = is_exempt ? nullptr : &check.find_field(origin.field_slot, position);
    // The tasks that share such a view may run at the same time.
    ViewScanState* scan_state = is_reduction(privilege) || origin.runs.empty() ? nullptr : origin.scan_state;
    const bool is_float = field != nullptr && field->float_scalar != ScalarType::none;
    if (scan_state != nullptr && (!is_float || field->is_exempt))
      std::exchange(scan_state, nullptr)->record_write(false);
    if (!is_float) continue;
    written_views_.push_back({index, field, scan_state, {}});
    if (!is_reduction(privilege) && (scan_state == nullptr || !scan_state->is_finite()))
      written_views_.back().previous_scalars = list_non_finite_scalars(context, index, field->float_scalar);
  }
}

void FiniteTaskCheck::check_written_views() const {
  for (const WrittenView& view : written_views_) {
    if (view.field->is_exempt) continue;
    const ScalarType scalar = view.field->float_scalar;
    const std::vector<std::size_t> current_scalars = list_non_finite_scalars(context_, view.index, scalar);
    if (view.scan_state != nullptr) view.scan_state->record_write(current_scalars.empty());
    if (current_scalars == view.previous_scalars) continue;
    std::vector<std::size_t> scalars;
    std::ranges::set_difference(current_scalars, view.previous_scalars, std::back_inserter(scalars));
    if (const Privilege privilege = context_.access_types[view.index].privilege;
        privilege == Privilege::min || privilege == Privilege::max) {
      const double identity = std::numeric_limits<double>::infinity() * (privilege == Privilege::min ? 1 : -1);
      std::erase_if(scalars,
                    [&](std::size_t index) { return load_float(context_, view.index, scalar, index) == identity; });
    }
    if (!scalars.empty()) check_new_scalars(view, scalars);
  }
}

void FiniteTaskCheck::check_new_scalars(const WrittenView& view, std::span<const std::size_t> scalars) const {
  CellFinder finder(context_.access_types[view.index], *view.field, find_origin_(view.index).runs);
  const std::size_t component_count = finder.get_component_count();
  // With their components. That of an input with another number of them is `component_count`, and matches all.
  absl::flat_hash_set<std::pair<ViewShape::Coordinates, std::size_t>> input_cells;
  const auto add_input = [&](std::size_t index, const FiniteCheck::Field& field, std::span<const std::size_t> inputs) {
    CellFinder input_finder(context_.access_types[index], field, find_origin_(index).runs);
    const bool has_equal_components = input_finder.get_component_count() == component_count;
    for (const std::size_t input : inputs)
      input_cells.emplace(input_finder.find_cell(input),
                          has_equal_components ? input % component_count : component_count);
  };
  for (const WrittenView& other : written_views_) {
    if (context_.access_types[other.index].privilege == Privilege::read_write)
      add_input(other.index, *other.field, other.previous_scalars);
  }
  for (std::size_t index = 0; index < context_.views.size(); ++index) {
    if (context_.access_types[index].privilege != Privilege::read) continue;
    const FiniteCheck::Field& field = check_.find_field(find_origin_(index).field_slot, position_);
    if (field.float_scalar != ScalarType::none)
      add_input(index, field, list_non_finite_scalars(context_, index, field.float_scalar));
  }

  for (const std::size_t scalar_index : scalars) {
    const ViewShape::Coordinates cell = finder.find_cell(scalar_index);
    if (input_cells.contains({cell, scalar_index % component_count}) || input_cells.contains({cell, component_count}))
      continue;
    const double value = load_float(context_, view.index, view.field->float_scalar, scalar_index);
    throw Error(fmt::format(
        "it turned {}{} of field \"{}\" into {}. If that is intended, add the name of the task or of the field to "
        "--allow-non-finite",
        component_count == 1 ? "" : fmt::format("the {} component of ", format_ordinal(scalar_index % component_count)),
        describe_cell(*view.field, cell, task_.first_point), view.field->name,
        std::isnan(value) ? "NaN" : fmt::format("{}infinity", value < 0 ? "-" : "")));
  }
}

}  // namespace reprise
