// Only tasks read a store, and the program learns about it from their results. So all nodes decide alike, and a resume
// needs the store no longer.
#include <fmt/format.h>
#include <fmt/ranges.h>
#include <sys/stat.h>

#include <algorithm>
#include <bit>
#include <cmath>
#include <iterator>
#include <nlohmann/json.hpp>
#include <numeric>
#include <set>
#include <sstream>

#include "checkpoint/format.hpp"
#include "encoding/scalars.hpp"
#include "history/store_documents.hpp"
#include "runtime/cell_mask.hpp"
#include "runtime/store_layout.hpp"
#include "runtime/time_means.hpp"
#include "zarr/chunk_reader.hpp"
#include "zarr/store_files.hpp"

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

struct RecordArguments {
  std::string path;
  std::int64_t record = 0;
  static auto get_fields(auto& self) { return std::tie(self.path, self.record); }
};

/// The bytes of the scalars that stand for a missing value in a store, and of the one that does in the field.
struct Replacement {
  std::vector<std::string> missing_values;
  std::string marker;
  static auto get_fields(auto& self) { return std::tie(self.missing_values, self.marker); }
};

/// How the integers of an array become the floating-point numbers of its field.
struct Unpacking : cf::Encoding {
  std::uint64_t scale_factor_bits = 0;
  std::uint64_t add_offset_bits = 0;
  std::string marker;  ///< The bytes of a missing value in the field, which also tell its precision.
  static auto get_fields(auto& self) {
    return std::tie(self.decoded_type, self.missing_values, self.scale_factor_bits, self.add_offset_bits, self.marker);
  }
};

}  // namespace storage

