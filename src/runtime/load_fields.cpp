// Only tasks read a store, and the program learns about it from their results. So all nodes decide alike, and a resume
// needs the store no longer.
#include <fmt/format.h>
#include <fmt/ranges.h>
#include <sys/stat.h>

#include <algorithm>

#include "checkpoint/format.hpp"
#include "runtime/store_layout.hpp"
#include "zarr/chunk_reader.hpp"

namespace reprise {
namespace storage {

/// A store as one node sees it.
struct StoreView {
  zarr::MetadataFiles metadata;
  std::int64_t modification_time = 0;  ///< Set only in the wait logs of Reprise 0.3, which has no ChunkStamp.
  std::string error;

  /// Reprise 0.3 loaded ranges of elements instead of boxes, replaced no value, and took small types for bytes.
  [[nodiscard]] bool is_legacy() const { return modification_time != 0; }
  static auto get_fields(auto& self) { return std::tie(self.metadata, self.modification_time, self.error); }
};

struct LoadArguments {
  std::string path;
  StoreView view;  ///< With the metadata of one array, and its stamps unless the task runs on node 0.
  std::uint64_t scalars_per_piece = 0;
  std::uint64_t first_piece = 0;
  static auto get_fields(auto& self) {
    return std::tie(self.path, self.view, self.scalars_per_piece, self.first_piece);
  }
};

/// The bytes of the scalars that stand for a missing value in a store, and of the one that does in the field.
struct Replacement {
  std::vector<std::string> missing_values;
  std::string marker;
  static auto get_fields(auto& self) { return std::tie(self.missing_values, self.marker); }
};

}  // namespace storage

namespace {

using storage::LoadArguments;
using storage::Replacement;
using storage::StoreView;

constexpr Placement coordinator_placement{0, 1};

constexpr const char* stamps_key = "stamps";
/// An entry of StoreView::metadata. Reprise 0.4.0 has none, and its loads must be replayed with the same launches.
constexpr const char* nan_replacement_key = "replaces-nan";

/// Tells a chunk from another version of it on another machine. An array's stamps are sorted.
struct ChunkStamp {
  std::uint64_t name_hash = 0;
  std::int64_t size = 0;
  std::int64_t modification_time = 0;  ///< 0 if the file is missing.
  auto operator<=>(const ChunkStamp&) const = default;
};

struct DifferentChunk {};

ChunkStamp read_chunk_stamp(const Path& store, const std::string& name) {
  struct stat status {};
  stat((store / name).c_str(), &status);
  return {detail::hash_name(name), status.st_size, status.st_mtim.tv_sec * 1'000'000'000 + status.st_mtim.tv_nsec};
}

/// The arguments are the path of the store and the names of arrays. Returns the stamps of each array.
void list_chunk_stamps(const TaskContext& context) {
  const auto names = storage::decode<std::vector<std::string>>(view_elements(context.get_arguments()));
  const Path store = names.front();
  std::vector<std::string> lists;
  for (const std::string& name : std::span(names).subspan(1)) {
    std::vector<ChunkStamp> stamps;
    std::error_code ignored;
    for (const Path& path : std::filesystem::recursive_directory_iterator(store / name, ignored))
      stamps.push_back(read_chunk_stamp(store, path.lexically_relative(store)));
    std::ranges::sort(stamps);
    lists.emplace_back(view_elements(stamps));
  }
  const std::string bytes = storage::encode(lists);
  context.set_result(std::as_bytes(std::span(bytes)));
}

void read_store_view(const TaskContext& context) {
  const Path path = view_elements(context.get_arguments());
  StoreView view;
  try {
    view = {zarr::read_metadata(path), 0, ""};
    view.metadata[nan_replacement_key] = "";
  } catch (const Error& error) {
    view.error = error.what();
  }
  const std::string bytes = storage::encode(view);
  context.set_result(std::as_bytes(std::span(bytes)));
}

/// Returns 0 if this node does not see the same chunks as node 0.
void load_piece(const TaskContext& context) {
  auto arguments = storage::decode<LoadArguments>(view_elements(context.get_arguments()));
  const Path path = arguments.path;
  const auto stamp_bytes = arguments.view.metadata.extract(stamps_key);
  const auto stamps = detail::decode_result<std::vector<ChunkStamp>>(stamp_bytes ? stamp_bytes.mapped() : "");
  const auto read_chunk = [&](const std::string& name) {
    const ChunkStamp stamp = read_chunk_stamp(path, name);
    const auto expected = std::ranges::lower_bound(stamps, stamp.name_hash, {}, &ChunkStamp::name_hash);
    const bool is_listed = expected != stamps.end() && expected->name_hash == stamp.name_hash;
    if (stamp_bytes && stamp != (is_listed ? *expected : ChunkStamp{stamp.name_hash})) throw DifferentChunk{};
    Disk& disk = get_system_disk();
    return stamp.size != 0 || disk.exists(path / name) ? std::optional(read_file(disk, path / name)) : std::nullopt;
  };
  std::uint32_t is_loaded = 0;
  const std::span destination(static_cast<std::byte*>(context.views[0].data),
                              context.views[0].size * context.access_types[0].element.size);
  try {
    zarr::Array array = zarr::parse_metadata(arguments.view.metadata).arrays.at(0);
    array.component_count = context.access_types[0].element.size / array.get_scalar_size();
    if (std::error_code ignored; !exists(path / array.name, ignored)) throw DifferentChunk{};
    const std::size_t piece = arguments.first_piece + context.point;
    if (arguments.view.is_legacy()) {
      zarr::read_range(array, piece * arguments.scalars_per_piece, destination, read_chunk);
    } else {
      const zarr::PieceLayout layout(array, arguments.scalars_per_piece);
      zarr::read_piece(array, layout.get_box(piece), destination, read_chunk);
    }
    is_loaded = 1;
  } catch (const DifferentChunk&) {  // Node 0 loads the piece.
  } catch (const Error& error) {
    throw Error(fmt::format("'{}': {}", arguments.path, error.what()));
  }
  context.set_result(std::as_bytes(std::span(&is_loaded, 1)));
}

void replace_missing_values(const TaskContext& context) {
  const auto replacement = storage::decode<Replacement>(view_elements(context.get_arguments()));
  const std::span bytes(static_cast<char*>(context.views[0].data),
                        context.views[0].size * context.access_types[0].element.size);
  const std::size_t scalar_size = replacement.marker.size();
  for (std::size_t offset = 0; offset < bytes.size(); offset += scalar_size) {
    if (std::ranges::count(replacement.missing_values, std::string_view(&bytes[offset], scalar_size)) != 0)
      replacement.marker.copy(&bytes[offset], scalar_size);
  }
}

constexpr TaskType replacement_task = define_internal_task("replace_missing_values", replace_missing_values);
constexpr TaskType store_view_task = define_internal_task("describe_store", read_store_view, ElementType{});
constexpr TaskType stamp_task = define_internal_task("list_chunks", list_chunk_stamps, ElementType{});
constexpr TaskType load_task = define_internal_task("load_fields", load_piece, element_type_of<std::uint32_t>);

StoreView fetch_store_view(Runtime& runtime, detail::Frontend& frontend, std::string_view path, CallSite site) {
  frontend.call_backend([](Backend& backend) { backend.flush_outputs(); });  // The program may have saved the store.
  const DynamicFuture view = runtime.launch_dynamic(
      store_view_task, {.arguments = std::as_bytes(std::span(path)), .placement = coordinator_placement}, site);
  return storage::decode<StoreView>(runtime.wait_dynamic(view, site));
}

zarr::Store parse_store_view(const StoreView& view) {
  if (!view.error.empty()) throw Error(view.error);
  zarr::Store store = zarr::parse_metadata(view.metadata);
  for (zarr::Array& array : store.arrays) array.is_nan_missing &= view.metadata.contains(nan_replacement_key);
  if (!view.is_legacy()) return store;
  for (zarr::Array& array : store.arrays) {
    if (array.data_type == "|b1" || array.data_type == "|i1") array.data_type = "|u1";
    array.is_foreign = false;
    array.missing_values.clear();
  }
  return store;
}

/// Whether the bytes of `array` mean the same values in the field that `expected` describes.
bool has_compatible_type(const zarr::Array& array, const zarr::Array& expected) {
  const bool are_bytes = array.get_scalar_size() == 1 && expected.get_scalar_size() == 1;
  return array.data_type == expected.data_type || (are_bytes && (expected.is_untyped || array.data_type == "|b1"));
}

/// NetCDF files often have single-precision attributes. A string gives 0.
float convert_to_float(const Attributes::mapped_type& value) {
  if (const auto* integer = std::get_if<std::int64_t>(&value)) return static_cast<float>(*integer);
  return std::holds_alternative<double>(value) ? static_cast<float>(std::get<double>(value)) : 0;
}

struct MatchedArray {
  zarr::Array array;
  Replacement replacement;
};

/// Returns the array of `store` for `field`. Throws Error unless it has the field's type and shape.
MatchedArray match_array(const detail::Frontend& frontend, const zarr::Store& store, const NamedField& field,
                         bool is_legacy) {
  zarr::Array expected = describe_field(frontend, field);
  const auto entry = std::ranges::find(store.arrays, field.name, &zarr::Array::name);
  if (entry == store.arrays.end()) {
    std::vector<std::string> names(store.arrays.size());
    std::ranges::transform(store.arrays, names.begin(), &zarr::Array::name);
    throw Error(fmt::format("it has no array \"{}\", only [{}]", field.name, fmt::join(names, ", ")));
  }
  zarr::Array array = *entry;
  zarr::check_readable(array);
  if (!array.is_foreign && array.data_type == "|u1") expected = describe_untyped_field(frontend, field);
  // Classic NetCDF has only signed types, and xarray keeps the attribute that marks the unsigned ones.
  if (const auto mark = array.attributes.find("_Unsigned");
      array.is_foreign && array.data_type[1] == 'i' && mark != array.attributes.end() &&
      mark->second == Attributes::mapped_type(std::string("true")))
    array.data_type[1] = 'u';
  if (!has_compatible_type(array, expected)) {
    throw Error(
        fmt::format("\"{}\" has the type {}, but the field has {}", field.name, array.data_type, expected.data_type));
  }
  const bool has_components =
      expected.component_count == 1 || (!array.shape.empty() && array.shape.back() == expected.component_count);
  if (field.shape.empty() ? array.get_scalar_count() != expected.get_scalar_count() || !has_components
                          : array.shape != expected.shape) {
    throw Error(fmt::format("\"{}\" has the shape ({}), but the field has ({})", field.name,
                            fmt::join(array.shape, ", "), fmt::join(expected.shape, ", ")));
  }
  for (std::size_t index = 0; index < field.dimensions.size(); ++index) {
    const auto dimension = std::ranges::find(array.dimensions, field.dimensions[index]);
    if (dimension == array.dimensions.end() ||
        (index < array.dimensions.size() && array.dimensions[index] == *dimension))
      continue;
    throw Error(fmt::format("\"{}\" has the dimensions ({}), but the field has ({})", field.name,
                            fmt::join(array.dimensions, ", "), fmt::join(field.dimensions, ", ")));
  }
  const bool is_packed = array.attributes.contains("scale_factor") || array.attributes.contains("add_offset");
  for (const auto& [name, default_value] : {std::pair("scale_factor", 1.0F), {"add_offset", 0.0F}}) {
    if (!array.attributes.contains(name)) {
      if (is_legacy || (!is_packed && !array.is_foreign) || !field.attributes.contains(name) ||
          convert_to_float(field.attributes.at(name)) == default_value)
        continue;
      throw Error(fmt::format("\"{}\" has no attribute {}, but the field has {}", field.name, name,
                              convert_to_float(field.attributes.at(name))));
    }
    const float value = convert_to_float(array.attributes.at(name));
    if (field.attributes.contains(name) && (is_legacy || convert_to_float(field.attributes.at(name)) == value))
      continue;
    throw Error(fmt::format("\"{}\" holds packed values: it has the attribute {} = {}, and the field has not",
                            field.name, name, value));
  }
  std::vector<ElementRange> ranges = field.order;
  std::erase_if(ranges, [](ElementRange range) { return range.begin == range.end; });
  std::ranges::sort(ranges, {}, &ElementRange::begin);
  const auto overlap =
      std::ranges::adjacent_find(ranges, [](ElementRange left, ElementRange right) { return right.begin < left.end; });
  if (overlap != ranges.end()) {
    throw Error(fmt::format("the order of \"{}\" has the element {} twice", field.name, std::next(overlap)->begin));
  }
  array.component_count = expected.component_count;
  if (array.is_nan_missing && field.attributes.contains("_FillValue")) {
    std::string nan = zarr::find_missing_marker({.name = array.name, .data_type = array.data_type}).value_or("");
    if (nan != zarr::find_missing_marker(expected)) {
      array.missing_values.push_back(nan);
      (array.data_type[0] == '>' ? nan.front() : nan.back()) ^= '\x80';  // Arithmetic gives a NaN with the sign bit.
      array.missing_values.push_back(nan);
    }
  }
  if (array.missing_values.empty()) return {array, {}};
  Replacement replacement{array.missing_values, zarr::find_missing_marker(expected).value_or("")};
  std::erase_if(replacement.missing_values,
                [&](const std::string& value) { return replacement.marker.empty() || value == replacement.marker; });
  return {array, replacement};
}

/// The tasks that load one array.
class ArrayLoad {
 public:
  ArrayLoad(Runtime& runtime, detail::Frontend& frontend, const NamedField& field, const MatchedArray& match,
            LoadArguments arguments, CallSite site)
      : runtime_(runtime),
        field_(field.field),
        arguments_(std::move(arguments)),
        replacement_(match.replacement),
        site_(site) {
    arguments_.scalars_per_piece = zarr::choose_piece_size(match.array);
    const ElementOrder order(field);
    const auto add_piece = [&](const std::vector<ElementRange>& elements) {
      pieces_.push_back(register_subset(frontend, order.find_field_elements(elements)));
    };
    if (arguments_.view.is_legacy()) {
      const std::size_t length = arguments_.scalars_per_piece / match.array.component_count;
      for (std::size_t begin = 0, end = match.array.get_element_count(); begin < end; begin += length)
        add_piece({{begin, std::min(begin + length, end)}});
    } else {
      const zarr::PieceLayout layout(match.array, arguments_.scalars_per_piece);
      for (std::size_t piece = 0; piece < layout.get_piece_count(); ++piece) add_piece(layout.list_elements(piece));
    }
    if (pieces_.empty()) return;
    const SubsetList list = runtime.create_subset_list(pieces_, site);
    const DynamicFuture results = launch_task(list.handle, {.point_count = pieces_.size()});
    are_loaded_ = runtime.gather(FutureList<std::uint32_t>(results), site);
    runtime.destroy(list, site);
  }

  /// Blocks. Node 0 reads the pieces of the nodes that do not see the store.
  void finish_load() {
    if (pieces_.empty()) return;
    const std::vector<std::uint32_t> are_loaded = runtime_.wait(are_loaded_, site_);
    arguments_.view.metadata.erase(stamps_key);
    std::vector<Future<std::uint32_t>> results;
    for (std::size_t piece = 0; piece < pieces_.size(); ++piece) {
      arguments_.first_piece = piece;
      if (are_loaded[piece] == 0)
        results.emplace_back(launch_task(pieces_[piece].handle, {.placement = coordinator_placement}));
      if (!replacement_.missing_values.empty()) launch_replacement(pieces_[piece].handle);
      runtime_.destroy(pieces_[piece], site_);
    }
    if (results.empty() || runtime_.wait(runtime_.reduce(Reduction::min, results, site_), site_) != 0) return;
    call_with_store_errors("load_fields", site_, arguments_.path, [] {
      throw Error("it changed while it was loaded, or the machine that held it has failed");
    });
  }

 private:
  DynamicFuture launch_task(Handle subset, DynamicLaunch launch) {
    const DynamicAccess access{field_, subset, Privilege::write};
    const std::string bytes = storage::encode(arguments_);
    launch.accesses = {&access, 1};
    launch.arguments = std::as_bytes(std::span(bytes));
    return runtime_.launch_dynamic(load_task, launch, site_);
  }

  void launch_replacement(Handle subset) {
    const DynamicAccess access{field_, subset, Privilege::read_write};
    const std::string bytes = storage::encode(replacement_);
    runtime_.launch_dynamic(replacement_task, {.accesses = {&access, 1}, .arguments = std::as_bytes(std::span(bytes))},
                            site_);
  }

  Runtime& runtime_;
  Handle field_;
  LoadArguments arguments_;
  Replacement replacement_;
  CallSite site_;
  std::vector<Subset> pieces_;
  Future<std::vector<std::uint32_t>> are_loaded_;
};

}  // namespace

StoreDescription Runtime::describe_store(std::string_view path, CallSite site) {
  const StoreView view = fetch_store_view(*this, *frontend_, path, site);
  zarr::Store store;
  call_with_store_errors("describe_store", site, path, [&] { store = parse_store_view(view); });
  StoreDescription description{store.attributes, {}};
  for (const zarr::Array& array : store.arrays) description.shapes[array.name] = array.shape;
  return description;
}

Attributes Runtime::load_fields(std::string_view path, const std::vector<NamedField>& named_fields, CallSite site) {
  const std::vector<NamedField> fields = arrange_grid_fields(*frontend_, named_fields);
  const StoreView view = fetch_store_view(*this, *frontend_, path, site);
  zarr::Store store;
  std::vector<MatchedArray> arrays;
  call_with_store_errors("load_fields", site, path, [&] {
    store = parse_store_view(view);
    for (const NamedField& field : fields) arrays.push_back(match_array(*frontend_, store, field, view.is_legacy()));
  });
  std::vector<std::string> stamps;
  if (!view.is_legacy()) {
    std::vector<std::string> names{std::string(path)};
    std::ranges::transform(fields, std::back_inserter(names), &NamedField::name);
    const std::string bytes = storage::encode(names);
    const DynamicFuture lists = launch_dynamic(
        stamp_task, {.arguments = std::as_bytes(std::span(bytes)), .placement = coordinator_placement}, site);
    stamps = storage::decode<std::vector<std::string>>(wait_dynamic(lists, site));
  }
  std::vector<ArrayLoad> loads;
  for (std::size_t index = 0; index < fields.size(); ++index) {
    StoreView array_view{{*view.metadata.find(fields[index].name + "/.zarray")}, view.modification_time, ""};
    if (!stamps.empty()) array_view.metadata[stamps_key] = std::move(stamps[index]);
    loads.emplace_back(*this, *frontend_, fields[index], arrays[index], LoadArguments{std::string(path), array_view},
                       site);
  }
  for (ArrayLoad& load : loads) load.finish_load();
  loads.clear();
  frontend_->call_backend([](Backend& backend) { return backend.request_checkpoint({}, true); });
  frontend_->has_loaded_store = true;
  return store.attributes;
}

}  // namespace reprise
