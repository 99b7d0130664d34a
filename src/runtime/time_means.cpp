#include "runtime/time_means.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <bit>
#include <cmath>

#include "balancing/float_exception_mask.hpp"
#include "data/names.hpp"
#include "runtime/store_layout.hpp"

namespace reprise {
namespace {

/// Unsigned keys have the order of their values. That of a number is never zero.
constexpr std::uint32_t compute_order_key(double value) {
  const auto bits = std::bit_cast<std::uint32_t>(static_cast<float>(value));
  return bits ^ (static_cast<std::uint32_t>(static_cast<std::int32_t>(bits) >> 31) | 0x8000'0000U);
}

/// Their order is part of the format of SampleExtremes.
constexpr std::array conventional_fill_values{-99.0F, -999.0F, -9999.0F, -99999.0F, 999.0F,    9999.0F, 99999.0F,
                                              -99.9F, -999.9F, -9999.9F, -32767.0F, -32768.0F, 32767.0F};
/// The code of such a value is its index plus 1. This one stands for several different ones.
constexpr std::uint32_t several_fill_values = 15;
/// Of an extreme that has the bits of a code.
constexpr int dropped_bit_count = 3;

struct FillSlot {
  std::uint32_t key = 0;
  std::uint32_t code = 0;
};

constexpr std::size_t select_fill_slot(std::uint32_t key) { return key * 0x9e37'79b1U >> 24; }

/// A perfect hash table, since each sample is looked up.
constexpr auto fill_slots = [] {
  std::array<FillSlot, 256> slots{};
  for (std::uint32_t index = 0; index < conventional_fill_values.size(); ++index) {
    const std::uint32_t key = compute_order_key(conventional_fill_values[index]);
    slots[select_fill_slot(key)] = {key, index + 1};
  }
  return slots;
}();
static_assert(std::ranges::count(fill_slots, 0U, &FillSlot::key) + conventional_fill_values.size() ==
              fill_slots.size());

/// Returns 0 unless `key` is that of a conventional fill value.
std::uint32_t find_fill_code(std::uint32_t key) {
  const FillSlot& slot = fill_slots[select_fill_slot(key)];
  return slot.key == key ? slot.code : 0;
}

/// The content of a SampleExtremes, with the keys of the extremes shifted by `dropped_bit_count`.
struct CodedExtremes {
  std::uint32_t minimum = 0;
  std::uint32_t maximum = 0;
  std::uint32_t code = 0;
};

bool has_fill_code(SampleExtremes extremes) {
  return ~extremes.inverted_minimum >> dropped_bit_count > extremes.maximum >> dropped_bit_count &&
         extremes.inverted_minimum != 0;
}

CodedExtremes decode_extremes(SampleExtremes extremes) {
  const std::uint32_t first = ~extremes.inverted_minimum;
  if (!has_fill_code(extremes)) return {first >> dropped_bit_count, extremes.maximum >> dropped_bit_count, 0};
  return {extremes.maximum >> dropped_bit_count, first >> dropped_bit_count,
          (first & 7) << 1 | (extremes.maximum >> 1 & 1)};
}

/// Leaves out whether a sample was zero.
SampleExtremes encode_extremes(CodedExtremes extremes) {
  // Equal extremes would not show that they are exchanged.
  const std::uint32_t minimum = std::min(extremes.minimum, extremes.maximum - 1);
  return {~(extremes.maximum << dropped_bit_count | extremes.code >> 1),
          minimum << dropped_bit_count | (extremes.code & 1) << 1};
}

/// The views are the sums, the values and perhaps the extremes: tiles, or interiors of one shape.
template <class T>
void add_weighted_values(const TaskContext& context) {
  const FloatExceptionMask mask;  // A fill value may overflow.
  const auto duration = detail::load_value<double>(context.get_arguments().data());
  const std::size_t component_count = context.access_types[0].element.size / sizeof(double);
  auto* sums = static_cast<double*>(context.views[0].data);
  const auto* values = static_cast<const T*>(context.views[1].data);
  auto* extremes = context.views.size() > 2 ? static_cast<SampleExtremes*>(context.views[2].data) : nullptr;
  const auto add_run = [&](std::size_t first, std::size_t count) {
    const std::size_t end = (first + count) * component_count;
    for (std::size_t index = first * component_count; index < end; ++index) sums[index] += duration * values[index];
    if (extremes == nullptr) return;
    for (std::size_t index = first * component_count; index < end; ++index) extremes[index].add_sample(values[index]);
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

void add_duration(const TaskContext& context) {
  *static_cast<double*>(context.views[0].data) += detail::load_value<double>(context.get_arguments().data());
}

/// A tile that the store's run has omitted loads as NaN.
void count_nonzero_sums(const TaskContext& context) {
  const std::span sums(static_cast<const double*>(context.views[0].data),
                       context.views[0].size * context.access_types[0].element.size / sizeof(double));
  const std::uint64_t count = std::ranges::count_if(sums, [](double sum) { return std::islessgreater(sum, 0.0); });
  context.set_result(std::as_bytes(std::span(&count, 1)));
}

constexpr TaskType add_doubles_task = define_counted_task("add_to_mean", add_weighted_values<double>);
constexpr TaskType add_floats_task = define_counted_task("add_single_precision_to_mean", add_weighted_values<float>);
constexpr TaskType add_duration_task = define_internal_task("add_duration_to_mean", add_duration);
constexpr TaskType clear_sums_task = define_internal_task("reset_mean", clear_sums);
constexpr TaskType count_sums_task =
    define_internal_task("check_loaded_mean", count_nonzero_sums, element_type_of<std::uint64_t>);

/// Returns the future of an index launch of `task` over the tiles of `field`.
DynamicFuture launch_on_tiles(Runtime& runtime, const TaskType& task, Handle field, Privilege privilege,
                              CallSite site) {
  const Partition tiles = runtime.create_partition(runtime.get_tile_sizes(field, site), site);
  const DynamicAccess access{field, tiles.get_tiles().handle, privilege};
  DynamicFuture results =
      runtime.launch_dynamic(task, {.accesses = {&access, 1}, .point_count = tiles.get_tile_count()}, site);
  runtime.destroy(tiles, site);
  return results;
}

/// The names of the companions, as fields and as arrays, are these and that of the mean.
constexpr const char* duration_prefix = "reprise_duration_of_";
constexpr const char* extremes_prefix = "reprise_extremes_of_";

/// Returns null unless `field` is a mean whose companions go to stores.
const MeanState* find_stored_mean(const detail::Frontend& frontend, const NamedField& field) {
  return frontend.is_run_of_version_07 ? nullptr : find_mean(frontend.registry, field.field);
}

void append_companions(const NamedField& mean, const MeanState& state, std::vector<NamedField>& fields) {
  fields.emplace_back(duration_prefix + mean.name, state.duration);
  NamedField& extremes = fields.emplace_back(extremes_prefix + mean.name, state.extremes.value());
  extremes.dimensions = mean.dimensions;
  extremes.shape = mean.shape;
  extremes.order = mean.order;
}

}  // namespace

void SampleExtremes::add_sample(double value) {
  const std::uint32_t key = compute_order_key(value);
  const std::uint32_t zero_bit = (maximum & 1U) | static_cast<std::uint32_t>(value == 0);
  const std::uint32_t code = find_fill_code(key);
  if (code == 0 && !has_fill_code(*this)) [[likely]] {
    inverted_minimum = std::max(inverted_minimum, ~key);
    maximum = std::max(maximum & ~1U, key & ~1U) | zero_bit;
    return;
  }
  CodedExtremes coded = decode_extremes(*this);
  coded.minimum = std::min(coded.minimum, key >> dropped_bit_count);
  coded.maximum = std::max(coded.maximum, key >> dropped_bit_count);
  if (code != 0) coded.code = coded.code == 0 || coded.code == code ? code : several_fill_values;
  *this = encode_extremes(coded);
  maximum |= zero_bit;
}

SampleExtremes::Match SampleExtremes::find_sample(double marker) const {
  if (marker == 0) return (maximum & 1U) != 0 ? Match::present : Match::absent;
  const std::uint32_t key = compute_order_key(marker);
  const std::uint32_t code = find_fill_code(key);
  if (!has_fill_code(*this)) {
    if (inverted_minimum == ~key || (maximum & ~1U) == (key & ~1U)) return Match::present;
    return code != 0 || ~key > inverted_minimum || key > maximum ? Match::absent : Match::unknown;
  }
  const CodedExtremes coded = decode_extremes(*this);
  const std::uint32_t short_key = key >> dropped_bit_count;
  if (code != 0 && coded.code != several_fill_values) return code == coded.code ? Match::present : Match::absent;
  if (short_key == coded.minimum || short_key == coded.maximum) return Match::present;
  return short_key < coded.minimum || short_key > coded.maximum ? Match::absent : Match::unknown;
}

const MeanState* find_mean(const Registry& registry, Handle field) {
  const std::uint32_t key = registry.find_field_key(field);
  return key != 0 && registry.get_field(key).mean ? &*registry.get_field(key).mean : nullptr;
}

void check_mean_history(const detail::Frontend& frontend, const NamedField& mean, std::string_view path) {
  const MeanState* state = find_stored_mean(frontend, mean);
  if (state == nullptr || state->has_samples || state->last_history.empty() || state->last_history == path) return;
  if (!state->initial_histories.empty() && std::ranges::count(state->initial_histories, path) == 0) return;
  throw Error(
      fmt::format("the record of the mean \"{}\" in '{}' has reset it, so it is empty. Create a mean for each history",
                  mean.name, state->last_history));
}

void clear_mean_companions(Runtime& runtime, const MeanState& state, CallSite site) {
  for (const std::optional<Handle>& field : {std::optional(state.duration), state.extremes}) {
    if (field) launch_on_tiles(runtime, clear_sums_task, *field, Privilege::write, site);
  }
}

void reset_mean(Runtime& runtime, Registry& registry, Handle mean, std::string_view path, CallSite site) {
  MeanState state = *find_mean(registry, mean);
  launch_on_tiles(runtime, clear_sums_task, mean, Privilege::write, site);
  clear_mean_companions(runtime, state, site);
  if (std::exchange(state.has_samples, false)) {
    state.last_history = path;
  } else if (state.last_history.empty() && std::ranges::count(state.initial_histories, path) == 0) {
    state.initial_histories.emplace_back(path);
  }
  registry.get_mean(mean) = std::move(state);
}

std::vector<NamedField> add_mean_companions(const detail::Frontend& frontend, std::vector<NamedField> fields) {
  for (std::size_t index = 0, count = fields.size(); index < count; ++index) {
    if (const MeanState* state = find_stored_mean(frontend, fields[index]))
      append_companions(NamedField(fields[index]), *state, fields);
  }
  return fields;
}

Attributes load_with_means(Runtime& runtime, detail::Frontend& frontend, std::string_view path,
                           const std::vector<NamedField>& fields, CallSite site,
                           const std::function<Attributes(const std::vector<NamedField>&)>& load) {
  if (std::ranges::none_of(fields, std::bind_front(find_stored_mean, std::cref(frontend)))) return load(fields);
  const StoreDescription store = runtime.describe_store(path, site);
  std::vector<NamedField> all_fields = fields;
  std::vector<const NamedField*> bare_means;
  for (const NamedField& field : fields) {
    const MeanState* state = find_stored_mean(frontend, field);
    if (state == nullptr) continue;
    store.shapes.contains(duration_prefix + field.name) ? append_companions(field, *state, all_fields)
                                                        : bare_means.push_back(&field);
    // The export of a run of Reprise 0.7.0 has no extremes.
    if (all_fields.back().field.slot == state->extremes->slot && !store.shapes.contains(all_fields.back().name))
      all_fields.pop_back();
    frontend.registry.get_mean(field.field)->has_samples = true;
  }
  const Attributes attributes = load(all_fields);
  for (const NamedField* mean : bare_means) {
    const DynamicFuture counts = launch_on_tiles(runtime, count_sums_task, mean->field, Privilege::read, site);
    const DynamicFuture total = runtime.combine_futures(Reduction::sum, std::array{counts.get_header()}, site);
    call_with_store_errors("load_fields", site, path, [&] {
      if (detail::decode_result<std::uint64_t>(runtime.wait_dynamic(total, site)) == 0) return;
      throw Error(
          fmt::format("it has the sums of the mean \"{}\" without their duration, which Reprise 0.7.0 did not "
                      "save. Leave that mean out, and its next record covers only the time from here on",
                      mean->name));
    });
    reset_mean(runtime, frontend.registry, mean->field, "", site);
  }
  return attributes;
}

Handle Runtime::create_dynamic_mean(std::string_view name, const Partition& tiles, std::size_t component_count,
                                    CallSite site) {
  if (component_count == 0 || component_count > (1U << 17)) {
    throw Error(fmt::format("create_mean at {}:{}: component_count is {}, but must be between 1 and {}", site.file,
                            site.line, static_cast<std::int64_t>(component_count), 1U << 17));
  }
  const auto element_size = static_cast<std::uint32_t>(component_count * sizeof(double));
  const Handle mean = create_dynamic_field(name, {element_size, ScalarType::float64}, tiles, site);
  const Partition scalar = create_partition(1, 1, site);
  MeanState state{create_field<double>(duration_prefix + std::string(name), scalar, site).handle};
  destroy(scalar, site);
  static_assert(sizeof(SampleExtremes) == sizeof(double));
  if (!frontend_->is_run_of_version_07) {
    state.extremes =
        create_dynamic_field(extremes_prefix + std::string(name), {element_size, ScalarType::uint64}, tiles, site);
  }
  frontend_->registry.get_mean(mean) = std::move(state);
  return mean;
}

void Runtime::add_to_dynamic_mean(Handle mean, Handle field, const Partition& tiles, double duration, CallSite site) {
  const auto refuse = [&](std::string_view cause) {
    throw Error(fmt::format("add_to_mean at {}:{}: {}", site.file, site.line, cause));
  };
  Registry& registry = frontend_->registry;
  const ElementType mean_type = get_element_type(mean, site);
  const ElementType type = get_element_type(field, site);
  if (find_mean(registry, mean) == nullptr) refuse("the argument mean is not a result of create_mean");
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
  MeanState& state = *registry.get_mean(mean);
  state.has_samples = true;
  const Handle duration_field = state.duration;
  const Handle list = get_owned_cells(tiles).handle;
  const std::array accesses{DynamicAccess{mean, list, Privilege::read_write},
                            DynamicAccess{field, list, Privilege::read},
                            DynamicAccess{state.extremes.value_or(mean), list, Privilege::read_write}};
  const auto arguments = std::as_bytes(std::span(&duration, 1));
  launch_dynamic(is_single ? add_floats_task : add_doubles_task,
                 {.accesses = std::span(accesses).first(state.extremes ? 3 : 2),
                  .arguments = arguments,
                  .point_count = tiles.get_tile_count()},
                 site);
  const Subset element = create_range(0, 1, site);
  const DynamicAccess access{duration_field, element.handle, Privilege::read_write};
  launch_dynamic(add_duration_task, {.accesses = {&access, 1}, .arguments = arguments}, site);
  destroy(element, site);
}

}  // namespace reprise
