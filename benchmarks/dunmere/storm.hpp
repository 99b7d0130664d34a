#pragma once

#include <cstdint>
#include <vector>

#include "dunmere/grid.hpp"
#include "dunmere/model.hpp"

namespace bench::dunmere {

/// Each state runs the tasks of the preceding ones too.
enum class TileState : std::uint8_t {
  dry,  ///< Runs the io and mesh tasks.
  wet,  ///< Runs all 37 tasks.
  hot,  ///< Runs each solver iteration `storm_subcycle_count` times.
};
using TileStates = std::vector<TileState>;

/// The state of each tile over time. Without `options.has_storm`, every tile is always wet.
class Storm {
 public:
  Storm(const Options& options, const Grid& grid);

  [[nodiscard]] TileStates get_states(std::uint64_t step) const;
  /// For each tile, its mean work in one of the steps from `first_step` on, without forcing, dump and writer tasks.
  [[nodiscard]] std::vector<double> compute_tile_work_us(std::uint64_t first_step, double iteration_count) const;

 private:
  const Options& options_;
  const Grid& grid_;
  std::vector<std::uint32_t> tiles_by_elevation_;
};

}  // namespace bench::dunmere
