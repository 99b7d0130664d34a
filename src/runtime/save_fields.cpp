// A store is saved by a single index launch, so no checkpoint falls inside it. Each point writes at most one chunk of
// each array, at the home of the first of them.
#include <fmt/format.h>

#include <algorithm>

#include "checkpoint/format.hpp"
#include "runtime/store_layout.hpp"

namespace reprise {
namespace storage {

struct SavedArray : zarr::Array {
  static auto get_fields(auto& self) { return std::tie(self.name, self.data_type, self.shape, self.chunk_shape); }
};

struct SaveArguments {
  std::uint64_t point_count = 1;
  std::vector<SavedArray> arrays;
  zarr::MetadataFiles metadata;
  static auto get_fields(auto& self) { return std::tie(self.point_count, self.arrays, self.metadata); }
};

}  // namespace storage

namespace {

void list_files(const TaskContext& context, std::string_view encoded_arguments) {
  auto& part = *static_cast<DirectoryPart*>(context.user_data);
  const auto arguments =
      std::make_shared<storage::SaveArguments>(storage::decode<storage::SaveArguments>(encoded_arguments));
  part.owner = arguments;
  part.point_count = arguments->point_count;
  if (context.point == 0) {
    for (const auto& [name, text] : arguments->metadata) part.files.push_back({name, text});
  }
  for (std::size_t index = 0; index < context.views.size(); ++index) {
    const storage::SavedArray& array = arguments->arrays[index];
    const std::string_view bytes(static_cast<const char*>(context.views[index].data),
                                 context.views[index].size * context.access_types[index].element.size);
    if (bytes.empty()) continue;
    const std::size_t chunk = (context.point * array.get_chunk_count() + part.point_count - 1) / part.point_count;
    part.files.push_back({array.get_chunk_name(chunk), bytes, array.get_chunk_bytes() - bytes.size()});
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

/// Spreads the chunks evenly over the points, so that fields of different sizes have a point's chunks on one node.
SubsetList create_chunk_list(Runtime& runtime, detail::Frontend& frontend, const NamedField& field,
                             const zarr::Array& array, std::size_t point_count, CallSite site) {
  std::vector<Subset> subsets{register_subset(frontend, IndexSet())};
  std::vector<Subset> members(point_count, subsets.front());
  const ElementOrder order(field);
  const std::size_t chunk_count = array.get_chunk_count();
  const std::size_t length = array.get_chunk_length();
  for (std::size_t chunk = 0; chunk < chunk_count; ++chunk) {
    const ElementRange elements{chunk * length, std::min((chunk + 1) * length, array.get_element_count())};
    subsets.push_back(register_subset(frontend, order.find_field_elements({&elements, 1})));
    members[chunk * point_count / chunk_count] = subsets.back();
  }
  const SubsetList list = runtime.create_subset_list(members, site);
  for (const Subset subset : subsets) runtime.destroy(subset, site);
  return list;
}

}  // namespace

void Runtime::save_fields(std::string_view path, const std::vector<NamedField>& named_fields,
                          const Attributes& attributes, CallSite site) {
  const std::vector<NamedField> fields = arrange_grid_fields(*frontend_, named_fields);
  frontend_->check_usable();
  while (path.size() > 1 && path.ends_with('/')) path.remove_suffix(1);
  zarr::Store store{{}, attributes};
  storage::SaveArguments arguments;
  const auto describe_arrays = [&](bool is_legacy) {
    store.arrays.clear();
    for (const NamedField& field : fields)
      store.arrays.push_back(is_legacy ? describe_untyped_field(*frontend_, field) : describe_field(*frontend_, field));
    arguments.metadata = zarr::format_metadata(store, !is_legacy);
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
    arguments.arrays.push_back({array});
    arguments.point_count = std::max(arguments.point_count, array.get_chunk_count());
  }
  // The flag below is false in a process that has jumped over load_fields, so it must not decide where a fragment ends.
  flush_launches();
  // A recovery must not repeat a load_fields once its store may have been replaced.
  if (std::exchange(frontend_->has_loaded_store, false)) {
    frontend_->call_backend([](Backend& backend) { backend.wait_for_checkpoint(); });
  }

  std::vector<SubsetList> lists;
  std::vector<DynamicAccess> accesses;
  for (std::size_t index = 0; index < fields.size(); ++index) {
    const auto get_layout = [&](std::size_t array_index) {
      const zarr::Array& array = store.arrays[array_index];
      return std::pair(array.get_element_count(), array.get_chunk_length());
    };
    if (index == 0 || get_layout(index) != get_layout(index - 1) || fields[index].order != fields[index - 1].order) {
      lists.push_back(
          create_chunk_list(*this, *frontend_, fields[index], store.arrays[index], arguments.point_count, site));
    }
    accesses.push_back({fields[index].field, lists.back().handle, Privilege::read});
  }
  std::string encoded_arguments = storage::encode(arguments);
  // The digest must stay that of a run of 0.4.0, so the exact types travel in a closure, which it leaves out.
  std::shared_ptr<const std::string> closure;
  const auto has_element_type = [](const zarr::Array& array) {
    return array.attributes.contains(zarr::element_type_attribute);
  };
  if (std::ranges::any_of(fields, &NamedField::is_big_endian) || std::ranges::any_of(store.arrays, has_element_type)) {
    closure = std::make_shared<std::string>(encoded_arguments);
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
