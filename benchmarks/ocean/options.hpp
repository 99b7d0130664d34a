// The command line and the output that both versions share.
#pragma once

#include <cinttypes>
#include <cstdio>
#include <map>
#include <stdexcept>
#include <string>

#include "kernels.hpp"

namespace ocean {

/// Each member is set by an argument NAME=INTEGER.
struct Options {
  Index grid_x = 128, grid_y = 256;
  Index tile_x = 128, tile_y = 256;  ///< Columns of a Reprise tile or of an MPI subdomain.
  Index warmup_steps = 10, timed_steps = 30;
  Index contiguous_rows = 0;   ///< 0: the axis order is (x, y, z), as in NEMO and ROMS. 1: it is (x, z, y).
  Index huge_pages = 0;        ///< MPI only: request transparent huge pages.
  Index declarations = 2;      ///< Reprise only. 1: declare write-discard. 2: with contiguous rows, also splittable.
  Index history_interval = 0;  ///< Reprise only: steps between the records of the temperature in history.zarr.
  Index forcing_interval = 0;  ///< Reprise only: steps between the records of the wind stress in forcing.zarr.
  Index writes_forcing = 0;    ///< Reprise only: write forcing.zarr for these options, and run no step.

  [[nodiscard]] GridSize get_grid() const { return {grid_x, grid_y}; }
  [[nodiscard]] Index get_tile_count() const { return (grid_x / tile_x) * (grid_y / tile_y); }
  [[nodiscard]] Range get_tile_range(Index tile) const {
    const Index x = tile % (grid_x / tile_x) * tile_x, y = tile / (grid_x / tile_x) * tile_y;
    return {x, x + tile_x, y, y + tile_y, contiguous_rows == 0};
  }
  [[nodiscard]] Index get_padded_size(Index field_level_count) const {
    return (tile_x + 2 * ghost_width) * (tile_y + 2 * ghost_width) * field_level_count;
  }
  /// A view of `data`, which holds the cells of `tile` and their ghost cells.
  [[nodiscard]] View<double> create_view(double* data, Range tile, Index field_level_count) const {
    const Index width = tile_x + 2 * ghost_width;
    const Index row_stride = contiguous_rows ? width * field_level_count : width;
    const Index level_stride = contiguous_rows ? width : width * (tile_y + 2 * ghost_width);
    return {data, ghost_width - tile.x_begin + (ghost_width - tile.y_begin) * row_stride, row_stride, level_stride};
  }
};

inline Options parse_options(int argc, char** argv) {
  Options options;
  const std::map<std::string, Index*> members{{"grid_x", &options.grid_x},
                                              {"grid_y", &options.grid_y},
                                              {"tile_x", &options.tile_x},
                                              {"tile_y", &options.tile_y},
                                              {"warmup_steps", &options.warmup_steps},
                                              {"timed_steps", &options.timed_steps},
                                              {"contiguous_rows", &options.contiguous_rows},
                                              {"huge_pages", &options.huge_pages},
                                              {"declarations", &options.declarations},
                                              {"history_interval", &options.history_interval},
                                              {"forcing_interval", &options.forcing_interval},
                                              {"writes_forcing", &options.writes_forcing}};
  for (int index = 1; index < argc; ++index) {
    const std::string argument = argv[index];
    const std::size_t separator = argument.find('=');
    const auto member = members.find(argument.substr(0, separator));
    if (separator == std::string::npos || member == members.end()) {
      throw std::invalid_argument("expected NAME=INTEGER with a member of Options as NAME, got " + argument);
    }
    *member->second = std::stoll(argument.substr(separator + 1));
  }
  if (options.tile_x < ghost_width || options.tile_y < ghost_width || options.grid_x % options.tile_x != 0 ||
      options.grid_y % options.tile_y != 0) {
    throw std::invalid_argument("tile_x and tile_y must be at least 2, and must divide grid_x and grid_y");
  }
  if (options.timed_steps < 1) throw std::invalid_argument("timed_steps must be at least 1");
  if (options.writes_forcing != 0 && options.forcing_interval < 1)
    throw std::invalid_argument("writes_forcing needs a forcing_interval of at least 1");
  return options;
}

inline void print_result(Index timed_steps, double seconds, std::uint64_t checksum) {
  std::printf("{\"timed_steps\": %" PRId64 ", \"step_ms\": %.4f, \"checksum\": \"%016" PRIx64 "\"}\n", timed_steps,
              1e3 * seconds / timed_steps, checksum);
}

}  // namespace ocean
