#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>
#include <vector>

namespace bench::dunmere {

/// The cells `first + i * stride` of one tile, for i in [0, count).
struct Segment {
  std::uint32_t tile = 0;
  std::uint32_t first = 0;
  std::uint32_t count = 0;
  std::uint32_t stride = 1;
};
using Segments = std::vector<Segment>;

/// Tiles on a nearly square hexagonal grid, numbered along a Hilbert curve so that any consecutive block is compact.
class Grid {
 public:
  /// In the unit square.
  struct Point {
    double x = 0;
    double y = 0;
  };

  /// With `numbering_seed`, the tiles are numbered randomly instead.
  Grid(std::uint32_t tile_count, std::uint32_t cell_count, std::optional<std::uint64_t> numbering_seed = std::nullopt);

  [[nodiscard]] std::uint32_t get_tile_count() const { return static_cast<std::uint32_t>(halos_.size()); }
  [[nodiscard]] Point get_center(std::uint32_t tile) const { return centers_[tile]; }
  /// One segment for each neighbour.
  [[nodiscard]] const Segments& get_halo(std::uint32_t tile) const { return halos_[tile]; }
  /// A few cells from each tile of the middle row.
  [[nodiscard]] const Segments& get_transect() const { return transect_; }
  /// Part `stripe` of all cells, which are divided regardless of tile boundaries.
  [[nodiscard]] Segments get_stripe(std::uint32_t stripe, std::uint32_t stripe_count) const;
  /// Field indices.
  [[nodiscard]] std::vector<std::size_t> get_indices(const Segments& segments) const;

 private:
  std::uint32_t cell_count_;
  std::vector<Segments> halos_;
  std::vector<Point> centers_;
  Segments transect_;
};

}  // namespace bench::dunmere
