// A store has all cells of a grid, but a field has no element for those of omitted tiles.
#pragma once

#include <optional>
#include <span>
#include <string>
#include <tuple>
#include <vector>

#include "data/ghost_layout.hpp"
#include "reprise/field_store.hpp"

namespace reprise::storage {

/// Tells a task which cells of a grid, in row-major order, are elements of a field.
struct CellMask {
  std::vector<std::size_t> x_cuts;  ///< Each tile's first coordinate, then the cell count.
  std::vector<std::size_t> y_cuts;
  std::string omitted_tiles;  ///< As in GridVariant.
  std::string fill_value;     ///< The bytes of each scalar of an omitted cell.

  /// `fill_value` is empty for zeros.
  static CellMask create_for_grid(const GhostLayout& grid, std::string fill_value = "");

  /// The value of history::omitted_tiles_attribute: JSON, with the lengths of the runs of kept and of omitted tiles.
  [[nodiscard]] std::string format_attribute(std::size_t element_size) const;
  /// Returns nothing if the mask is one of other elements. Throws Error unless `text` is a result of
  /// format_attribute().
  static std::optional<CellMask> parse_attribute(std::string_view text, std::size_t element_size);

  /// Returns a byte for each of `cells`: 1 if it is in an omitted tile and its entry of `values` has only fill values.
  [[nodiscard]] std::vector<std::byte> find_filled_cells(std::span<const ElementRange> cells,
                                                         std::span<const std::byte> values,
                                                         std::size_t element_size) const;
  /// Returns the bytes of all `cells`, given those of the `elements` among them.
  [[nodiscard]] std::string expand_elements(ElementRange cells, std::string_view elements,
                                            std::size_t element_size) const;
  /// Copies the elements among `cells` from the `values` of all those cells to `elements`.
  void select_elements(std::span<const ElementRange> cells, std::span<const std::byte> values, std::size_t element_size,
                       std::span<std::byte> elements) const;

  static auto get_fields(auto& self) { return std::tie(self.x_cuts, self.y_cuts, self.omitted_tiles, self.fill_value); }
};

}  // namespace reprise::storage
