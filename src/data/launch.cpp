#include "data/launch.hpp"

#include <fmt/format.h>

#include "data/bytes.hpp"
#include "data/reduction.hpp"
#include "data/strip.hpp"

namespace reprise {
namespace {

/// A launch is analyzed as a whole, which takes memory for each local point.
constexpr std::uint64_t max_point_count = max_tile_count;

class Validator {
 public:
  Validator(const Registry& registry, LaunchView launch, CallSite site)
      : registry_(registry), launch_(launch), site_(site) {}

  void validate(std::span<const DynamicAccess> accesses) {
    if (launch_.get_form() == detail::Form::placed &&
        launch_.get_placement().tile >= launch_.get_placement().tile_count) {
      refuse("the placement names tile {} of {} tiles", launch_.get_placement().tile,
             launch_.get_placement().tile_count);
    }
    if (launch_.get_point_count() > max_point_count) {
      refuse("the point count {} exceeds the limit of {}", static_cast<std::int64_t>(launch_.get_point_count()),
             max_point_count);
    }
    for (std::size_t index = 0; index < accesses.size(); ++index) validate_handles(index, accesses[index]);
    if (launch_.get_task().radius) {
      if (launch_.has_output()) refuse("a splittable task cannot declare an output file");
      if (std::ranges::count(accesses, Privilege::read, &DynamicAccess::privilege) == std::ssize(accesses))
        refuse("a splittable task must write a padded tile or an interior of a grid");
    }
    if (launch_.is_index() && registry_.is_validated(view_elements(launch_.get_words()))) return;
    for (std::uint64_t point = 0; point < launch_.get_point_count() && !accesses.empty(); ++point) {
      if (launch_.is_index()) point_ = point;
      for (std::size_t index = 0; index < accesses.size(); ++index) validate_indices(index);
      if (launch_.get_task().radius) validate_rows();
    }
    if (launch_.is_index()) registry_.add_validated_launch(view_elements(launch_.get_words()));
  }

 private:
  template <class... Values>
  [[noreturn, gnu::cold]] void refuse(fmt::format_string<Values...> format, Values&&... values) const {
    throw Error(fmt::format("{}{}: {}", describe_task(launch_.get_task(), site_),
                            point_ ? fmt::format(", point {}", *point_) : "",
                            fmt::format(format, std::forward<Values>(values)...)));
  }

  void validate_handles(std::size_t index, const DynamicAccess& handles) const {
    const AccessWord access = launch_.get_access(index);
    if (handles.privilege > Privilege::write_discard) {
      refuse("access {} has the unknown privilege {}", index, static_cast<int>(handles.privilege));
    }
    if (access.get_field_key() == 0) {
      refuse("access {} uses a field that was destroyed or never created (slot {}, generation {})", index,
             handles.field.slot, handles.field.generation);
    }
    const FieldEntry& field = registry_.get_field(access.get_field_key());
    if (access.get_subset_key() == 0) {
      refuse("access {} to field \"{}\" uses a subset that was destroyed or never created (slot {}, generation {})",
             index, field.name, handles.subset.slot, handles.subset.generation);
    }
    const SubsetEntry& subset = registry_.get_subset(access.get_subset_key());
    if (subset.is_list && !launch_.is_index()) {
      refuse("access {} to field \"{}\" passes a list of {} subsets, which only an index launch accepts", index,
             field.name, subset.members.size());
    }
    if (subset.is_list && subset.members.size() != launch_.get_point_count()) {
      refuse("access {} to field \"{}\" passes a list of {} subsets to {} points", index, field.name,
             subset.members.size(), launch_.get_point_count());
    }
    if (const ElementType* types = launch_.get_task().element_types; types != nullptr && types[index] != field.type) {
      refuse("the parameter of access {} has another element type ({} bytes) than field \"{}\" ({} bytes)", index,
             types[index].size, field.name, field.type.size);
    }
    if (is_reduction(handles.privilege) && field.type.scalar == ScalarType::none) {
      refuse("access {} reduces into field \"{}\", whose elements are not numbers", index, field.name);
    }
  }

  [[nodiscard]] const IndexSet& get_indices(AccessWord access) const {
    return registry_.get_subset(registry_.resolve_point(access.get_subset_key(), point_.value_or(0))).indices;
  }

