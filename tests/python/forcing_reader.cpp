// A READER of random_forcing.py.
#include <cstdio>
#include <cstdlib>
#include <reprise/reprise.hpp>

int main(int argument_count, char** arguments) try {
  reprise::Runtime runtime;
  const auto tiles = runtime.create_partition(std::atol(arguments[2]), 2);
  const auto wind = runtime.create_field<double>("wind", tiles);
  for (int index = 3; index < argument_count; ++index) {
    runtime.load_forcing(arguments[1], {{"wind", wind}}, tiles, std::atof(arguments[index]),
                         {.time_units = "hours since 2024-02-27", .calendar = "standard"});
    for (const double value : runtime.read(wind[tiles.get_whole()])) std::printf("%.17g\n", value);
  }
} catch (const reprise::Error& error) {
  std::fprintf(stderr, "%s\n", error.what());
  return 1;
}
