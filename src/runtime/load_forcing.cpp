// Forcing is one index launch for each field and call, whose tasks are functions of the files and the time. The records
// are only in caches of each process. So every step has the same launches, and neither a checkpoint nor a jump of the
// loop needs to know a record. See journal/forcing-design.md.
#include <fmt/format.h>
#include <fmt/ranges.h>
#include <xxhash.h>

#include <algorithm>
#include <bit>
#include <cmath>
#include <numeric>

#include "checkpoint/format.hpp"
#include "data/names.hpp"
#include "files/server_link.hpp"
#include "forcing/tile_readers.hpp"
#include "identity/program_identity.hpp"
#include "reprise/task_resources.hpp"
#include "runtime/store_layout.hpp"

namespace reprise {
namespace storage {

struct ForcingSource : forcing::SeriesName {
  std::vector<std::size_t> shape;  ///< Of the field, or empty if any with `element_count` elements will do.
  std::uint64_t element_count = 0;
  std::vector<std::string> dimensions;
  std::string units;
  std::uint64_t first_index = 0;
  static auto get_fields(auto& self) {
    return std::tie(self.pattern, self.variable, self.time_units, self.calendar, self.shape, self.element_count,
                    self.dimensions, self.units, self.first_index);
  }
};

/// The numbers are the bytes of doubles.
struct EncodedForcingDescription {
  std::string time_range;
  std::string units;
  std::vector<std::uint64_t> lengths{};
  std::vector<std::string> axis_names{};
  std::vector<std::string> axis_units{};
  std::vector<std::string> coordinates{};
  std::uint64_t invocation_id = 0;  ///< Absent in the wait logs of Reprise 0.7.0.
  static constexpr std::size_t required_field_count = 6;
  static auto get_fields(auto& self) {
    return std::tie(self.time_range, self.units, self.lengths, self.axis_names, self.axis_units, self.coordinates,
                    self.invocation_id);
  }
};

}  // namespace storage

namespace {

/// The arguments of a task start with this, and continue with its encoded ForcingSource.
struct ForcingNumbers {
  double time = 0;
  double max_interval = 0;
  double missing_marker = 0;
};

/// What may differ between the nodes and the invocations, and so is no argument.
struct ForcingClosure {
  forcing::SeriesKey key;
  std::shared_ptr<const std::vector<std::size_t>> tile_offsets;
  bool is_grid = false;
  double max_gap = 0;
  std::uint64_t reader_id = 0;  ///< Of the field, its indices and the variable.
};

struct DescriptionClosure {
  forcing::SeriesKey key;
  std::uint64_t invocation_id = 0;
};

std::vector<std::size_t> remove_unit_lengths(std::span<const std::size_t> shape) {
  std::vector<std::size_t> lengths;
  std::ranges::remove_copy(shape, std::back_inserter(lengths), std::size_t{1});
  return lengths;
}

void check_forcing_record(const storage::ForcingSource& source, const forcing::RecordLayout& layout, bool has_indices) {
  const std::vector<std::size_t>& shape = layout.shape;
  if (!source.units.empty() && source.units != layout.units) {
    throw Error(
        fmt::format(R"("{}" has the units "{}", but the field has "{}")", source.variable, layout.units, source.units));
  }
  if (has_indices) return;
  if (source.shape.empty()
          ? std::reduce(shape.begin(), shape.end(), std::size_t{1}, std::multiplies()) != source.element_count
          : remove_unit_lengths(shape) != remove_unit_lengths(source.shape)) {
    throw Error(fmt::format("a record of \"{}\" has the shape ({}), but the field has ({})", source.variable,
                            fmt::join(shape, ", "),
                            fmt::join(source.shape.empty() ? std::vector{source.element_count} : source.shape, ", ")));
  }
  std::vector<std::ptrdiff_t> positions;
  for (const std::string& name : source.dimensions) {
    const auto dimension = std::ranges::find(layout.dimensions, name);
    if (dimension != layout.dimensions.end()) positions.push_back(dimension - layout.dimensions.begin());
  }
  if (!std::ranges::is_sorted(positions)) {
    throw Error(fmt::format("a record of \"{}\" has the dimensions ({}), but the field has ({})", source.variable,
                            fmt::join(layout.dimensions, ", "), fmt::join(source.dimensions, ", ")));
  }
}

/// Calls `visit(offset in the view, first cell, length)` for each row of the elements that the tile of view 0 owns.
template <class Visitor>
void for_each_owned_row(const TaskContext& context, const Visitor& visit) {
  const ViewShape* shape = context.access_types[0].shape;
  if (shape == nullptr) return visit(0, ViewShape::Coordinates{}, static_cast<std::int64_t>(context.views[0].size));
  for (ViewShape::Coordinates cell = shape->begin; cell[2] < shape->end[2]; ++cell[2]) {
    for (cell[1] = shape->begin[1]; cell[1] < shape->end[1]; ++cell[1])
      visit(shape->get_offset(cell), cell, shape->end[0] - shape->begin[0]);
  }
}

/// Returns the index in a record of each element of the task's tile.
std::vector<std::int64_t> list_record_indices(const TaskContext& context, const storage::ForcingSource& source,
                                              const ForcingClosure& closure) {
  std::vector<std::int64_t> indices;
  if (context.views.size() == 2) {
    const auto* first = static_cast<const std::int64_t*>(context.views[1].data);
    const auto first_index = static_cast<std::int64_t>(source.first_index);
    for (const std::int64_t index : std::span(first, context.views[1].size))
      indices.push_back(index < first_index ? -1 : static_cast<std::int64_t>(index - source.first_index));
    return indices;
  }
  for_each_owned_row(context, [&](std::int64_t, const ViewShape::Coordinates& cell, std::int64_t length) {
    std::size_t first = closure.is_grid ? 0 : (*closure.tile_offsets)[context.point];
    for (std::size_t dimension = 0; dimension < source.shape.size() && closure.is_grid; ++dimension)
      first = first * source.shape[dimension] + cell.at(source.shape.size() - 1 - dimension);
    indices.resize(indices.size() + length);
    std::iota(indices.end() - length, indices.end(), first);
  });
  return indices;
}

forcing::TileForcing::Bracket find_tile_bracket(const TaskContext& context, const ForcingNumbers& numbers,
                                                std::span<const std::byte> encoded_source) {
  static const char readers_tag = 0;
  const auto& closure = *static_cast<const ForcingClosure*>(context.get_closure());
  const auto readers =
      std::const_pointer_cast<forcing::TileReaders>(std::static_pointer_cast<const forcing::TileReaders>(
          detail::get_cached_object(&readers_tag, detail::mix_hash(closure.reader_id, context.point), {},
                                    [] { return std::make_shared<forcing::TileReaders>(); })));
  const ViewShape* shape = context.access_types[0].shape;
  const ViewShape box = shape != nullptr ? *shape : ViewShape{};
  const bool has_indices = context.views.size() == 2;
  std::uint64_t selection_hash = 0;
  for (const detail::CacheInput input :
       {encoded_source, std::as_bytes(std::span(*closure.tile_offsets).subspan(context.point, 2)),
        detail::get_input_bytes(box.begin), detail::get_input_bytes(box.end),
        has_indices
            ? std::as_bytes(std::span(static_cast<const std::int64_t*>(context.views[1].data), context.views[1].size))
            : detail::CacheInput()})
    selection_hash = XXH3_64bits_withSeed(input.data(), input.size(), selection_hash);
  const auto list_indices = [&](const forcing::RecordLayout& layout) {
    const auto source = storage::decode<storage::ForcingSource>(view_elements(encoded_source));
    check_forcing_record(source, layout, has_indices);
    return list_record_indices(context, source, closure);
  };
  return readers->find_bracket({closure.key,
                                numbers.time,
                                {numbers.max_interval, closure.max_gap},
                                active_task.position,
                                selection_hash,
                                std::cref(list_indices)});
}

template <class T>
void interpolate_forcing(const TaskContext& context) {
  const std::span<const std::byte> arguments = context.get_arguments();
  const auto numbers = detail::load_value<ForcingNumbers>(arguments.data());
  const auto bracket = find_tile_bracket(
      context, numbers, arguments.subspan(sizeof(numbers), arguments.size() - sizeof(numbers) - sizeof(void*)));
  const double* before = bracket.before->data();
  const double* after = bracket.after ? bracket.after->data() : nullptr;
  std::int64_t first = 0;
  for_each_owned_row(context, [&](std::int64_t offset, const ViewShape::Coordinates&, std::int64_t length) {
    T* row = static_cast<T*>(context.views[0].data) + offset;
    for (std::int64_t x = 0; x < length; ++x) {
      const double start = before[first + x];
      const double value = after != nullptr ? start + bracket.weight * (after[first + x] - start) : start;
      row[x] = static_cast<T>(std::isnan(value) ? numbers.missing_marker : value);
    }
    first += length;
  });
}

void read_forcing_description(const TaskContext& context) {
  const auto& closure = *static_cast<const DescriptionClosure*>(context.get_closure());
  std::shared_ptr<const forcing::ForcingSeries> series = forcing::find_series_without_outputs(closure.key);
  if (!series) series = forcing::get_series(closure.key);
  const forcing::RecordLayout& layout = series->get_index()->layout;
  const std::array times{series->get_records().front().time, series->get_records().back().time};
  storage::EncodedForcingDescription encoded{.time_range = std::string(view_bytes(times)),
                                             .units = layout.units,
                                             .lengths = layout.shape,
                                             .axis_names = layout.dimensions,
                                             .invocation_id = closure.invocation_id};
  encoded.axis_names.resize(layout.shape.size());
  for (const std::string& name : encoded.axis_names) {
    const forcing::Coordinate* coordinate = layout.find_coordinate(name);
    encoded.axis_units.push_back(coordinate != nullptr ? coordinate->units : "");
    encoded.coordinates.emplace_back(coordinate != nullptr ? view_elements(std::span<const double>(coordinate->values))
                                                           : "");
  }
  const std::string bytes = storage::encode(encoded);
  context.set_result(std::as_bytes(std::span(bytes)));
}

/// `description` is from the wait log of an earlier invocation, after which the user may have added and removed files.
/// The first time stays, because the program may have derived its own from it.
void update_description(const forcing::SeriesKey& key, ForcingDescription& description) {
  forcing::RecordLayout expected{{}, {}, description.units, {}};
  for (const ForcingAxis& axis : description.axes) {
    expected.shape.push_back(axis.length);
    expected.dimensions.push_back(axis.name);
    expected.coordinates.push_back({axis.name, axis.units, {axis.coordinates}});
  }
  forcing::RecordLayout layout;
  try {
    const forcing::ForcingSeries series = forcing::load_first_series(key);
    description.last_time = series.get_records().back().time;
    layout = series.get_index()->layout;
  } catch (const Error&) {  // The run may no longer need the files. Otherwise load_forcing reports that.
    return;
  }
  layout.dimensions.resize(layout.shape.size());
  if (const std::string difference = layout.describe_difference(expected, "in the earlier run"); !difference.empty()) {
    throw Error(fmt::format("a record of \"{}\" has {}. Restore the files, or start a new run from a saved state",
                            key.name.variable, difference));
  }
}

constexpr TaskType forcing_description_task =
    define_internal_task("describe_forcing", read_forcing_description, ElementType{});
constexpr TaskType double_forcing_task = define_counted_task("load_forcing", interpolate_forcing<double>);
constexpr TaskType float_forcing_task =
    define_counted_task("load_single_precision_forcing", interpolate_forcing<float>);

std::string encode_forcing_arguments(const FieldEntry& entry, std::string_view path, const NamedField& field,
                                     double time, const ForcingOptions& options) {
  if (entry.type != element_type_of<double> && entry.type != element_type_of<float>) {
    throw Error(fmt::format("an element of field \"{}\" is {}, expected one floating-point number", entry.name,
                            format_element_type(entry.type)));
  }
  if (!field.order.empty() || field.is_big_endian)
    throw Error(fmt::format("\"{}\" has an order of elements or of bytes; pass indices instead", field.name));
  storage::ForcingSource source{{std::string(path), field.name, options.time_units, options.calendar},
                                field.shape,
                                entry.offsets.back(),
                                field.dimensions,
                                "",
                                static_cast<std::uint64_t>(options.first_index)};
  const std::vector<std::size_t> grid_shape = get_grid_shape(entry);
  if (!field.shape.empty() &&
      (grid_shape.empty() ? std::reduce(field.shape.begin(), field.shape.end(), std::size_t{1}, std::multiplies()) !=
                                source.element_count
                          : remove_unit_lengths(field.shape) != remove_unit_lengths(grid_shape)))
    throw Error(fmt::format("field \"{}\" does not have the shape ({})", entry.name, fmt::join(field.shape, ", ")));
  if (!grid_shape.empty()) source.shape = grid_shape;
  ForcingNumbers numbers{time, options.max_interval, std::nan("")};
  for (const auto& [name, value] : field.attributes) {
    const auto* text = std::get_if<std::string>(&value);
    if (name == "units" && text != nullptr) source.units = *text;
    if (name == "_FillValue") numbers.missing_marker = cf::get_number_attribute(field.attributes, "_FillValue", 0);
  }
  return std::string(view_bytes(numbers)) + storage::encode(source);
}

/// Must precede the launch with `closure`.
void record_forcing_use(detail::Frontend& frontend, std::shared_ptr<const ForcingClosure> closure, double time) {
  constexpr std::size_t max_use_count = 1024;
  const forcing::SeriesName& name = closure->key.name;
  const std::uint64_t key =
      detail::mix_hash(detail::mix_hash(detail::hash_name(name.pattern), detail::hash_name(name.variable)),
                       detail::hash_name(name.time_units));
  const auto find_copy_interval = [closure = std::move(closure), time] {
    const auto series = forcing::find_cached_series(closure->key);
    const auto interval = series ? series->find_copy_interval(time) : std::nullopt;
    return interval ? TimeInterval{interval->first, interval->second} : TimeInterval{};
  };
  ForcingUses& uses = frontend.forcing_uses;
  ForcingUse& use = uses[key];
  use.find_copy_interval = find_copy_interval;
  use.times.emplace_back(frontend.position + frontend.get_backend().count_unreleased_positions(), time);
  // The latest ones stay, since all nodes of an epoch have those.
  if (use.times.size() > ForcingUse::max_time_count) use.times.pop_front();
  if (uses.size() > max_use_count)
    uses.erase(std::ranges::min_element(uses, {}, [](const auto& entry) { return entry.second.times.back().first; }));
}

}  // namespace

ForcingDescription Runtime::describe_forcing(std::string_view path, std::string_view variable,
                                             const ForcingOptions& options, CallSite site) {
  frontend_->check_usable();
  const forcing::SeriesName name{std::string(path), std::string(variable), options.time_units, options.calendar};
  const std::string arguments = storage::encode(storage::ForcingSource{name, {}, 0, {}, ""});
  const ProgramIdentity* identity = frontend_->context.identity.get();
  const auto closure = std::make_shared<DescriptionClosure>(
      DescriptionClosure{{frontend_->serial_number, name, files::get_pattern_state(path)},
                         identity != nullptr ? identity->get_invocation_id() : 0});
  const DynamicFuture result = launch_dynamic(
      forcing_description_task,
      {.arguments = std::as_bytes(std::span(arguments)), .placement = Placement{0, 1}, .closure = closure}, site);
  const auto encoded = storage::decode<storage::EncodedForcingDescription>(wait_dynamic(result, site));
  const auto times = detail::decode_result<std::vector<double>>(encoded.time_range);
  ForcingDescription description{times.at(0), times.at(1), encoded.units, {}};
  for (std::size_t axis = 0; axis < encoded.lengths.size(); ++axis) {
    description.axes.push_back({encoded.axis_names[axis], encoded.lengths[axis],
                                detail::decode_result<std::vector<double>>(encoded.coordinates[axis]),
                                encoded.axis_units[axis]});
  }
  if (encoded.invocation_id == closure->invocation_id || closure->key.state.version != 0) return description;
  try {
    call_with_store_errors("describe_forcing", site, path, [&] { update_description(closure->key, description); });
  } catch (const Error&) {  // The program would otherwise end, which a fast-forward takes for a change of it.
    frontend_->call_backend([](Backend&) { throw; });
  }
  return description;
}

void Runtime::load_forcing(std::string_view path, const std::vector<NamedField>& named_fields, const Partition& tiles,
                           double time, const ForcingOptions& options, CallSite site) {
  frontend_->check_usable();
  const Registry& registry = frontend_->registry;
  std::vector<std::string> arguments;
  bool is_grid = false;
  call_with_store_errors("load_forcing", site, path, [&] {
    if (!std::isfinite(time) || !(options.max_interval >= 0)) {
      throw Error(fmt::format("the time is {} and max_interval is {}, expected a finite number and one of at least 0",
                              time, options.max_interval));
    }
    for (const NamedField& field : named_fields) {
      const FieldEntry& entry = get_field_of_partition(registry, field.field, tiles);
      arguments.push_back(encode_forcing_arguments(entry, path, field, time, options));
      is_grid = !get_grid_shape(entry).empty();
    }
    if (!options.indices) return;
    const FieldEntry& entry = get_field_of_partition(registry, options.indices->handle, tiles);
    if (entry.type != element_type_of<std::int64_t> || (entry.ghost_layout && entry.ghost_layout->keeps_ghost_cells()))
      throw Error(fmt::format("the indices \"{}\" are not 64-bit integers, or have the local stencil", entry.name));
  });
  const files::PatternState state = files::get_pattern_state(path);
  const auto tile_offsets = std::make_shared<const std::vector<std::size_t>>(tiles.offsets_);
  for (std::size_t index = 0; index < named_fields.size(); ++index) {
    const Handle field = named_fields[index].field;
    const std::string& variable = named_fields[index].name;
    const std::array<std::uint64_t, 4> ids{frontend_->serial_number, field.slot,
                                           options.indices ? options.indices->handle.slot : field.slot,
                                           detail::hash_name(variable)};
    const auto closure = std::make_shared<ForcingClosure>(ForcingClosure{
        {frontend_->serial_number, {std::string(path), variable, options.time_units, options.calendar}, state},
        tile_offsets,
        is_grid,
        options.max_gap,
        XXH3_64bits(ids.data(), sizeof(ids))});
    if (frontend_->layout.node_count > 1) record_forcing_use(*frontend_, closure, time);
    std::vector<DynamicAccess> accesses{{field, get_owned_cells(tiles).handle, Privilege::write}};
    if (options.indices) accesses.push_back({options.indices->handle, tiles.get_tiles().handle, Privilege::read});
    launch_dynamic(get_element_type(field, site).size == sizeof(float) ? float_forcing_task : double_forcing_task,
                   {.accesses = accesses,
                    .arguments = std::as_bytes(std::span(arguments[index])),
                    .point_count = tiles.get_tile_count(),
                    .closure = closure},
                   site);
  }
}

}  // namespace reprise
