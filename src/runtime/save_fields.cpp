// A store is saved by a single index launch, so no checkpoint falls inside it. Each point writes at most one chunk of
// each array, at the home of the first of them.
#include <fmt/format.h>

#include <algorithm>
#include <deque>

#include "checkpoint/format.hpp"
#include "history/store_documents.hpp"
#include "runtime/cell_mask.hpp"
#include "runtime/store_layout.hpp"
#include "runtime/time_means.hpp"

namespace reprise {
namespace storage {

struct SavedArray : zarr::Array {
  static auto get_fields(auto& self) { return std::tie(self.name, self.data_type, self.shape, self.chunk_shape); }
};

struct SaveArguments {
  std::uint64_t point_count = 1;
  std::vector<SavedArray> arrays;
  zarr::MetadataFiles metadata;
  std::deque<std::string> expanded_chunks{};  ///< Only in a task.
  static auto get_fields(auto& self) { return std::tie(self.point_count, self.arrays, self.metadata); }
};

}  // namespace storage

namespace {

/// After an array's name, the entry of the metadata with its encoded CellMask. It is not a file.
constexpr const char* mask_suffix = "/.mask";

void list_files(const TaskContext& context, std::string_view encoded_arguments) {
  auto& part = *static_cast<DirectoryPart*>(context.user_data);
  const auto arguments =
      std::make_shared<storage::SaveArguments>(storage::decode<storage::SaveArguments>(encoded_arguments));
  part.owner = arguments;
  part.point_count = arguments->point_count;
  if (context.point == 0) {
    zarr::add_reader_attributes(arguments->metadata);
    for (const auto& [name, text] : arguments->metadata) {
      if (!name.ends_with(mask_suffix)) part.files.push_back({name, text});
    }
  }
  for (std::size_t index = 0; index < context.views.size(); ++index) {
    const storage::SavedArray& array = arguments->arrays[index];
    const std::optional<std::size_t> chunk = find_point_chunk(array, context.point, {0, part.point_count});
    if (!chunk) continue;
    const std::size_t element_size = context.access_types[index].element.size;
    std::string_view bytes(static_cast<const char*>(context.views[index].data),
                           context.views[index].size * element_size);
    if (const auto mask = arguments->metadata.find(array.name + mask_suffix); mask != arguments->metadata.end())
      bytes = arguments->expanded_chunks.emplace_back(
          expand_masked_chunk(array, *chunk, mask->second, bytes, element_size));
    part.files.push_back({array.get_chunk_name(*chunk), bytes, array.get_chunk_bytes() - bytes.size()});
  }
}

void list_store_files(const TaskContext& context) { list_files(context, view_elements(context.get_arguments())); }
void list_files_of_closure(const TaskContext& context) {
  list_files(context, *static_cast<const std::string*>(context.get_closure()));
}

constexpr TaskType save_task = define_internal_task("save_fields", list_store_files);
constexpr TaskType closure_save_task = define_internal_task("save_fields", list_files_of_closure);

/// The arguments with which Reprise 0.4.0 saved `fields`: it took big-endian numbers for bytes, and described no
/// element.
std::string encode_untyped_arguments(const detail::Frontend& frontend, const std::vector<NamedField>& fields,
                                     zarr::Store store, std::uint64_t point_count) {
  storage::SaveArguments arguments{point_count, {}, {}};
  for (std::size_t index = 0; index < fields.size(); ++index) {
    if (fields[index].is_big_endian) store.arrays[index] = describe_untyped_field(frontend, fields[index]);
    erase_element_description(store.arrays[index]);
    arguments.arrays.push_back({store.arrays[index]});
  }
  arguments.metadata = zarr::format_metadata(store);
  return storage::encode(arguments);
}

/// The metadata of `store` with history::omitted_tiles_attribute, or none if no field has omitted tiles.
zarr::MetadataFiles format_masked_metadata(const detail::Frontend& frontend, const std::vector<NamedField>& fields,
                                           zarr::Store store, bool should_convert_fill_values) {
  bool has_mask = false;
  for (std::size_t index = 0; index < fields.size(); ++index) {
    zarr::Array& array = store.arrays[index];
    const std::string mask = encode_cell_mask(frontend, fields[index].field, array);
    if (mask.empty()) continue;
    has_mask = true;
    array.attributes[history::omitted_tiles_attribute] =
        storage::decode<storage::CellMask>(mask).format_attribute(array.get_scalar_size() * array.component_count);
  }
  return has_mask ? zarr::format_metadata(store, should_convert_fill_values) : zarr::MetadataFiles();
}

}  // namespace

void Runtime::save_fields(std::string_view path, const std::vector<NamedField>& named_fields,
                          const Attributes& attributes, CallSite site) {
  const std::vector<NamedField> fields = arrange_grid_fields(*frontend_, add_mean_companions(*frontend_, named_fields));
  frontend_->check_usable();
  while (path.size() > 1 && path.ends_with('/')) path.remove_suffix(1);
  zarr::Store store{{}, attributes};
  storage::SaveArguments arguments;
  zarr::MetadataFiles masked_metadata;
  const auto describe_arrays = [&](bool is_legacy) {
    store.arrays.clear();
    for (const NamedField& field : fields)
      store.arrays.push_back(is_legacy ? describe_untyped_field(*frontend_, field) : describe_field(*frontend_, field));
    arguments.metadata = zarr::format_metadata(store, !is_legacy);
    masked_metadata = format_masked_metadata(*frontend_, fields, store, !is_legacy);
  };
  const bool is_legacy_call = is_replaying_legacy_call();
  call_with_store_errors("save_fields", site, path, [&] {
    if (!frontend_->accepts_netcdf_extension) zarr::check_store_extension(path);
    if (fields.size() > detail::max_access_count) {
      throw Error(fmt::format("{} fields exceed the limit of {}", fields.size(), detail::max_access_count));
    }
    try {
      describe_arrays(is_legacy_call);
    } catch (const Error&) {
      // The program of a resumed run cannot correct a description that Reprise 0.3 accepted: it is in the digest.
      if (frontend_->legacy_end_position == 0) throw;
      describe_arrays(true);
    }
  });
  for (const zarr::Array& array : store.arrays) {
    if (std::string mask = encode_cell_mask(*frontend_, fields[arguments.arrays.size()].field, array); !mask.empty())
      arguments.metadata[array.name + mask_suffix] = std::move(mask);
    arguments.arrays.push_back({array});
    arguments.point_count = std::max(arguments.point_count, array.get_chunk_count());
  }
  // The flag below is false in a process that has jumped over load_fields, so it must not decide where a fragment ends.
  flush_launches();
  // A recovery must not repeat a load_fields once its store may have been replaced.
  if (std::exchange(frontend_->has_loaded_store, false)) {
    frontend_->call_backend([](Backend& backend) { backend.wait_for_checkpoint(); });
  }

  const std::vector ranges(fields.size(), PointRange{0, arguments.point_count});
  const auto [accesses, lists] = create_chunk_accesses(*this, *frontend_, fields, store.arrays, ranges,
                                                       arguments.point_count, GridOrder::array, site);
  std::string encoded_arguments = storage::encode(arguments);
  // The digest must stay that of a run of 0.4.0, so the exact types travel in a closure, which it leaves out. So do
  // the omitted tiles, which 0.7.0 did not record.
  std::shared_ptr<const std::string> closure;
  for (const auto& [name, text] : masked_metadata) arguments.metadata[name] = text;
  if (!masked_metadata.empty()) closure = std::make_shared<std::string>(storage::encode(arguments));
  const auto has_element_type = [](const zarr::Array& array) {
    return array.attributes.contains(zarr::element_type_attribute);
  };
  if (std::ranges::any_of(fields, &NamedField::is_big_endian) || std::ranges::any_of(store.arrays, has_element_type)) {
    if (!closure) closure = std::make_shared<std::string>(encoded_arguments);
    try {
      encoded_arguments = encode_untyped_arguments(*frontend_, fields, store, arguments.point_count);
    } catch (const Error&) {  // No such run exists.
    }
  }
  launch_dynamic(closure ? closure_save_task : save_task,
                 {.accesses = accesses,
                  .arguments = std::as_bytes(std::span(encoded_arguments)),
                  .point_count = arguments.point_count,
                  .output_path = path,
                  .closure = closure},
                 site);
  for (const SubsetList list : lists) destroy(list, site);
}

}  // namespace reprise
