// Usage: model EAST_LENGTH
// Reads one variable on the western and the eastern boundary of a record of 512 x 512 values, in 200 steps.
#include <reprise/reprise.hpp>

#include <cstdio>
#include <cstdlib>

struct Boundary {
  reprise::Partition tiles;
  reprise::Field<double> values;
  reprise::Field<std::int64_t> indices;
};

Boundary create_boundary(reprise::Runtime& runtime, const std::string& name, std::size_t length, std::int64_t column) {
  const auto tiles = runtime.create_partition(length, 1);
  const auto indices = runtime.create_field<std::int64_t>(name + " indices", tiles);
  std::vector<std::int64_t> cells;
  for (std::size_t row = 0; row < length; ++row) cells.push_back(row * 512 + column);
  runtime.write(indices[tiles[0]], cells);
  return {tiles, runtime.create_field<double>(name, tiles), indices};
}

int main(int, char** arguments) {
  reprise::Runtime runtime;
  const Boundary boundaries[] = {create_boundary(runtime, "west", 512, 0),
                                 create_boundary(runtime, "east", std::atol(arguments[1]), 511)};
  for (int step = 1; step <= 200; ++step) {
    for (const Boundary& boundary : boundaries)
      runtime.load_forcing("sea.zarr", {{"level", boundary.values}}, boundary.tiles, step,
                           {.indices = boundary.indices});
  }
  std::printf("checksum %016lx\n", runtime.compute_checksum());
}