namespace {

using storage::LoadArguments;
using storage::Replacement;
using storage::StoreView;

constexpr Placement coordinator_placement{0, 1};

constexpr const char* stamps_key = "stamps";
/// The entry of the metadata in LoadArguments with the decimal index of the record. Absent for a whole array.
constexpr const char* record_key = "record";
/// Likewise, with the encoded Unpacking.
constexpr const char* unpacking_key = "unpacking";
/// Likewise, with the encoded CellMask.
constexpr const char* cell_mask_key = "cell-mask";
/// Likewise, with that of the grid from which the array was saved.
constexpr const char* saved_mask_key = "saved-mask";

/// Tells a chunk from another version of it on another machine. An array's stamps are sorted.
struct ChunkStamp {
  std::uint64_t name_hash = 0;
  std::int64_t size = 0;
  std::int64_t modification_time = 0;  ///< 0 if the file is missing.
  auto operator<=>(const ChunkStamp&) const = default;
};

/// The only stamp of an array that node 0 cannot list. That node then reads all chunks, and reports the error.
constexpr std::uint64_t unlisted_hash = 0;

struct DifferentChunk {};

ChunkStamp read_chunk_stamp(const Path& store, const std::string& name) {
  struct stat status {};
  stat(zarr::get_chunk_path(store, name).c_str(), &status);
  return {detail::hash_name(name), status.st_size, status.st_mtim.tv_sec * 1'000'000'000 + status.st_mtim.tv_nsec};
}

/// Returns the sorted stamps of the chunks that `list_names` returns, as bytes.
std::string encode_chunk_stamps(const Path& store, const std::function<std::vector<std::string>()>& list_names) {
  std::vector<ChunkStamp> stamps;
  try {
    for (const std::string& name : list_names()) stamps.push_back(read_chunk_stamp(store, name));
  } catch (const std::exception&) {
    stamps = {ChunkStamp{unlisted_hash}};
  }
  std::ranges::sort(stamps);
  return std::string(view_elements(stamps));
}

template <class T>
void set_encoded_result(const TaskContext& context, const T& value) {
  const std::string bytes = storage::encode(value);
  context.set_result(std::as_bytes(std::span(bytes)));
}

/// The arguments are the path of the store and the names of arrays. Returns the stamps of each array.
void list_chunk_stamps(const TaskContext& context) {
  const auto names = storage::decode<std::vector<std::string>>(view_elements(context.get_arguments()));
  const Path store = names.front();
  std::vector<std::string> lists;
  for (const std::string& name : std::span(names).subspan(1)) {
    lists.push_back(encode_chunk_stamps(store, [&] {
      std::vector<std::string> chunk_names;
      for (const Path& path : zarr::list_chunk_entries(store / name))
        chunk_names.push_back(path.lexically_relative(store));
      return chunk_names;
    }));
  }
  set_encoded_result(context, lists);
}

zarr::Array parse_loaded_array(const LoadArguments& arguments) {
  const zarr::MetadataFiles& metadata = arguments.view.metadata;
  const zarr::Array array = zarr::parse_metadata(metadata).arrays.at(0);
  const auto record = metadata.find(record_key);
  return record == metadata.end() ? array : zarr::select_record(array, std::stoll(record->second));
}

/// The arguments are the LoadArguments of each array. Returns the stamps of the files that they read, and lists no
/// directory.
void list_record_stamps(const TaskContext& context) {
  std::vector<std::string> lists;
  for (const LoadArguments& load :
       storage::decode<std::vector<LoadArguments>>(view_elements(context.get_arguments()))) {
    const Path store = load.path;
    lists.push_back(encode_chunk_stamps(store, [&] {
      const zarr::Array array = parse_loaded_array(load);
      std::set<std::string> names;
      for (std::size_t chunk = 0; chunk < array.get_chunk_count(); ++chunk) names.insert(array.get_chunk_name(chunk));
      std::erase_if(names,
                    [&](const std::string& name) { return !zarr::check_existence(zarr::get_chunk_path(store, name)); });
      return std::vector(names.begin(), names.end());
    }));
  }
  set_encoded_result(context, lists);
}

StoreView read_view(const Path& path, std::optional<std::int64_t> record) {
  StoreView view;
  try {
    view = {zarr::read_metadata(path, record), 0, ""};
    view.metadata[zarr::all_conventions_key] = "";
  } catch (const Error& error) {
    view.error = error.what();
  }
  return view;
}

void read_store_view(const TaskContext& context) {
  set_encoded_result(context, read_view(view_elements(context.get_arguments()), std::nullopt));
}

void read_record_view(const TaskContext& context) {
  const auto arguments = storage::decode<storage::RecordArguments>(view_elements(context.get_arguments()));
  set_encoded_result(context, read_view(arguments.path, arguments.record));
}

void read_packed_piece(const zarr::Array& array, const zarr::Box& box, const storage::Unpacking& unpacking,
                       std::span<std::byte> destination, const zarr::ChunkSource& open_file) {
  const std::size_t size = unpacking.marker.size();
  std::vector<double> numbers(destination.size() / size);
  std::string scalars(numbers.size() * array.get_scalar_size(), '\0');
  zarr::read_piece(array, box, std::as_writable_bytes(std::span(scalars)), open_file);
  cf::decode_numbers(
      scalars, unpacking,
      {std::bit_cast<double>(unpacking.scale_factor_bits), std::bit_cast<double>(unpacking.add_offset_bits)}, numbers);
  for (std::size_t index = 0; index < numbers.size(); ++index) {
    if (std::isnan(numbers[index])) {
      std::memcpy(&destination[index * size], unpacking.marker.data(), size);
    } else if (size == sizeof(float)) {
      detail::store_value(&destination[index * size], static_cast<float>(numbers[index]));
    } else {
      detail::store_value(&destination[index * size], numbers[index]);
    }
  }
}

/// Copies the `values` of `cells` to those that are `elements` of the field, unless the saved grid had omitted them.
void copy_masked_values(const zarr::MetadataFiles& metadata, std::span<const ElementRange> cells,
                        std::span<const std::byte> values, std::size_t element_size, std::span<std::byte> elements) {
  const auto find_mask = [&](const char* key) {
    return metadata.contains(key) ? std::optional(storage::decode<storage::CellMask>(metadata.at(key))) : std::nullopt;
  };
  const auto select_elements = [&, mask = find_mask(cell_mask_key)](std::span<const std::byte> source,
                                                                    std::size_t size) {
    std::vector<std::byte> selected(elements.size() / element_size * size);
    mask ? mask->select_elements(cells, source, size, selected) : void(std::ranges::copy(source, selected.begin()));
    return selected;
  };
  const std::vector<std::byte> loaded = select_elements(values, element_size);
  const auto saved_mask = find_mask(saved_mask_key);
  if (!saved_mask) return void(std::ranges::copy(loaded, elements.begin()));
  const std::vector<std::byte> is_filled =
      select_elements(saved_mask->find_filled_cells(cells, values, element_size), 1);
  for (std::size_t index = 0; index < is_filled.size(); ++index) {
    if (is_filled[index] == std::byte{0})
      std::memcpy(&elements[index * element_size], &loaded[index * element_size], element_size);
  }
}

/// Returns 0 if this node does not see the same chunks as node 0.
void load_piece(const TaskContext& context) {
  auto arguments = storage::decode<LoadArguments>(view_elements(context.get_arguments()));
  const Path path = arguments.path;
  const auto stamp_bytes = arguments.view.metadata.extract(stamps_key);
  const auto stamps = detail::decode_result<std::vector<ChunkStamp>>(stamp_bytes ? stamp_bytes.mapped() : "");
  const auto open_file = [&](const std::string& name) {
    if (stamps == std::vector{ChunkStamp{unlisted_hash}}) throw DifferentChunk{};
    const ChunkStamp stamp = read_chunk_stamp(path, name);
    const auto expected = std::ranges::lower_bound(stamps, stamp.name_hash, {}, &ChunkStamp::name_hash);
    const bool is_listed = expected != stamps.end() && expected->name_hash == stamp.name_hash;
    if (stamp_bytes && stamp != (is_listed ? *expected : ChunkStamp{stamp.name_hash})) throw DifferentChunk{};
    try {
      return zarr::open_chunk_file(path, name);
    } catch (const std::exception& error) {
      if (stamp_bytes) throw DifferentChunk{};
      throw Error(error.what());
    }
  };
  std::uint32_t is_loaded = 0;
  const std::span destination(static_cast<std::byte*>(context.views[0].data),
                              context.views[0].size * context.access_types[0].element.size);
  try {
    zarr::Array array = parse_loaded_array(arguments);
    std::optional<storage::Unpacking> unpacking;
    if (const auto entry = arguments.view.metadata.find(unpacking_key); entry != arguments.view.metadata.end())
      unpacking = storage::decode<storage::Unpacking>(entry->second);
    array.component_count =
        context.access_types[0].element.size / (unpacking ? unpacking->marker.size() : array.get_scalar_size());
    if (std::error_code ignored; !exists(array.format == zarr::Format::netcdf ? path : path / array.name, ignored))
      throw DifferentChunk{};
    const std::size_t piece = arguments.first_piece + context.point;
    if (arguments.view.is_legacy()) {
      zarr::read_range(array, piece * arguments.scalars_per_piece, destination, open_file);
    } else {
      const zarr::PieceLayout layout(array, arguments.scalars_per_piece);
      const zarr::Box box = layout.get_box(piece);
      const auto read_values = [&](std::span<std::byte> values) {
        unpacking ? read_packed_piece(array, box, *unpacking, values, open_file)
                  : zarr::read_piece(array, box, values, open_file);
      };
      const auto mask = arguments.view.metadata.find(cell_mask_key);
      if (mask == arguments.view.metadata.end() && !arguments.view.metadata.contains(saved_mask_key)) {
        read_values(destination);
      } else if (!destination.empty()) {
        const std::size_t element_size = context.access_types[0].element.size;
        std::vector<std::byte> values(
            std::reduce(box.shape.begin(), box.shape.end(), element_size / array.component_count, std::multiplies()));
        read_values(values);
        copy_masked_values(arguments.view.metadata, layout.list_elements(piece), values, element_size, destination);
      }
    }
    is_loaded = 1;
  } catch (const DifferentChunk&) {  // Node 0 loads the piece.
  } catch (const Error& error) {
    throw Error(fmt::format("'{}': {}", arguments.path, error.what()));
  }
  context.set_result(std::as_bytes(std::span(&is_loaded, 1)));
}

std::span<char> get_view_bytes(const TaskContext& context) {
  return {static_cast<char*>(context.views[0].data), context.views[0].size * context.access_types[0].element.size};
}

void replace_missing_values(const TaskContext& context) {
  const auto replacement = storage::decode<Replacement>(view_elements(context.get_arguments()));
  cf::replace_missing_values(get_view_bytes(context), replacement.missing_values, replacement.marker);
}

/// The arguments are the data type and the marker.
void replace_nans(const TaskContext& context) {
  const auto arguments = storage::decode<std::vector<std::string>>(view_elements(context.get_arguments()));
  reprise::replace_nans(arguments.at(0), get_view_bytes(context), arguments.at(1));
}

constexpr TaskType nan_replacement_task = define_internal_task("replace_nans", replace_nans);
constexpr TaskType replacement_task = define_internal_task("replace_missing_values", replace_missing_values);
constexpr TaskType store_view_task = define_internal_task("describe_store", read_store_view, ElementType{});
constexpr TaskType stamp_task = define_internal_task("list_chunks", list_chunk_stamps, ElementType{});
constexpr TaskType record_view_task = define_internal_task("describe_record", read_record_view, ElementType{});
constexpr TaskType record_stamp_task = define_internal_task("list_record_chunks", list_record_stamps, ElementType{});
constexpr TaskType load_task = define_internal_task("load_fields", load_piece, element_type_of<std::uint32_t>);

/// The program may have saved the store. Until the result is destroyed, a resume also waits for the earlier outputs.
[[nodiscard]] auto begin_store_read(detail::Frontend& frontend) {
  absl::Cleanup end_read = [&frontend] { frontend.is_reading_store = false; };
  frontend.call_backend([&](Backend& backend) {
    frontend.is_reading_store = true;
    backend.flush_outputs();
  });
  return end_read;
}

/// Runs `task` on node 0, and waits for its encoded result.
template <class Result>
Result fetch_result(Runtime& runtime, const TaskType& task, std::string_view arguments, CallSite site) {
  const DynamicFuture result = runtime.launch_dynamic(
      task, {.arguments = std::as_bytes(std::span(arguments)), .placement = coordinator_placement}, site);
  return storage::decode<Result>(runtime.wait_dynamic(result, site));
}

StoreView fetch_store_view(Runtime& runtime, std::string_view path, std::optional<std::int64_t> record, CallSite site) {
  if (!record) return fetch_result<StoreView>(runtime, store_view_task, path, site);
  const storage::RecordArguments arguments{std::string(path), *record};
  return fetch_result<StoreView>(runtime, record_view_task, storage::encode(arguments), site);
}

zarr::Store parse_store_view(const StoreView& view) {
  if (!view.error.empty()) throw Error(view.error);
  zarr::Store store = zarr::parse_metadata(view.metadata);
  if (!view.is_legacy()) return store;
  for (zarr::Array& array : store.arrays) {
    if (array.data_type == "|b1" || array.data_type == "|i1") array.data_type = "|u1";
    array.is_foreign = false;
    array.encoding.missing_values.clear();
  }
  return store;
}

/// Whether the bytes of `array` mean the same values in the field that `expected` describes.
bool has_compatible_type(const zarr::Array& array, const zarr::Array& expected) {
  const bool are_bytes = array.get_scalar_size() == 1 && expected.get_scalar_size() == 1;
  return array.data_type == expected.data_type || (are_bytes && (expected.is_untyped || array.data_type == "|b1"));
}

/// Throws Error if both arrays of bytes describe their elements, and differ in the types or in a member's offset.
void check_element_description(const zarr::Array& array, const zarr::Array& expected) {
  const std::string type = array.get_text_attribute(zarr::element_type_attribute);
  const std::string expected_type = expected.get_text_attribute(zarr::element_type_attribute);
  const auto is_raw = [](const std::string& text) { return text.empty() || text == "|u1"; };
  if (array.data_type != "|u1" || is_raw(type) || is_raw(expected_type)) return;
  if (type != expected_type)
    throw Error(fmt::format("\"{}\" has the type {}, but the field has {}", array.name, type, expected_type));
  const auto list_members = [](const zarr::Array& described) {
    std::istringstream words(described.get_text_attribute(zarr::member_names_attribute));
    return std::set<std::string>(std::istream_iterator<std::string>(words), {});
  };
  const auto get_name = [](const std::string& member) { return member.substr(0, member.rfind('@')); };
  const std::set<std::string> members = list_members(array);
  const std::set<std::string> expected_members = list_members(expected);
  for (const std::string& member : members) {
    if (expected_members.contains(member)) continue;
    for (const std::string& moved : expected_members) {
      if (!members.contains(moved) && get_name(moved) == get_name(member))
        throw Error(fmt::format("\"{}\" has the member {}, but the field has {}", array.name, member, moved));
    }
  }
}

[[noreturn]] void refuse_unknown_writer(const zarr::Array& array) {
  throw Error(fmt::format(
      "the metadata of \"{0}\" has been reformatted, and its fill_value, missing_value or _Unsigned applies only if "
      "save_fields did not write it; restore the store, or add \"dimension_separator\": \".\" to {0}/.zarray to decode "
      "it as xarray does",
      array.name));
}

struct MatchedArray {
  zarr::Array array;
  Replacement replacement;
  std::optional<storage::Unpacking> unpacking{};
};

/// Returns the subject of an error about the shape of `array`.
std::string format_array_name(const zarr::Array& array) {
  if (!array.record) return fmt::format("\"{}\"", array.name);
  const std::string& dimension = array.record->dimension;
  return fmt::format("a record of \"{}\" along its leading dimension{}", array.name,
                     dimension.empty() ? "" : " \"" + dimension + '"');
}

/// Throws Error if the records of `arrays` are along dimensions of different names.
void check_record_dimensions(const std::vector<MatchedArray>& arrays) {
  const zarr::Array* first = nullptr;
  for (const auto& [array, replacement, unpacking] : arrays) {
    if (array.record->dimension.empty()) continue;
    if (first == nullptr) first = &array;
    if (array.record->dimension == first->record->dimension) continue;
    throw Error(fmt::format(R"("{}" has the leading dimension "{}", but "{}" has "{}"; load them in separate calls)",
                            first->name, first->record->dimension, array.name, array.record->dimension));
  }
}

/// Returns nothing unless `array` has packed integers, and the field that `expected` describes has unpacked numbers.
std::optional<storage::Unpacking> plan_unpacking(zarr::Array array, const zarr::Array& expected) {
  if (!cf::is_packed(array.attributes) || cf::is_packed(expected.attributes) || array.is_writer_unknown ||
      (array.data_type[1] != 'i' && array.data_type[1] != 'u') ||
      (expected.data_type != "<f4" && expected.data_type != "<f8"))
    return std::nullopt;
  if (!array.is_foreign) zarr::add_implicit_missing_values(array);
  const cf::Packing packing = cf::parse_packing(array.name, array.data_type, array.attributes);
  return storage::Unpacking{array.encoding, std::bit_cast<std::uint64_t>(packing.scale_factor),
                            std::bit_cast<std::uint64_t>(packing.add_offset),
                            zarr::find_missing_marker(expected).value()};
}

/// Returns the array of `store` for `field`, or its `record`. Throws Error unless it has the field's type and shape.
MatchedArray match_array(const detail::Frontend& frontend, const zarr::Store& store, const NamedField& field,
                         std::optional<std::int64_t> record, bool is_legacy) {
  zarr::Array expected = describe_field(frontend, field);
  zarr::Array array = zarr::get_array(store, field.name);
  zarr::check_readable(array);
  if (record) {
    array = zarr::select_record(array, *record);
    const std::string& dimension = array.record->dimension;
    if (!dimension.empty() && std::ranges::count(field.dimensions, dimension) != 0) {
      throw Error(fmt::format(R"("{}" has no record dimension: its leading dimension "{}" is one of the field)",
                              field.name, dimension));
    }
  }
  if (!array.is_foreign && array.data_type == "|u1" && !array.attributes.contains(zarr::element_type_attribute))
    expected = describe_untyped_field(frontend, field);
  if (array.is_writer_unknown && array.encoding.decoded_type != array.data_type) refuse_unknown_writer(array);
  if (array.is_foreign) array.data_type = array.encoding.decoded_type;
  check_element_description(array, expected);
  const auto unpacking = is_legacy ? std::nullopt : plan_unpacking(array, expected);
  if (!unpacking && !has_compatible_type(array, expected)) {
    throw Error(
        fmt::format("\"{}\" has the type {}, but the field has {}", field.name, array.data_type, expected.data_type));
  }
  const bool has_components =
      expected.component_count == 1 || (!array.shape.empty() && array.shape.back() == expected.component_count);
  if (field.shape.empty() ? array.get_scalar_count() != expected.get_scalar_count() || !has_components
                          : array.shape != expected.shape) {
    throw Error(fmt::format("{} has the shape ({}), but the field has ({})", format_array_name(array),
                            fmt::join(array.shape, ", "), fmt::join(expected.shape, ", ")));
  }
  for (std::size_t index = 0; index < field.dimensions.size(); ++index) {
    const auto dimension = std::ranges::find(array.dimensions, field.dimensions[index]);
    if (dimension == array.dimensions.end() ||
        (index < array.dimensions.size() && array.dimensions[index] == *dimension))
      continue;
    throw Error(fmt::format("{} has the dimensions ({}), but the field has ({})", format_array_name(array),
                            fmt::join(array.dimensions, ", "), fmt::join(field.dimensions, ", ")));
  }
  if (!unpacking && (array.is_foreign || cf::is_packed(array.attributes)))
    cf::check_packing(field.name, array.attributes, field.attributes, !is_legacy);
  std::vector<ElementRange> ranges = field.order;
  std::erase_if(ranges, [](ElementRange range) { return range.begin == range.end; });
  std::ranges::sort(ranges, {}, &ElementRange::begin);
  const auto overlap =
      std::ranges::adjacent_find(ranges, [](ElementRange left, ElementRange right) { return right.begin < left.end; });
  if (overlap != ranges.end()) {
    throw Error(fmt::format("the order of \"{}\" has the element {} twice", field.name, std::next(overlap)->begin));
  }
  array.component_count = expected.component_count;
  if (unpacking) return {array, {}, unpacking};
  array.encoding.is_nan_missing &= field.attributes.contains("_FillValue");
  if (array.encoding.missing_values.empty() && !array.encoding.is_nan_missing) return {array, {}};
  Replacement replacement{array.encoding.missing_values, zarr::find_missing_marker(expected).value_or("")};
  std::erase_if(replacement.missing_values,
                [&](const std::string& value) { return replacement.marker.empty() || value == replacement.marker; });
  array.encoding.is_nan_missing &=
      replacement.marker != zarr::find_missing_marker({.name = array.name, .data_type = array.data_type});
  if (array.is_writer_unknown && (array.encoding.is_nan_missing || !replacement.missing_values.empty()))
    refuse_unknown_writer(array);
  return {array, replacement};
}

/// Returns the tiles that save_fields, or a history, has omitted from the array. A program
/// without a masked grid, such as one that analyzes a history, gets the fill values of a record.
std::optional<storage::CellMask> find_saved_mask(const MatchedArray& matched, bool has_masked_grid) {
  const zarr::Array& array = matched.array;
  std::string text = array.get_text_attribute(history::constant_omitted_tiles_attribute);
  const bool is_of_history = array.record || !text.empty();
  if (is_of_history ? !has_masked_grid : array.is_foreign || matched.unpacking) return std::nullopt;
  if (text.empty()) {
    text = history::select_omitted_tiles(array.get_text_attribute(history::omitted_tiles_attribute),
                                         array.get_text_attribute(history::later_omitted_tiles_attribute),
                                         array.record ? array.record->index : 0);
  }
  if (text.empty()) return std::nullopt;
  auto mask = storage::CellMask::parse_attribute(text, array.get_scalar_size() * array.component_count);
  if (!mask || !is_of_history) return mask;
  // Another program may have kept the attribute for a part of the grid.
  if (std::ranges::search(array.shape, std::array{mask->y_cuts.back(), mask->x_cuts.back()}).empty())
    return std::nullopt;
  if (matched.unpacking) mask->fill_value = matched.unpacking->marker;
  return mask;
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
    if (match.array.encoding.is_nan_missing) nan_arguments_ = {match.array.data_type, replacement_.marker};
    arguments_.scalars_per_piece = zarr::choose_piece_size(match.array);
    const ElementOrder order(frontend, field);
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
      if (!replacement_.missing_values.empty())
        launch_replacement(replacement_task, piece, storage::encode(replacement_));
      if (!nan_arguments_.empty()) launch_replacement(nan_replacement_task, piece, storage::encode(nan_arguments_));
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

  void launch_replacement(const TaskType& task, std::size_t piece, const std::string& arguments) {
    const DynamicAccess access{field_, pieces_[piece].handle, Privilege::read_write};
    runtime_.launch_dynamic(task, {.accesses = {&access, 1}, .arguments = std::as_bytes(std::span(arguments))}, site_);
  }

  Runtime& runtime_;
  Handle field_;
  LoadArguments arguments_;
  Replacement replacement_;
  std::vector<std::string> nan_arguments_;  ///< Empty if NaNs stay.
  CallSite site_;
  std::vector<Subset> pieces_;
  Future<std::vector<std::uint32_t>> are_loaded_;
};

LoadArguments create_load_arguments(std::string_view path, const StoreView& view, const std::string& name,
                                    std::optional<std::int64_t> record) {
  StoreView array_view{{*view.metadata.find(name + "/.zarray")}, view.modification_time, ""};
  if (const auto writer = view.metadata.find(name + zarr::writer_suffix); writer != view.metadata.end())
    array_view.metadata.insert(*writer);
  if (record) array_view.metadata[record_key] = std::to_string(*record);
  return {std::string(path), array_view};
}

Attributes load_arrays(Runtime& runtime, detail::Frontend& frontend, std::string_view path,
                       const std::vector<NamedField>& named_fields, std::optional<std::int64_t> record, CallSite site) {
  const std::vector<NamedField> fields = arrange_grid_fields(frontend, named_fields);
  auto end_read = begin_store_read(frontend);
  const StoreView view = fetch_store_view(runtime, path, record, site);
  zarr::Store store;
  std::vector<MatchedArray> arrays;
  call_with_store_errors("load_fields", site, path, [&] {
    store = parse_store_view(view);
    for (const NamedField& field : fields)
      arrays.push_back(match_array(frontend, store, field, record, view.is_legacy()));
    if (record) check_record_dimensions(arrays);
  });
  std::vector<LoadArguments> arguments;
  std::vector<std::string> names{std::string(path)};
  for (const NamedField& field : fields) {
    arguments.push_back(create_load_arguments(path, view, field.name, record));
    if (const auto& unpacking = arrays[arguments.size() - 1].unpacking)
      arguments.back().view.metadata[unpacking_key] = storage::encode(*unpacking);
    if (const GhostLayout* grid = find_masked_grid(frontend, field.field))
      arguments.back().view.metadata[cell_mask_key] = storage::encode(storage::CellMask::create_for_grid(*grid));
    call_with_store_errors("load_fields", site, path, [&] {
      if (const auto mask = find_saved_mask(arrays[arguments.size() - 1], frontend.has_masked_grid))
        arguments.back().view.metadata[saved_mask_key] = storage::encode(*mask);
    });
    names.push_back(field.name);
  }
  std::vector<std::string> stamps;
  if (!view.is_legacy()) {
    const bool is_listed = !record && (arrays.empty() || arrays.front().array.format != zarr::Format::netcdf);
    stamps =
        fetch_result<std::vector<std::string>>(runtime, is_listed ? stamp_task : record_stamp_task,
                                               is_listed ? storage::encode(names) : storage::encode(arguments), site);
  }
  std::vector<ArrayLoad> loads;
  for (std::size_t index = 0; index < fields.size(); ++index) {
    if (!stamps.empty()) arguments[index].view.metadata[stamps_key] = std::move(stamps[index]);
    loads.emplace_back(runtime, frontend, fields[index], arrays[index], std::move(arguments[index]), site);
  }
  for (ArrayLoad& load : loads) load.finish_load();
  loads.clear();
  std::move(end_read).Invoke();
  // A reader counts as unfinished while an earlier transfer is pending, and a change of its file then restarts the run.
  frontend.call_backend([](Backend& backend) { backend.wait_for_outputs(Duration::zero(), true); });
  frontend.call_backend([](Backend& backend) { return backend.request_checkpoint({}, true); });
  frontend.has_loaded_store = true;
  return store.attributes;
}

}  // namespace

StoreDescription Runtime::describe_store(std::string_view path, CallSite site) {
  const auto end_read = begin_store_read(*frontend_);
  const StoreView view = fetch_store_view(*this, path, std::nullopt, site);
  zarr::Store store;
  call_with_store_errors("describe_store", site, path, [&] { store = parse_store_view(view); });
  StoreDescription description{store.attributes, {}};
  for (const zarr::Array& array : store.arrays) description.shapes[array.name] = array.shape;
  return description;
}

Attributes Runtime::load_fields(std::string_view path, const std::vector<NamedField>& named_fields, CallSite site) {
  return load_with_means(*this, *frontend_, path, named_fields, site, [&](const std::vector<NamedField>& fields) {
    return load_arrays(*this, *frontend_, path, fields, std::nullopt, site);
  });
}

Attributes Runtime::load_fields(std::string_view path, const std::vector<NamedField>& named_fields, std::int64_t record,
                                CallSite site) {
  return load_with_means(*this, *frontend_, path, named_fields, site, [&](const std::vector<NamedField>& fields) {
    return load_arrays(*this, *frontend_, path, fields, record, site);
  });
}

}  // namespace reprise
