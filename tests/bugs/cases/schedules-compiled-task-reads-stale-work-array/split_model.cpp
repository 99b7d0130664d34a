// Each step has a splittable phase on large tiles, short substeps on the surface, and a diagnostic of the flux.
// Usage: split_model discard|write
#include <cstdio>
#include <reprise/reprise.hpp>
#include <string>

namespace {

constexpr std::size_t tile_count = 4, tile_width = 160;
constexpr int step_count = 2000, substep_count = 60;

template <class FluxView>
void compute_flux(reprise::ReadGrid<double> level, FluxView flux, int step, reprise::Splittable<0>) {
  for (auto y = flux.get_begin(1); y < flux.get_end(1); ++y) {
    for (auto x = flux.get_begin(0); x < flux.get_end(0); ++x) flux(x, y) = 0.5 * level(x, y) + step;
  }
}

void apply_flux(reprise::ReadGrid<double> flux, reprise::ReadWriteGrid<double> level, reprise::Splittable<0>) {
  for (auto y = level.get_begin(1); y < level.get_end(1); ++y) {
    for (auto x = level.get_begin(0); x < level.get_end(0); ++x) level(x, y) = 0.25 * (level(x, y) + flux(x, y));
  }
}

void relax_surface(reprise::ReadWrite<double> surface) { surface[0] = 0.5 * surface[0] + 1; }

void add_transport(reprise::ReadGrid<double> flux, reprise::ReadWrite<double> transport) {
  transport[0] += flux(flux.get_begin(0), flux.get_begin(1));
}

}  // namespace

int main(int, char** arguments) {
  const bool should_discard = std::string(arguments[1]) == "discard";
  reprise::Runtime runtime;
  const auto grid = runtime.create_grid({{tile_width, 1, 1}, {tile_width * tile_count, tile_count, 1}});
  const auto tiles = runtime.create_partition(tile_count, tile_count);
  const auto level = runtime.create_field<double>("level", grid)[grid.get_interiors()];
  const auto flux = runtime.create_field<double>("flux", grid)[grid.get_interiors()];
  const auto surface = runtime.create_field<double>("surface", tiles);
  const auto transport = runtime.create_field<double>("transport", tiles);
  for (int step = 0; step < step_count; ++step) {
    if (should_discard) {
      runtime.launch_index<compute_flux<reprise::WriteDiscardGrid<double>>>(tile_count, level, flux, step,
                                                                            reprise::splittable);
    } else {
      runtime.launch_index<compute_flux<reprise::WriteGrid<double>>>(tile_count, level, flux, step,
                                                                     reprise::splittable);
    }
    runtime.launch_index<apply_flux>(tile_count, flux, level, reprise::splittable);
    for (int substep = 0; substep < substep_count; ++substep)
      runtime.launch_index<relax_surface>(tile_count, surface[tiles]);
    runtime.launch_index<add_transport>(tile_count, flux, transport[tiles]);
    for (int substep = 0; substep < substep_count / 2; ++substep)
      runtime.launch_index<relax_surface>(tile_count, surface[tiles]);
  }
  double total = 0;
  for (const double value : runtime.read(transport[tiles.get_whole()])) total += value;
  std::printf("transport %.17g\n", total);
}
