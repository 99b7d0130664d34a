#include "runtime/time_means.hpp"

#include <fmt/format.h>

#include <cmath>
#include <cstring>

#include "data/names.hpp"
#include "runtime/store_layout.hpp"

namespace reprise {
namespace {

/// The registry is the only state that links the two fields, so the link follows the program through a jump.
std::string format_duration_name(Handle mean) {
  return fmt::format("duration of mean {}.{}", mean.slot, mean.generation);
}

/// The views are two tiles, or two interiors of one shape.
template <class T>
void add_weighted_values(const TaskContext& context) {
  const auto duration = detail::load_value<double>(context.get_arguments().data());
  const std::size_t component_count = context.access_types[0].element.size / sizeof(double);
  auto* sums = static_cast<double*>(context.views[0].data);
  const auto* values = static_cast<const T*>(context.views[1].data);
  const auto add_run = [&](std::size_t first, std::size_t count) {
    for (std::size_t index = first * component_count; index < (first + count) * component_count; ++index)
      sums[index] += duration * values[index];
  };
  const ViewShape* shape = context.access_types[0].shape;
  if (shape == nullptr) return add_run(0, context.views[0].size);
  for (std::int64_t z = shape->begin[2]; z < shape->end[2]; ++z) {
    for (std::int64_t y = shape->begin[1]; y < shape->end[1]; ++y)
      add_run(shape->get_offset({shape->begin[0], y, z}), shape->end[0] - shape->begin[0]);
  }
}

void clear_sums(const TaskContext& context) {
  std::fill_n(static_cast<char*>(context.views[0].data), context.views[0].size * context.access_types[0].element.size,
              0);
}

constexpr TaskType add_doubles_task = define_counted_task("add_to_mean", add_weighted_values<double>);
constexpr TaskType add_floats_task = define_counted_task("add_single_precision_to_mean", add_weighted_values<float>);

void add_duration(const TaskContext& context) {
  *static_cast<double*>(context.views[0].data) += detail::load_value<double>(context.get_arguments().data());
}

constexpr TaskType add_duration_task = define_internal_task("add_duration_to_mean", add_duration);
constexpr TaskType clear_sums_task = define_internal_task("reset_mean", clear_sums);

}  // namespace

std::optional<Handle> find_mean_duration(const Registry& registry, Handle mean) {
  const std::string name = format_duration_name(mean);
  for (const Handle field : registry.list_live_fields()) {
    if (registry.get_field(registry.find_field_key(field)).name == name) return field;
  }
  return std::nullopt;
}

void reset_mean(Runtime& runtime, const Registry& registry, Handle mean, CallSite site) {
  for (const Handle field : {mean, find_mean_duration(registry, mean).value()}) {
    const Partition tiles = runtime.create_partition(runtime.get_tile_sizes(field, site), site);
    const DynamicAccess access{field, tiles.get_tiles().handle, Privilege::write};
    runtime.launch_dynamic(clear_sums_task, {.accesses = {&access, 1}, .point_count = tiles.get_tile_count()}, site);
    runtime.destroy(tiles, site);
  }
}

Handle Runtime::create_dynamic_mean(std::string_view name, const Partition& tiles, std::size_t component_count,
                                    CallSite site) {
  if (component_count == 0 || component_count > (1U << 17)) {
    throw Error(fmt::format("create_mean at {}:{}: component_count is {}, but must be between 1 and {}", site.file,
                            site.line, static_cast<std::int64_t>(component_count), 1U << 17));
  }
  const ElementType type(static_cast<std::uint32_t>(component_count * sizeof(double)), ScalarType::float64);
  const Handle mean = create_dynamic_field(name, type, tiles, site);
  const Partition scalar = create_partition(1, 1, site);
  create_field<double>(format_duration_name(mean), scalar, site);
  destroy(scalar, site);
  return mean;
}

void Runtime::add_to_dynamic_mean(Handle mean, Handle field, const Partition& tiles, double duration, CallSite site) {
  const auto refuse = [&](std::string_view cause) {
    throw Error(fmt::format("add_to_mean at {}:{}: {}", site.file, site.line, cause));
  };
  const Registry& registry = frontend_->registry;
  const ElementType mean_type = get_element_type(mean, site);
  const ElementType type = get_element_type(field, site);
  const std::optional<Handle> duration_field = find_mean_duration(registry, mean);
  if (!duration_field) refuse("the argument mean is not a result of create_mean");
  if (!std::isfinite(duration) || duration < 0)
    refuse(fmt::format("the duration is {}, expected at least 0", duration));
  const bool is_single = type == ElementType(mean_type.size / 2, ScalarType::float32);
  if (type != mean_type && !is_single) {
    refuse(fmt::format("an element of the field is {}, expected {} floating-point numbers", format_element_type(type),
                       mean_type.size / sizeof(double)));
  }
  try {
    for (const Handle handle : {mean, field}) get_field_of_partition(registry, handle, tiles);
  } catch (const Error& error) {
    refuse(error.what());
  }
  const Handle list = get_owned_cells(tiles).handle;
  const std::array accesses{DynamicAccess{mean, list, Privilege::read_write},
                            DynamicAccess{field, list, Privilege::read}};
  const auto arguments = std::as_bytes(std::span(&duration, 1));
  launch_dynamic(is_single ? add_floats_task : add_doubles_task,
                 {.accesses = accesses, .arguments = arguments, .point_count = tiles.get_tile_count()}, site);
  const Subset element = create_range(0, 1, site);
  const DynamicAccess access{*duration_field, element.handle, Privilege::read_write};
  launch_dynamic(add_duration_task, {.accesses = {&access, 1}, .arguments = arguments}, site);
  destroy(element, site);
}

}  // namespace reprise