  void validate_tile_view(std::size_t index) const {
    const AccessWord access = launch_.get_access(index);
    const FieldEntry& field = registry_.get_field(access.get_field_key());
    const SubsetEntry& subset =
        registry_.get_subset(registry_.resolve_point(access.get_subset_key(), point_.value_or(0)));
    const TileView& view = subset.view;
    const TaskType& task = launch_.get_task();
    const bool is_grid_parameter = task.element_types != nullptr && (task.grid_access_mask >> index & 1) != 0;
    if (!view.layout) {
      if (!subset.region.applies_to_field(subset.indices, field.ghost_layout.get(), field.offsets)) {
        refuse(
            "access {} is a box, a tile or the whole of a grid, but field \"{}\" numbers its cells differently; take "
            "the subset from the partition of that field",
            index, field.name);
      }
      if (!is_grid_parameter) return;
      refuse("the parameter of access {} to field \"{}\" needs a padded tile or an interior", index, field.name);
    }
    if (view.layout != field.ghost_layout) {
      refuse("access {} is a padded tile or an interior, but field \"{}\" was not created with its partition", index,
             field.name);
    }
    if (task.is_internal || is_reduction(access.get_privilege())) {
      refuse("access {} to field \"{}\" cannot be a padded tile or an interior; pass the tile itself or a box", index,
             field.name);
    }
    if (view.kind == TileView::Kind::interior && task.element_types != nullptr && !is_grid_parameter) {
      refuse("access {} to field \"{}\" is an interior, which needs a ReadGrid, WriteGrid or ReadWriteGrid parameter",
             index, field.name);
    }
  }

  void validate_rows() const {
    std::optional<Strip> common_rows;
    for (std::size_t index = 0; index < launch_.get_access_count(); ++index) {
      const AccessWord access = launch_.get_access(index);
      const std::string& name = registry_.get_field(access.get_field_key()).name;
      const TileView& view =
          registry_.get_subset(registry_.resolve_point(access.get_subset_key(), point_.value_or(0))).view;
      if (!view.layout || view.layout->get_axes().empty()) {
        if (access.is_read_only() && !view.layout) continue;
        refuse("the task is splittable, so access {} to field \"{}\" must be a padded tile or an interior of a grid",
               index, name);
      }
      const Strip rows = get_owned_rows(view.layout->get_shape(view.tile));
      if (common_rows && rows != *common_rows) {
        refuse(
            "the task is splittable, but access {} to field \"{}\" has the rows [{}, {}) of its grid's last axis, and "
            "an earlier access has [{}, {})",
            index, name, rows.begin, rows.end, common_rows->begin, common_rows->end);
      }
      common_rows = rows;
    }
  }

  void validate_indices(std::size_t index) const {
    if (registry_.has_ghost_cells() || launch_.get_task().grid_access_mask != 0) validate_tile_view(index);
    const AccessWord access = launch_.get_access(index);
    const FieldEntry& field = registry_.get_field(access.get_field_key());
    const IndexSet& indices = get_indices(access);
    if (indices.get_bounds().end > field.offsets.back()) {
      refuse("access {} has index {}, which is out of range for field \"{}\" of {} elements", index,
             indices.get_bounds().end - 1, field.name, field.offsets.back());
    }
    if (access.is_read_only()) return;
    if (const auto duplicate = indices.get_duplicate()) {
      refuse("access {} writes field \"{}\" through a subset with the duplicate index {}", index, field.name,
             *duplicate);
    }
    for (std::size_t other_index = 0; other_index < launch_.get_access_count(); ++other_index) {
      const AccessWord other = launch_.get_access(other_index);
      if (other_index == index || other.get_field_key() != access.get_field_key()) continue;
      if (const auto common = indices.find_common_index(get_indices(other))) {
        refuse("access {} writes index {} of field \"{}\", and access {} overlaps it", index, *common, field.name,
               other_index);
      }
    }
  }

  const Registry& registry_;
  LaunchView launch_;
  CallSite site_;
  std::optional<std::uint64_t> point_;
};

}  // namespace

std::uint64_t compute_token(const Registry& registry, LaunchView launch) {
  std::uint64_t token = launch.get_task().name_hash + (launch.get_words()[0] >> detail::form_shift);
  token = detail::mix_hash(token, launch.get_form_value());
  for (std::size_t index = 0; index < launch.get_access_count(); ++index) {
    const AccessWord access = launch.get_access(index);
    token = detail::mix_hash(token, registry.get_field(access.get_field_key()).hash * 3 +
                                        registry.get_subset(access.get_subset_key()).hash +
                                        static_cast<std::uint64_t>(access.get_privilege()));
  }
  return token;
}

void validate_launch(const Registry& registry, LaunchView launch, std::span<const DynamicAccess> accesses,
                     CallSite site) {
  Validator(registry, launch, site).validate(accesses);
}

std::string describe_task(const TaskType& task, CallSite site) {
  return fmt::format("{}{} at {}:{}", task.is_internal ? "" : "task ", task.name, site.file, site.line);
}

}  // namespace reprise
