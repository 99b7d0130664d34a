// A record is a single index launch, which has no record index: node 0 finds that from the time. So the stream depends
// on no state that a jump of the loop would lose. Each point stages the chunks that RecordPoints gives it, and
// point 0 also the metadata and the time. See journal/history-design.md.
#include <fmt/format.h>

#include <algorithm>
#include <bit>
#include <cmath>
#include <deque>
#include <mutex>

#include "balancing/float_exception_mask.hpp"
#include "checkpoint/format.hpp"
#include "encoding/blosc_chunks.hpp"
#include "encoding/cf_time.hpp"
#include "files/server_link.hpp"
#include "history/history_store.hpp"
#include "platform/base_directory.hpp"
#include "runtime/cell_mask.hpp"
#include "runtime/file_hooks.hpp"
#include "runtime/grid_chunk.hpp"
#include "runtime/record_points.hpp"
#include "runtime/time_means.hpp"

namespace reprise {
namespace storage {

struct AppendedArray : zarr::Array {
  bool is_constant = false;
  bool is_narrowed = false;  ///< From double to single precision.
  bool is_mean = false;
  std::string missing_marker{};  ///< Only for the digest: the _FillValue of a mean, in double precision.
  std::string omitted_value{};   ///< The stored scalar of a cell in an omitted tile.
  PointRange points{};
  static auto get_fields(auto& self) {
    return std::tie(self.name, self.data_type, self.shape, self.chunk_shape, self.is_constant, self.is_narrowed,
                    self.is_mean, self.missing_marker, self.omitted_value, self.points.first, self.points.count);
  }
};

struct AppendArguments {
  std::uint64_t point_count = 1;
  std::uint64_t time_bits = 0;
  std::vector<AppendedArray> arrays;
  std::string metadata;
  static auto get_fields(auto& self) { return std::tie(self.point_count, self.time_bits, self.arrays, self.metadata); }
};

}  // namespace storage

/// The first record that a process appends to a store has the constant arrays, so that the store gets them after any
/// restart, and after the program has begun it anew.
class detail::StagedConstants {
 public:
  /// The chunks of one store.
  class Chunks {
   public:
    /// Returns false if this process has staged `chunk_name` with an earlier record.
    bool try_add_chunk(const std::string& chunk_name, double time) {
      const std::scoped_lock lock(mutex_);
      double& first_time = first_times_.try_emplace(chunk_name, time).first->second;
      first_time = std::min(first_time, time);
      return first_time == time;
    }

   private:
    std::mutex mutex_;
    std::map<std::string, double> first_times_;
  };

  /// For the issuing thread, which is about to append a record with `constants` to `path`.
  std::shared_ptr<Chunks> get_chunks(std::string_view path, std::span<const NamedField> constants) {
    const RuntimeScope scope;
    const Path store = std::filesystem::absolute(get_base_directory() / rebase_path(path));
    const std::uint64_t generation = files::get_history_generation(store);
    // Without a file server, the earlier records are published already.
    const auto is_missing = [&](const NamedField& field) {
      std::error_code ignored;
      return !files::has_server() && !exists(store / field.name / ".zarray", ignored);
    };
    if (stores_.size() == max_store_count && !stores_.contains(store)) stores_.clear();
    auto& [known_generation, chunks] = stores_[store];
    if (std::exchange(known_generation, generation) != generation || !chunks ||
        std::ranges::any_of(constants, is_missing))
      chunks = std::make_shared<Chunks>();
    return chunks;
  }

 private:
  static constexpr std::size_t max_store_count = 1024;
  std::map<Path, std::pair<std::uint64_t, std::shared_ptr<Chunks>>> stores_;
};

namespace {

constexpr std::size_t record_chunk_bytes = std::size_t{4} << 20;
/// xarray reads the whole time coordinate when it opens a store.
constexpr std::size_t times_per_chunk = 4096;
constexpr const char* bounds_name = "time_bounds";
/// The sums of different steps over one interval differ by rounding errors, also those of steps in single precision.
constexpr double duration_tolerance = 1e-6;

/// What the task needs beyond its arguments, which must stay as they are in the digests of stored runs.
struct AppendClosure {
  struct Array {
    std::shared_ptr<const GhostLayout> grid;  ///< That of find_unordered_grid().
    std::vector<double> markers{};            ///< The _FillValue and the missing_value of a mean.
    std::size_t extremes_view = 0;            ///< Of a mean that has extremes.
  };

