// What the calls for stores have in common: the arrays of fields, and the subsets of their
// pieces.
#pragma once

#include <span>
#include <vector>

#include "runtime/internal_tasks.hpp"
#include "zarr/zarr_format.hpp"

namespace reprise {

/// Calls `body`, and prefixes the message of its Error with the call, its site and `path`.
void call_with_store_errors(std::string_view call, CallSite site, std::string_view path,
                            const std::function<void()>& body);

/// Throws Error unless `field` is live and was created with `tiles`.
const FieldEntry& get_field_of_partition(const Registry& registry, Handle field, const Partition& tiles);
/// The list that gives each point the memory of its tile, without a copy and without ghost cells.
inline SubsetList get_owned_cells(const Partition& tiles) {
  return tiles.has_ghost_cells() ? tiles.get_interiors() : tiles.get_tiles();
}
/// Returns the row-major shape of a field on a grid, and otherwise an empty one.
std::vector<std::size_t> get_grid_shape(const FieldEntry& field);

/// Returns the grid of `field` if that has omitted tiles, and otherwise null.
const GhostLayout* find_masked_grid(const detail::Frontend& frontend, Handle field);
/// Returns the encoded CellMask with which a task reads or writes the `array` of `field`, or nothing if it needs none.
std::string encode_cell_mask(const detail::Frontend& frontend, Handle field, const zarr::Array& array);
/// The elements that `chunk` has of `array`. An array in the arguments of a task lacks its component count.
ElementRange get_chunk_elements(const zarr::Array& array, std::size_t chunk, std::size_t element_size);
/// Returns the elements of `chunk` of `array`, given those that a field with the encoded `mask` has of it.
std::string expand_masked_chunk(const zarr::Array& array, std::size_t chunk, std::string_view mask,
                                std::string_view elements, std::size_t element_size);

/// Returns the grid of `field` if it has one and no order, and otherwise null.
std::shared_ptr<const GhostLayout> find_unordered_grid(const detail::Frontend& frontend, const NamedField& field);
/// Gives each field of a grid that has no order the shape of the grid, unless it has one.
std::vector<NamedField> shape_grid_fields(const detail::Frontend& frontend, std::vector<NamedField> fields);
/// Gives each field of a grid that has no order the order of the whole grid, and its shape unless it has one.
/// A grid with omitted tiles gets no order.
std::vector<NamedField> arrange_grid_fields(const detail::Frontend& frontend, std::vector<NamedField> fields);

/// Returns the array that `field` is saved as. Throws Error if its members contradict the field.
zarr::Array describe_field(const detail::Frontend& frontend, const NamedField& field);

/// Removes the attributes that describe an element of an array of bytes.
void erase_element_description(zarr::Array& array);

/// As describe_field(), but with bytes for a type that cannot be reduced, as C, Fortran and Reprise 0.3 save it.
zarr::Array describe_untyped_field(const detail::Frontend& frontend, NamedField field);

/// The accesses of an index launch whose points each read at most one chunk of each array.
struct ChunkAccesses {
  std::vector<DynamicAccess> accesses;
  std::vector<SubsetList> lists;  ///< The caller destroys them.
};

/// The points that read the chunks of one array, which has at most `count` chunks.
struct PointRange {
  std::size_t first = 0;
  std::size_t count = 1;
  bool operator==(const PointRange&) const = default;
};

/// How a point sees a chunk of a grid that has no order: as the array has it, or as GridChunk::list_elements().
enum class GridOrder : std::uint8_t { array, tiles };

/// `ranges` has an entry for each array.
ChunkAccesses create_chunk_accesses(Runtime& runtime, detail::Frontend& frontend, std::span<const NamedField> fields,
                                    std::span<const zarr::Array> arrays, std::span<const PointRange> ranges,
                                    std::size_t point_count, GridOrder grid_order, CallSite site);

/// The chunk of `array` that `point` of such a launch reads, if it reads one.
inline std::optional<std::size_t> find_point_chunk(const zarr::Array& array, std::size_t point, PointRange range) {
  if (point < range.first) return std::nullopt;
  const std::size_t chunk_count = array.get_chunk_count();
  const std::size_t chunk = zarr::divide_rounding_up((point - range.first) * chunk_count, range.count);
  const bool is_read = chunk < chunk_count && range.first + chunk * range.count / chunk_count == point;
  return is_read ? std::optional(chunk) : std::nullopt;
}

/// Maps the elements of an array to those of its field, which must outlive this.
class ElementOrder {
 public:
  ElementOrder(const detail::Frontend& frontend, const NamedField& field);
  [[nodiscard]] IndexSet find_field_elements(std::span<const ElementRange> array_elements) const;

 private:
  const GhostLayout* masked_grid_;
  std::span<const ElementRange> ranges_;
  std::vector<std::size_t> offsets_{0};  ///< Of each range in the array, and then the array's element count.
};

}  // namespace reprise
