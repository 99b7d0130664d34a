#pragma once

#include <memory>

#include "data/ghost_layout.hpp"

namespace reprise {

/// The cells that a subset of a grid stands for. Its indices may be other cells in a field of another partition.
struct GridRegion {
  enum class Kind : std::uint8_t { whole, tile, box };

  std::shared_ptr<const GhostLayout> grid{};  ///< Null if the subset is only a list of indices.
  Kind kind = Kind::whole;
  ViewShape::Coordinates begin{};  ///< Of a tile or a box.
  ViewShape::Coordinates end{};

  /// Whether `indices`, which are this region in `grid`, are this region in a field too. `field_layout` may be null.
  [[nodiscard]] bool applies_to_field(const IndexSet& indices, const GhostLayout* field_layout,
                                      const std::vector<std::size_t>& field_offsets) const;
  bool operator==(const GridRegion&) const = default;
};

}  // namespace reprise
