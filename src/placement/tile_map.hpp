// Which node is home to each tile. Partitions with equal tile counts share their homes.
#pragma once

#include <cstdint>
#include <map>
#include <span>
#include <vector>

#include "data/index_set.hpp"

namespace reprise {

/// The home of `tile` if each node has one block of consecutive tiles.
constexpr std::uint32_t get_block_home(std::uint64_t tile, std::uint64_t tile_count, std::uint32_t node_count) {
  return static_cast<std::uint32_t>(tile * node_count / tile_count);
}

/// The tiles for which get_block_home returns `node`.
constexpr IndexRange get_block_tiles(std::uint32_t node, std::uint64_t tile_count, std::uint32_t node_count) {
  const auto get_first_tile = [=](std::uint64_t index) { return (index * tile_count + node_count - 1) / node_count; };
  return {get_first_tile(node), get_first_tile(node + 1)};
}

struct TileMove {
  std::uint32_t tile = 0;
  std::uint32_t tile_count = 0;
  std::uint32_t source = 0;
  std::uint32_t destination = 0;
  bool operator==(const TileMove&) const = default;
};

/// A tile count that has no explicit assignment uses consecutive blocks. A node may be home to no tile.
class TileMap {
 public:
  /// By tile count, the home of each tile.
  using Assignments = std::map<std::uint32_t, std::vector<std::uint32_t>>;

  explicit TileMap(std::uint32_t node_count = 1, std::uint64_t version = 0)
      : node_count_(node_count), version_(version) {}

  [[nodiscard]] std::uint32_t get_node_count() const { return node_count_; }
  /// Increases with each call of apply_moves.
  [[nodiscard]] std::uint64_t get_version() const { return version_; }
  [[nodiscard]] const Assignments& get_assignments() const { return assignments_; }

  [[nodiscard]] std::uint32_t get_home(std::uint32_t tile, std::uint32_t tile_count) const {
    const auto homes = assignments_.find(tile_count);
    return homes != assignments_.end() ? homes->second[tile] : get_block_home(tile, tile_count, node_count_);
  }
  [[nodiscard]] std::vector<std::uint32_t> get_homes(std::uint32_t tile_count) const;
  /// The tiles whose home is `node`, as ascending ranges.
  [[nodiscard]] std::vector<IndexRange> list_tiles(std::uint32_t node, std::uint32_t tile_count) const;
  /// Throws Error unless `homes` has `tile_count` indices below the node count.
  void set_homes(std::uint32_t tile_count, std::vector<std::uint32_t> homes);

  /// What turns this map into `target`, ascending by tile count and then by tile.
  [[nodiscard]] std::vector<TileMove> list_moves(const TileMap& target) const;
  /// Throws Error if a move does not fit this map.
  void apply_moves(std::span<const TileMove> moves);

  bool operator==(const TileMap&) const = default;

 private:
  std::uint32_t node_count_;
  std::uint64_t version_;
  Assignments assignments_;
};

}  // namespace reprise
