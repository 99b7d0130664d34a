// Plankton in a circular channel. Libraries in C, Fortran and C++ share two fields and one task stream.
#include <cinttypes>
#include <cstdio>

#include "libraries.hpp"

int main() {
  reprise::SharedRuntime runtime;
  const reprise::Partition tiles = runtime.create_partition(6400, 32);
  const auto light = runtime.create_field<double>("light", tiles);
  auto plankton = runtime.create_field<double>("plankton", tiles);
  auto advected = runtime.create_field<double>("advected plankton", tiles);
  runtime.write(plankton[tiles[0]], std::vector(200, 1.0));

  const reprise_partition* c_tiles = reprise::export_partition(tiles);
  reprise_future biomass{};
  for (int hour = 0; hour < 1000; ++hour) {
    reprise::export_future(compute_biomass(runtime, tiles, plankton), &biomass);
    update_light(c_tiles, reprise::export_field(light), hour);
    grow_plankton(c_tiles, reprise::export_field(light), reprise::export_field(plankton), &biomass);
    advect_tracer(runtime, tiles, plankton, advected);
    std::swap(plankton, advected);
  }
  std::printf("biomass %.12f, checksum %016" PRIx64 "\n", runtime.wait(compute_biomass(runtime, tiles, plankton)),
              runtime.compute_checksum());
}
