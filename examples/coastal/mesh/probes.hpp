#pragma once

#include <optional>
#include <vector>

#include "mesh/tiling.hpp"

namespace coastal::mesh {

/// Finds the cells that contain given points. The `cell` of each result is an origin. `tiling` and `surface` must
/// outlive it.
class ProbeFinder {
 public:
  ProbeFinder(const Tiling& tiling, const Surface& surface);

  [[nodiscard]] std::optional<Probe> find_probe(const Vertex& point) const;
  /// Never empty: if the diagonal of `bounds` misses the mesh, the transect is one cell.
  [[nodiscard]] std::vector<Probe> find_transect(const Bounds& bounds) const;

 private:
  /// Contains a tile.
  struct Ball {
    Vertex centre;
    double radius = 0;
  };

  [[nodiscard]] bool contains_point(const Corners& corners, const Vertex& point) const;
  [[nodiscard]] std::optional<Probe> search_patch(std::uint32_t patch, const Vertex& point) const;

  const Tiling& tiling_;
  const Surface& surface_;
  std::vector<Ball> balls_;
};

}  // namespace coastal::mesh
