#include "runtime/store_layout.hpp"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include "checkpoint/format.hpp"
#include "runtime/cell_mask.hpp"
#include "runtime/grid_chunk.hpp"

namespace reprise {
namespace {

/// Returns the empty subset, and then that of each chunk. With `tiled_grid`, they have the order of its tiles.
std::vector<Subset> create_chunk_subsets(detail::Frontend& frontend, const NamedField& field, const zarr::Array& array,
                                         const GhostLayout* tiled_grid) {
  std::vector<Subset> subsets{register_subset(frontend, IndexSet())};
  const ElementOrder order(frontend, field);
  for (std::size_t chunk = 0; chunk < array.get_chunk_count(); ++chunk) {
    const ElementRange elements = get_chunk_elements(array, chunk, array.component_count * array.get_scalar_size());
    subsets.push_back(register_subset(
        frontend, tiled_grid != nullptr ? GridChunk(*tiled_grid, {elements.begin, elements.end}).list_elements()
                                        : order.find_field_elements({&elements, 1})));
  }
  return subsets;
}

/// Whether the shapes have the same lengths above 1 in different orders.
bool is_transposed(std::vector<std::size_t> shape, std::vector<std::size_t> other_shape) {
  for (std::vector<std::size_t>* lengths : {&shape, &other_shape}) std::erase(*lengths, 1);
  return shape != other_shape && std::ranges::is_permutation(shape, other_shape);
}

/// Spreads the chunks evenly over `range`, so that fields of different sizes have a point's chunks on one node.
SubsetList create_chunk_list(Runtime& runtime, std::span<const Subset> subsets, PointRange range,
                             std::size_t point_count, CallSite site) {
  std::vector<Subset> members(point_count, subsets.front());
  const std::size_t chunk_count = subsets.size() - 1;
  for (std::size_t chunk = 0; chunk < chunk_count; ++chunk)
    members[range.first + chunk * range.count / chunk_count] = subsets[chunk + 1];
  return runtime.create_subset_list(members, site);
}

}  // namespace

void call_with_store_errors(std::string_view call, CallSite site, std::string_view path,
                            const std::function<void()>& body) {
  try {
    if (path.empty() || path.find('\0') != std::string_view::npos) throw Error("the path is empty or has a null byte");
    body();
  } catch (const Error& error) {
    throw Error(fmt::format("{} at {}:{}: '{}': {}", call, site.file, site.line, path, error.what()));
  }
}

const FieldEntry& get_field_of_partition(const Registry& registry, Handle field, const Partition& tiles) {
  const std::uint32_t key = registry.find_field_key(field);
  if (key == 0) throw Error("a field was destroyed or never created");
  const FieldEntry& entry = registry.get_field(key);
  bool has_same_tiles =
      entry.get_tile_count() == tiles.get_tile_count() &&
      entry.ghost_layout == (tiles.has_ghost_cells() ? registry.find_layout(tiles.get_padded_tiles().handle) : nullptr);
  for (std::size_t tile = 0; tile < entry.offsets.size() && has_same_tiles && !entry.ghost_layout; ++tile)
    has_same_tiles = entry.offsets[tile] == tiles.get_offset(tile);
  if (has_same_tiles) return entry;
  throw Error(fmt::format("field \"{}\" was not created with the partition of the argument tiles", entry.name));
}

std::vector<std::size_t> get_grid_shape(const FieldEntry& field) {
  std::vector<std::size_t> shape;
  if (!field.ghost_layout) return shape;
  for (const GridAxis& axis : field.ghost_layout->get_axes()) shape.insert(shape.begin(), axis.cell_count);
  return shape;
}

const GhostLayout* find_masked_grid(const detail::Frontend& frontend, Handle field) {
  const std::uint32_t key = frontend.registry.find_field_key(field);
  const GhostLayout* layout = key == 0 ? nullptr : frontend.registry.get_field(key).ghost_layout.get();
  return layout != nullptr && layout->has_omitted_tiles() ? layout : nullptr;
}

std::string encode_cell_mask(const detail::Frontend& frontend, Handle field, const zarr::Array& array) {
  const GhostLayout* grid = find_masked_grid(frontend, field);
  if (grid == nullptr) return "";
  return storage::encode(storage::CellMask::create_for_grid(*grid, zarr::find_missing_marker(array).value_or("")));
}

ElementRange get_chunk_elements(const zarr::Array& array, std::size_t chunk, std::size_t element_size) {
  // A chunk is a range of rows in one block, which has all indices of the dimensions from the last divided one on.
  std::size_t block_bytes = array.get_scalar_size();
  for (std::size_t dimension = array.shape.size(); dimension-- != 0;) {
    block_bytes *= array.shape[dimension];
    if (array.chunk_shape[dimension] < array.shape[dimension]) break;
  }
  const std::size_t block_length = block_bytes / element_size;
  const std::size_t length = array.get_chunk_bytes() / element_size;
  const std::size_t chunks_per_block = std::max<std::size_t>(1, zarr::divide_rounding_up(block_length, length));
  const std::size_t block_begin = chunk / chunks_per_block * block_length;
  const std::size_t offset = chunk % chunks_per_block * length;
  return {block_begin + offset, block_begin + std::min(offset + length, block_length)};
}

std::string expand_masked_chunk(const zarr::Array& array, std::size_t chunk, std::string_view mask,
                                std::string_view elements, std::size_t element_size) {
  return storage::decode<storage::CellMask>(mask).expand_elements(get_chunk_elements(array, chunk, element_size),
                                                                  elements, element_size);
}

std::shared_ptr<const GhostLayout> find_unordered_grid(const detail::Frontend& frontend, const NamedField& field) {
  const std::uint32_t key = frontend.registry.find_field_key(field.field);
  if (key == 0 || !field.order.empty()) return nullptr;
  const auto& layout = frontend.registry.get_field(key).ghost_layout;
  return layout && !layout->get_axes().empty() ? layout : nullptr;
}

std::vector<NamedField> shape_grid_fields(const detail::Frontend& frontend, std::vector<NamedField> fields) {
  for (NamedField& field : fields) {
    if (!find_unordered_grid(frontend, field)) continue;
    const auto grid_shape = get_grid_shape(frontend.registry.get_field(frontend.registry.find_field_key(field.field)));
    if (field.shape.empty()) field.shape = grid_shape;
    if (frontend.is_run_of_version_07 || !is_transposed(field.shape, grid_shape)) continue;
    throw Error(
        fmt::format("\"{}\" has the shape ({}), but its grid has ({}) in the same order, with the last length "
                    "varying fastest. Give its dimensions in that order",
                    field.name, fmt::join(field.shape, ", "), fmt::join(grid_shape, ", ")));
  }
  return fields;
}

std::vector<NamedField> arrange_grid_fields(const detail::Frontend& frontend, std::vector<NamedField> fields) {
  fields = shape_grid_fields(frontend, std::move(fields));
  for (NamedField& field : fields) {
    const auto layout = find_unordered_grid(frontend, field);
    if (!layout || layout->has_omitted_tiles()) continue;
    ViewShape whole;
    for (std::size_t axis = 0; axis < layout->get_axes().size(); ++axis)
      whole.end[axis] = layout->get_cuts(axis).back();
    std::vector<IndexRange> runs;
    layout->append_box(whole.begin, whole.end, runs);
    for (const IndexRange run : runs) field.order.push_back({run.begin, run.end});
  }
  return fields;
}

zarr::Array describe_field(const detail::Frontend& frontend, const NamedField& field) {
  const std::uint32_t key = frontend.registry.find_field_key(field.field);
  if (key == 0) throw Error(fmt::format("the field of \"{}\" was destroyed or never created", field.name));
  const FieldEntry& entry = frontend.registry.get_field(key);
  std::size_t element_count = field.order.empty() ? entry.offsets.back() : 0;
  if (find_masked_grid(frontend, field.field) != nullptr && !field.order.empty())
    throw Error(fmt::format("\"{}\" is on a grid with omitted tiles, so it cannot have an order", field.name));
  if (find_unordered_grid(frontend, field)) {
    element_count = 1;
    for (const std::size_t length : get_grid_shape(entry)) element_count *= length;
  }
  for (const ElementRange range : field.order) {
    if (range.begin > range.end || range.end > entry.offsets.back()) {
      throw Error(fmt::format("the order of \"{}\" has the range from {} to {}, but the field has {} elements",
                              field.name, range.begin, range.end, entry.offsets.back()));
    }
    element_count += range.end - range.begin;
  }
  const std::vector<std::size_t> shape = field.shape.empty() ? std::vector{element_count} : field.shape;
  double shape_count = 1;  // Exact within the limit of a field's size, and cannot wrap around.
  for (const std::size_t length : shape) shape_count *= static_cast<double>(length);
  if (shape_count != static_cast<double>(element_count)) {
    throw Error(
        fmt::format("\"{}\" has {} elements, but the shape ({})", field.name, element_count, fmt::join(shape, ", ")));
  }
  const ElementType type = field.scalar == ScalarType::none ? entry.type : ElementType(entry.type.size, field.scalar);
  zarr::Array array = zarr::describe_array(field.name, type, shape);
  if (field.is_big_endian && array.data_type[0] == '<') array.data_type[0] = '>';
  array.dimensions = field.dimensions;
  array.attributes = field.attributes;
  if (entry.type.stored_scalar == ScalarType::uint8) array.attributes[zarr::element_type_attribute] = array.data_type;
  return array;
}

void erase_element_description(zarr::Array& array) {
  for (const char* name : {zarr::element_type_attribute, zarr::member_names_attribute}) array.attributes.erase(name);
}

zarr::Array describe_untyped_field(const detail::Frontend& frontend, NamedField field) {
  if (std::exchange(field.is_big_endian, false)) field.scalar = ScalarType::none;
  const std::uint32_t key = frontend.registry.find_field_key(field.field);
  if (key != 0 && frontend.registry.get_field(key).type.scalar == ScalarType::none && field.scalar == ScalarType::none)
    field.scalar = ScalarType::uint8;
  zarr::Array array = describe_field(frontend, field);
  erase_element_description(array);
  return array;
}

ChunkAccesses create_chunk_accesses(Runtime& runtime, detail::Frontend& frontend, std::span<const NamedField> fields,
                                    std::span<const zarr::Array> arrays, std::span<const PointRange> ranges,
                                    std::size_t point_count, GridOrder grid_order, CallSite site) {
  const auto get_layout = [&](std::size_t index) {
    return std::tuple(arrays[index].get_element_count(), arrays[index].get_chunk_length(),
                      arrays[index].get_chunk_count(), find_unordered_grid(frontend, fields[index]));
  };
  ChunkAccesses chunks;
  for (std::size_t first = 0, index = 0; first < fields.size(); first = index) {
    const auto tiled_grid = grid_order == GridOrder::tiles ? find_unordered_grid(frontend, fields[first]) : nullptr;
    const std::vector<Subset> subsets = create_chunk_subsets(frontend, fields[first], arrays[first], tiled_grid.get());
    for (;
         index < fields.size() && get_layout(index) == get_layout(first) && fields[index].order == fields[first].order;
         ++index) {
      if (index == first || ranges[index] != ranges[index - 1])
        chunks.lists.push_back(create_chunk_list(runtime, subsets, ranges[index], point_count, site));
      chunks.accesses.push_back({fields[index].field, chunks.lists.back().handle, Privilege::read});
    }
    for (const Subset subset : subsets) runtime.destroy(subset, site);
  }
  return chunks;
}

ElementOrder::ElementOrder(const detail::Frontend& frontend, const NamedField& field)
    : masked_grid_(find_masked_grid(frontend, field.field)), ranges_(field.order) {
  for (const ElementRange range : ranges_) offsets_.push_back(offsets_.back() + range.end - range.begin);
}

IndexSet ElementOrder::find_field_elements(std::span<const ElementRange> array_elements) const {
  std::vector<IndexRange> runs;
  for (const ElementRange range : array_elements) append_run(runs, {range.begin, range.end});
  if (ranges_.empty() && masked_grid_ == nullptr) return IndexSet(std::move(runs));
  std::vector<IndexRange> field_runs;
  if (masked_grid_ != nullptr) {
    for (const IndexRange run : runs) masked_grid_->append_cells(run, field_runs);
    return IndexSet(std::move(field_runs));
  }
  for_each_tile_run(runs, offsets_, [&](std::uint32_t index, IndexRange run) {
    const std::size_t begin = ranges_[index].begin + run.begin - offsets_[index];
    append_run(field_runs, {begin, begin + run.get_size()});
  });
  return IndexSet(std::move(field_runs));
}

}  // namespace reprise
