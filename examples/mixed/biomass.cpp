#include <numeric>

#include "libraries.hpp"

namespace {

double sum_tile(reprise::Read<double> plankton, double weight) {
  return weight * std::accumulate(plankton.begin(), plankton.end(), 0.0);
}

}  // namespace

reprise::Future<double> compute_biomass(reprise::Runtime& runtime, const reprise::Partition& tiles,
                                        reprise::Field<double> plankton) {
  const double weight = 1.0 / static_cast<double>(tiles.get_element_count());
  return runtime.reduce(reprise::Reduction::sum,
                        runtime.launch_index<sum_tile>(tiles.get_tile_count(), plankton[tiles], weight));
}
