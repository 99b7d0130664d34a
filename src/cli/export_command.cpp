#include <fmt/format.h>

#include <algorithm>
#include <numeric>
#include <set>

#include "cli/checkpoint_commands.hpp"
#include "reprise/saved_checkpoint.hpp"
#include "zarr/zarr_format.hpp"

namespace reprise::cli {
namespace {

/// A field's name is any text and need not be unique, but an array's name is a file name.
std::string choose_array_name(const SavedField& field, std::set<std::string>& used_names) {
  std::string stem = field.name.empty() || field.name.size() > 200 ? fmt::format("field_{}", field.slot) : field.name;
  std::ranges::replace_if(
      stem, [](unsigned char character) { return character == '/' || character == '\\' || character < ' '; }, '_');
  if (stem[0] == '.') stem[0] = '_';
  std::string name = stem;
  for (int suffix = 2; !used_names.insert(name).second; ++suffix) name = fmt::format("{}_{}", stem, suffix);
  return name;
}

}  // namespace

void export_checkpoint(const std::string& run_directory, const std::string& name, const std::string& path) {
  const SavedCheckpoint checkpoint(run_directory, name);
  const std::vector<SavedField>& fields = checkpoint.get_fields();
  zarr::Store store;
  store.attributes = {{"checkpoint", checkpoint.get_name()},
                      {"task_count", static_cast<std::int64_t>(checkpoint.get_task_count())},
                      {"may_be_inside_step", std::int64_t{checkpoint.is_requested() ? 0 : 1}}};
  std::set<std::string> names;
  for (const SavedField& field : fields) {
    const std::size_t element_count = std::reduce(field.tile_sizes.begin(), field.tile_sizes.end()) / field.type.size;
    store.arrays.push_back(zarr::describe_array(choose_array_name(field, names), field.type, {element_count}));
  }
  zarr::write_store(path, store, [&](std::size_t index, ElementRange elements) {
    const SavedField& field = fields[index];
    return checkpoint.read_bytes(field, elements.begin * field.type.size, elements.end * field.type.size);
  });

  fmt::print("wrote {} fields of the checkpoint {} to {}\n", fields.size(), checkpoint.get_name(), path);
  if (!checkpoint.is_requested()) {
    fmt::print(stderr,
               "reprise: this checkpoint may lie inside a step, so that some tiles are a step ahead of others. "
               "Only requested and final checkpoints lie where the program chose\n");
  }
  if (!fields.empty() &&
      std::ranges::all_of(fields, [](const SavedField& field) { return field.name.empty() && field.type.size == 1; }))
    fmt::print(stderr,
               "reprise: checkpoint format version 1 has no field names or types; each array holds a field's bytes\n");
}

}  // namespace reprise::cli