  std::vector<Array> arrays;
  std::size_t mean_count = 0;
  std::shared_ptr<detail::StagedConstants::Chunks> constants{};  ///< Null if the record has none.
  bool has_omitted_tiles = false;                                ///< In a constant.
  bool has_markers = false;                                      ///< In any array.
  nlohmann::json mask_documents{};  ///< The attributes with omitted tiles, as a patch of the metadata.
  std::string time_units{};         ///< Set if they need another spelling.
};

const AppendClosure& get_append_closure(const TaskContext& context) {
  return *static_cast<const AppendClosure*>(context.get_closure());
}

/// View 0 only places the point. One view for each array follows, then the duration of each mean, and then
/// the extremes of each.
constexpr std::size_t first_array_view = 1;
constexpr std::size_t max_field_count = detail::max_access_count - first_array_view;

template <class T>
std::span<const T> get_values(const TaskContext& context, std::size_t index) {
  return {static_cast<const T*>(context.views[index].data),
          context.views[index].size * context.access_types[index].element.size / sizeof(T)};
}

double read_common_duration(const TaskContext& context) {
  const AppendClosure& closure = get_append_closure(context);
  const std::size_t first_view = first_array_view + closure.arrays.size();
  const double duration = get_values<double>(context, first_view).front();
  for (std::size_t index = first_view; index < first_view + closure.mean_count; ++index) {
    const double other_duration = get_values<double>(context, index).front();
    if (std::fabs(other_duration - duration) > duration_tolerance * duration) {
      throw Error(fmt::format("the means of one record must cover the same duration, but have {} and {}", duration,
                              other_duration));
    }
  }
  return duration;
}

/// Whether a sample of the cell with `mean` had one of `markers`. Throws Error if its `extremes` cannot tell.
bool is_missing(double mean, const SampleExtremes* extremes, std::span<const double> markers, const std::string& name) {
  const double* unknown_marker = nullptr;
  for (const double& marker : markers) {
    // Without extremes, only a cell that was always missing shows. Its mean has rounding errors.
    if (extremes == nullptr && std::fabs(mean - marker) <= 1e-7 * std::fabs(marker)) return true;
    const auto match = extremes != nullptr ? extremes->find_sample(marker) : SampleExtremes::Match::absent;
    if (match == SampleExtremes::Match::present) return true;
    if (match == SampleExtremes::Match::unknown) unknown_marker = &marker;
  }
  if (unknown_marker == nullptr || !std::isfinite(mean)) return false;
  throw Error(fmt::format(
      "the fill value {} of the mean \"{}\" is within the range of a cell's samples, so it may be one of them. Use "
      "NaN, -999, -9999 or a value outside the range of the data",
      *unknown_marker, name));
}

/// Returns the elements of the array `array_index`, which are a mean or have double precision, as `array` stores them.
std::string convert_elements(const TaskContext& context, std::size_t array_index, const storage::AppendedArray& array) {
  const FloatExceptionMask mask;
  const AppendClosure::Array& description = get_append_closure(context).arrays[array_index];
  const std::span sums = get_values<double>(context, first_array_view + array_index);
  const std::span extremes = description.extremes_view != 0
                                 ? get_values<SampleExtremes>(context, description.extremes_view)
                                 : std::span<const SampleExtremes>();
  const double duration = array.is_mean ? read_common_duration(context) : 1;
  std::string bytes(sums.size() * array.get_scalar_size(), '\0');
  for (std::size_t index = 0; index < sums.size(); ++index) {
    double value = !array.is_mean ? sums[index] : duration != 0 ? sums[index] / duration : std::nan("");
    if (!description.markers.empty() &&
        is_missing(value, extremes.empty() ? nullptr : &extremes[index], description.markers, array.name))
      value = description.markers.front();
    array.is_narrowed ? detail::store_value(&bytes[index * sizeof(float)], static_cast<float>(value))
                      : detail::store_value(&bytes[index * sizeof(double)], value);
  }
  return bytes;
}

std::string adapt_metadata(const AppendClosure& closure, const std::string& metadata) {
  zarr::MetadataFiles files{{history::metadata_name, metadata}};
  if (closure.has_markers) zarr::add_reader_attributes(files);
  if (closure.time_units.empty() && closure.mask_documents.is_null()) return files.at(history::metadata_name);
  nlohmann::json consolidated = nlohmann::json::parse(files.at(history::metadata_name));
  nlohmann::json& documents = consolidated["metadata"];
  if (!closure.time_units.empty())
    documents[fmt::format("{}/.zattrs", history::time_name)]["units"] = closure.time_units;
  if (!closure.mask_documents.is_null()) documents.merge_patch(closure.mask_documents);
  return history::format_document(consolidated);
}

std::string encode_chunk(const TaskContext& context, const storage::AppendArguments& arguments, std::size_t array_index,
                         std::size_t chunk) {
  const storage::AppendedArray& array = arguments.arrays[array_index];
  const std::size_t index = first_array_view + array_index;
  std::string buffer;
  std::string_view bytes = view_elements(get_values<char>(context, index));
  if (array.is_mean || array.is_narrowed) bytes = buffer = convert_elements(context, array_index, array);
  const std::size_t element_size = context.access_types[index].element.size / (array.is_narrowed ? 2 : 1);
  if (const auto& grid = get_append_closure(context).arrays[array_index].grid) {
    const auto [begin, end] = get_chunk_elements(array, chunk, element_size);
    bytes = buffer = GridChunk(*grid, {begin, end}).arrange_values(bytes, element_size, array.omitted_value);
  }
  if (bytes.size() != array.get_chunk_bytes())
    bytes = buffer = std::string(bytes).append(array.get_chunk_bytes() - bytes.size(), '\0');
  return compress_chunk(bytes, array.get_scalar_size());
}

void stage_record_part(const TaskContext& context) {
  auto& part = *static_cast<DirectoryPart*>(context.user_data);
  const auto encoded_arguments = context.get_arguments().first(context.get_arguments().size() - sizeof(void*));
  const auto arguments = storage::decode<storage::AppendArguments>(view_elements(encoded_arguments));
  const AppendClosure& closure = get_append_closure(context);
  const auto time = std::bit_cast<double>(arguments.time_bits);
  const auto contents = std::make_shared<std::deque<std::string>>();
  part.owner = contents;
  part.point_count = arguments.point_count;
  history::RecordStamp& stamp = part.history_stamp.emplace(history::RecordStamp{time});
  const auto add_file = [&](const std::string& name, std::string bytes, bool is_hashed) {
    if (is_hashed) stamp.hash += history::hash_member(name, bytes);
    part.files.push_back({name, contents->emplace_back(std::move(bytes))});
  };
  if (context.point == 0) {
    add_file(history::metadata_name, adapt_metadata(closure, arguments.metadata), false);
    if (closure.has_omitted_tiles) add_file(history::omitted_tiles_name, "1", false);
    add_file(fmt::format("{}/0", history::time_name), std::string(view_bytes(time)), true);
    if (closure.mean_count != 0) {
      const std::array bounds{time - read_common_duration(context), time};
      add_file(fmt::format("{}/0.0", bounds_name), std::string(view_bytes(bounds)), true);
    }
  }
  for (std::size_t index = 0; index < arguments.arrays.size(); ++index) {
    storage::AppendedArray array = arguments.arrays[index];
    const std::optional<std::size_t> chunk = find_point_chunk(array, context.point, array.points);
    if (!chunk) continue;
    if (!array.is_constant) array.record.emplace();
    const std::string name = array.get_chunk_name(*chunk);
    if (array.is_constant && !closure.constants->try_add_chunk(name, time)) continue;
    add_file(name, encode_chunk(context, arguments, index, *chunk), !array.is_constant);
  }
}

constexpr TaskType append_task = define_internal_task("append_fields", stage_record_part);

storage::AppendedArray describe_appended_array(const detail::Frontend& frontend, const NamedField& field,
                                               bool is_constant, bool is_single_precision) {
  if (field.name == history::time_name || field.name == bounds_name ||
      std::ranges::count(field.dimensions, history::time_name) != 0) {
    throw Error(fmt::format(R"("{}" has the name or the dimension of the time coordinate, which the call adds itself)",
                            field.name));
  }
  storage::AppendedArray array{describe_field(frontend, field), is_constant};
  array.is_mean = !is_constant && find_mean(frontend.registry, field.field) != nullptr;
  if (array.is_mean) {
    if (array.data_type != "<f8") throw Error(fmt::format("the mean \"{}\" cannot have another scalar", field.name));
    array.missing_marker = zarr::find_missing_marker(array).value();
    array.attributes.try_emplace("cell_methods", "time: mean");
  }
  // Coordinates are among the constants, and need their precision.
  array.is_narrowed = is_single_precision && !is_constant && array.data_type == "<f8";
  if (array.is_narrowed) array.data_type = "<f4";
  if (find_masked_grid(frontend, field.field) != nullptr)
    array.omitted_value = zarr::find_missing_marker(array).value_or("");
  zarr::choose_chunk_bytes(array, record_chunk_bytes, !frontend.is_run_of_version_07);
  array.compressor = written_compressor;
  if (!is_constant) array.record = {.dimension = history::time_name};
  return array;
}

std::string format_record_metadata(std::span<const storage::AppendedArray> arrays, const HistoryOptions& options) {
  zarr::Store store{{arrays.begin(), arrays.end()}, options.attributes};
  zarr::Array time{.name = history::time_name, .data_type = "<f8"};
  time.record = {.records_per_chunk = times_per_chunk, .dimension = history::time_name};
  if (std::ranges::any_of(arrays, &storage::AppendedArray::is_mean)) {
    zarr::Array& bounds = store.arrays.emplace_back(time);
    bounds.name = bounds_name;
    bounds.shape = bounds.chunk_shape = {2};
    bounds.dimensions = {"bounds"};
    time.attributes["bounds"] = bounds_name;
  }
  time.attributes.insert(
      {{"standard_name", "time"}, {"axis", "T"}, {"units", options.time_units}, {"calendar", options.calendar}});
  store.arrays.push_back(std::move(time));
  return zarr::format_metadata(store).at(history::metadata_name);
}

/// Sets the points in `arguments`, and returns the accesses before those of the durations. The first `variable_count`
/// of `fields` are not constant.
ChunkAccesses assign_chunks(Runtime& runtime, detail::Frontend& frontend, std::span<const NamedField> fields,
                            std::size_t variable_count, storage::AppendArguments& arguments, CallSite site) {
  const std::vector<zarr::Array> arrays(arguments.arrays.begin(), arguments.arrays.end());
  RecordPoints points;
  // Most records stage no constant, so the other arrays are spread over all nodes by themselves.
  points.add_arrays(std::span(arrays).first(variable_count), record_chunk_bytes / 2);
  points.add_arrays(std::span(arrays).subspan(variable_count), record_chunk_bytes / 2);
  arguments.point_count = points.get_point_count();
  for (std::size_t index = 0; index < arrays.size(); ++index)
    arguments.arrays[index].points = points.get_ranges()[index];
  ChunkAccesses chunks = create_chunk_accesses(runtime, frontend, fields, arrays, points.get_ranges(),
                                               arguments.point_count, GridOrder::tiles, site);
  if (fields.empty()) return chunks;
  const auto count_elements = [&](const NamedField& field) {
    return frontend.registry.get_field(frontend.registry.find_field_key(field.field)).offsets.back();
  };
  const NamedField& largest = *std::ranges::max_element(fields, {}, count_elements);
  chunks.lists.push_back(points.create_placement_list(runtime, frontend, count_elements(largest), site));
  chunks.accesses.insert(chunks.accesses.begin(), {largest.field, chunks.lists.back().handle, Privilege::read});
  return chunks;
}

std::vector<double> list_markers(const Attributes& attributes) {
  std::vector<double> markers;
  for (const char* name : {"_FillValue", "missing_value"}) {
    const auto entry = attributes.find(name);
    if (entry == attributes.end()) continue;
    if (const auto* number = std::get_if<double>(&entry->second); number != nullptr && !std::isnan(*number))
      markers.push_back(*number);
    if (const auto* integer = std::get_if<std::int64_t>(&entry->second))
      markers.push_back(static_cast<double>(*integer));
  }
  return markers;
}

/// Adds the companions of the means among `fields` to `accesses`, which are those of assign_chunks().
std::shared_ptr<AppendClosure> create_append_closure(const detail::Frontend& frontend,
                                                     std::span<const NamedField> fields,
                                                     const storage::AppendArguments& arguments, Subset duration,
                                                     std::vector<DynamicAccess>& accesses) {
  auto closure = std::make_shared<AppendClosure>();
  for (std::size_t index = 0; index < fields.size(); ++index) {
    const storage::AppendedArray& array = arguments.arrays[index];
    std::vector<double> markers = list_markers(array.attributes);
    closure->has_markers |= !markers.empty();
    if (const GhostLayout* grid = find_masked_grid(frontend, fields[index].field)) {
      closure->has_omitted_tiles |= array.is_constant;
      closure->mask_documents[array.name + "/.zattrs"][array.is_constant ? history::constant_omitted_tiles_attribute
                                                                         : history::omitted_tiles_attribute] =
          storage::CellMask::create_for_grid(*grid, array.omitted_value)
              .format_attribute(array.get_scalar_size() * array.component_count);
    }
    closure->arrays.push_back({find_unordered_grid(frontend, fields[index])});
    if (!array.is_mean) continue;
    closure->arrays.back().markers = std::move(markers);
    ++closure->mean_count;
    accesses.push_back({find_mean(frontend.registry, fields[index].field)->duration, duration.handle, Privilege::read});
  }
  for (std::size_t index = 0; index < fields.size(); ++index) {
    if (closure->arrays[index].markers.empty()) continue;
    const std::optional<Handle> extremes = find_mean(frontend.registry, fields[index].field)->extremes;
    if (!extremes) continue;
    closure->arrays[index].extremes_view = accesses.size();
    accesses.push_back({*extremes, accesses[first_array_view + index].subset, Privilege::read});
  }
  return closure;
}

}  // namespace

bool is_append_task(const TaskType& task) { return &task == &append_task; }

void Runtime::append_fields(std::string_view path, const std::vector<NamedField>& named_fields, double time,
                            const HistoryOptions& options, CallSite site) {
  frontend_->check_usable();
  std::vector<NamedField> fields = named_fields;
  fields.insert(fields.end(), options.constants.begin(), options.constants.end());
  fields = shape_grid_fields(*frontend_, std::move(fields));
  while (path.size() > 1 && path.ends_with('/')) path.remove_suffix(1);
  storage::AppendArguments arguments{.time_bits = std::bit_cast<std::uint64_t>(time), .arrays = {}, .metadata = {}};
  std::vector<Handle> means;
  std::string time_units;
  call_with_store_errors("append_fields", site, path, [&] {
    zarr::check_store_extension(path);
    if (!std::isfinite(time)) throw Error(fmt::format("the time is {}, expected a finite number", time));
    std::size_t access_count = fields.size();
    for (const NamedField& field : fields) {
      const bool is_constant = arguments.arrays.size() >= named_fields.size();
      const auto& array = arguments.arrays.emplace_back(
          describe_appended_array(*frontend_, field, is_constant, options.is_single_precision));
      if (!array.is_mean) continue;
      check_mean_history(*frontend_, field, path);
      means.push_back(field.field);
      access_count +=
          !list_markers(array.attributes).empty() && find_mean(frontend_->registry, field.field)->extremes ? 2 : 1;
    }
    if (access_count > max_field_count) {
      throw Error(fmt::format(
          "{} fields exceed the limit of {}. Each of the {} means counts twice, and three times with a fill value",
          fields.size(), max_field_count, means.size()));
    }
    time_units =
        cf::TimeUnits(options.time_units, cf::parse_calendar(options.calendar)).respell_units(options.time_units);
    arguments.metadata = format_record_metadata(arguments.arrays, options);
  });

  ChunkAccesses chunks = assign_chunks(*this, *frontend_, fields, named_fields.size(), arguments, site);
  const Subset duration = create_range(0, 1, site);
  const auto closure = create_append_closure(*frontend_, fields, arguments, duration, chunks.accesses);
  if (time_units != options.time_units) closure->time_units = time_units;
  if (!frontend_->staged_constants) frontend_->staged_constants = std::make_shared<detail::StagedConstants>();
  if (!options.constants.empty()) closure->constants = frontend_->staged_constants->get_chunks(path, options.constants);
  const std::string encoded_arguments = storage::encode(arguments);
  flush_launches();
  const std::uint64_t position = frontend_->position;
  launch_dynamic(append_task,
                 {.accesses = chunks.accesses,
                  .arguments = std::as_bytes(std::span(encoded_arguments)),
                  .point_count = arguments.point_count,
                  .output_path = path,
                  .closure = closure},
                 site);
  if (frontend_->context.outputs) frontend_->context.outputs->expect_history_record(position);
  for (const SubsetList list : chunks.lists) destroy(list, site);
  destroy(duration, site);
  for (const Handle mean : means) reset_mean(*this, frontend_->registry, mean, path, site);
}

}  // namespace reprise
