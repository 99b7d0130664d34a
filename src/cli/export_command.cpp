#include <fmt/format.h>

#include <algorithm>
#include <numeric>
#include <set>

#include "cli/checkpoint_commands.hpp"
#include "data/ghost_layout.hpp"
#include "history/history_store.hpp"
#include "reprise/error.hpp"
#include "reprise/saved_checkpoint.hpp"
#include "runtime/cell_mask.hpp"
#include "zarr/zarr_format.hpp"

namespace reprise::cli {
namespace {

/// A field's name is any text and need not be unique, but an array's name is a file name. A derived name is never
/// one of `field_names`.
std::string choose_array_name(const SavedField& field, const std::set<std::string>& field_names,
                              std::set<std::string>& used_names) {
  std::string stem = field.name.empty() || field.name.size() > 200 ? fmt::format("field_{}", field.slot) : field.name;
  std::ranges::replace_if(
      stem, [](unsigned char character) { return character == '/' || character == '\\' || character < ' '; }, '_');
  if (stem[0] == '.') stem[0] = '_';
  std::string name = stem;
  const auto is_reserved = [&] { return name != field.name && field_names.contains(name); };
  for (int suffix = 2; is_reserved() || !used_names.insert(name).second; ++suffix)
    name = fmt::format("{}_{}", stem, suffix);
  return name;
}

/// Returns `cells` of a field on a grid, counted in the order of an ordinary array.
std::string read_grid_cells(const SavedCheckpoint& checkpoint, const SavedField& field, const GhostLayout& layout,
                            ElementRange cells) {
  std::vector<IndexRange> runs;
  layout.append_cells({cells.begin, cells.end}, runs);
  // The rows of one tile are read together, since they share their blocks.
  std::vector<IndexRange> sorted_runs = runs;
  std::ranges::sort(sorted_runs, {}, &IndexRange::begin);
  std::vector<IndexRange> spans;
  for (const IndexRange run : sorted_runs) append_run(spans, run);
  const std::size_t size = field.type.size;
  std::map<std::size_t, std::string> span_bytes;
  for (const IndexRange span : spans)
    span_bytes[span.begin] = checkpoint.read_bytes(field, span.begin * size, span.end * size);
  std::string bytes;
  for (const IndexRange run : runs) {
    const auto& [begin, content] = *std::prev(span_bytes.upper_bound(run.begin));
    bytes.append(content, (run.begin - begin) * size, run.get_size() * size);
  }
  return layout.has_omitted_tiles() ? storage::CellMask::create_for_grid(layout).expand_elements(cells, bytes, size)
                                    : bytes;
}

std::vector<std::size_t> get_shape(const SavedField& field) {
  if (field.axes.empty()) return {std::reduce(field.tile_sizes.begin(), field.tile_sizes.end()) / field.type.size};
  std::vector<std::size_t> shape(field.axes.size());
  std::ranges::transform(field.axes, shape.rbegin(), &GridAxis::cell_count);
  return shape;
}

/// An export replaces a store at `path`, but no checkpoint can restore the records of a history.
void check_export_path(const std::string& path) {
  bool is_history = false;
  try {
    is_history = history::HistoryStore(get_system_disk(), path).exists();
  } catch (const Error&) {              // It is another kind of store.
  } catch (const std::system_error&) {  // write_store() reports that.
  }
  if (is_history)
    throw Error(fmt::format("cannot export to '{}': it is a history of append_fields; choose another path", path));
}

}  // namespace

void export_checkpoint(const std::string& run_directory, const std::string& name, const std::string& path) {
  check_export_path(path);
  const SavedCheckpoint checkpoint(run_directory, name);
  const std::vector<SavedField>& fields = checkpoint.get_fields();
  zarr::Store store;
  store.attributes = {{"checkpoint", checkpoint.get_name()},
                      {"task_count", static_cast<std::int64_t>(checkpoint.get_task_count())},
                      {"may_be_inside_step", std::int64_t{checkpoint.is_requested() ? 0 : 1}}};
  std::set<std::string> field_names;
  for (const SavedField& field : fields) field_names.insert(field.name);
  std::set<std::string> names;
  for (const SavedField& field : fields) {
    store.arrays.push_back(
        zarr::describe_array(choose_array_name(field, field_names, names), field.type, get_shape(field)));
  }
  std::map<std::size_t, GhostLayout> layouts;
  zarr::write_store(path, store, [&](std::size_t index, ElementRange elements) {
    const SavedField& field = fields[index];
    if (!field.axes.empty())
      return read_grid_cells(
          checkpoint, field,
          layouts
              .try_emplace(index, field.axes, field.keeps_ghost_cells ? Stencil::local : Stencil::star,
                           field.grid_variant)
              .first->second,
          elements);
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
