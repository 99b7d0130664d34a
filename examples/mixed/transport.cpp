#include "libraries.hpp"

namespace {

void advect_tile(reprise::Read<double> upstream, reprise::Read<double> tile, reprise::Write<double> output) {
  for (std::size_t i = 0; i < tile.size(); ++i) output[i] = 0.5 * (tile[i] + (i > 0 ? tile[i - 1] : upstream.back()));
}

}  // namespace

void advect_tracer(reprise::Runtime& runtime, const reprise::Partition& tiles, reprise::Field<double> current,
                   reprise::Field<double> next) {
  const std::size_t tile_count = tiles.get_tile_count();
  for (std::size_t t = 0; t < tile_count; ++t)
    runtime.launch<advect_tile>(current[tiles[(t + tile_count - 1) % tile_count]], current[tiles[t]], next[tiles[t]]);
}
