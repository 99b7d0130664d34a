#include "tracers/tracers.hpp"

#include <algorithm>
#include <utility>

#include "common/neighborhood.hpp"
#include "common/vectorize.hpp"

namespace coastal::tracers {
namespace {

using reprise::Read;
using reprise::Write;

constexpr TracerMasses ocean_concentrations{35, 15, 0};
/// Keeps the inverse volume of an empty cell finite.
constexpr double minimum_volume = 1e-100;

void initialize_masses(Write<TracerMasses> masses, Read<Flow> flow, Read<Cell> cells) {
  for (std::size_t cell = 0; cell < cells.size(); ++cell) {
    const double depth = get_depth(flow[cell], cells[cell]);
    const double volume = depth * cells[cell].area;
    masses[cell] = {volume * std::min(25 + depth, ocean_concentrations[0]), volume * ocean_concentrations[1],
                    depth < 5 ? volume : 0};
  }
}

/// Finds the volume over which each cell's tracer mass leaves it: its volume before the step, or its total outflow if
/// that is larger, as it can be where water passes through a nearly dry cell. No mass then becomes negative.
COASTAL_VECTORIZED void compute_block_inverse_volumes(std::span<double> inverse_volumes, const Flow* __restrict flow,
                                                      const Cell* __restrict cells,
                                                      const SideBlock<double>& __restrict transports) {
  std::array<double, block_size> volumes;
  for (std::size_t lane = 0; lane < inverse_volumes.size(); ++lane) volumes[lane] = get_volume(flow[lane], cells[lane]);
  for (std::size_t lane = 0; lane < inverse_volumes.size(); ++lane) {
    double outflow = 0;
    double inflow = 0;
    for (const auto& side : transports) {
      outflow += std::max(side[lane], 0.0);
      inflow -= std::min(side[lane], 0.0);
    }
    inverse_volumes[lane] = 1 / (outflow + std::max(volumes[lane] - inflow, minimum_volume));
  }
}

void compute_inverse_volumes(Write<double> inverse_volumes, Read<std::uint32_t> is_wet, Read<Flow> flow,
                             Read<Cell> cells, Read<SideBlock<double>> transports) {
  if (is_wet[0] == 0) return;
  for (std::size_t first = 0; first < cells.size(); first += block_size) {
    compute_block_inverse_volumes(inverse_volumes.subspan(first, std::min(block_size, cells.size() - first)),
                                  &flow[first], &cells[first], transports[first / block_size]);
  }
}

void transport_masses(Write<TracerMasses> next, Read<std::uint32_t> is_wet, Read<TracerMasses> masses,
                      Read<TracerMasses> mass_halo, Read<double> inverse_volumes, Read<double> inverse_volume_halo,
                      Read<NeighborBlock> neighbors, Read<SideBlock<double>> transports) {
  if (is_wet[0] == 0) {
    std::ranges::copy(masses, next.begin());
    return;
  }
  const Neighborhood<TracerMasses> all_masses{masses, mass_halo, ocean_concentrations};
  const Neighborhood<double> all_inverse_volumes{inverse_volumes, inverse_volume_halo, 1};
  for (std::uint32_t cell = 0; cell < masses.size(); ++cell) {
    TracerMasses result = masses[cell];
#pragma GCC unroll 3
    for (std::size_t side = 0; side < 3; ++side) {
      const double transport = get_side(transports, cell, side);
      const std::uint32_t donor = get_donor(cell, get_side(neighbors, cell, side), transport);
      const double fraction = transport * all_inverse_volumes[donor];
      const TracerMasses& donor_masses = all_masses[donor];
      for (std::size_t tracer = 0; tracer < tracer_count; ++tracer) result[tracer] -= fraction * donor_masses[tracer];
    }
    next[cell] = result;
  }
}

}  // namespace

Tracers::Tracers(reprise::Runtime& runtime, const MeshFields& mesh, const FlowFields& flow)
    : runtime_(runtime),
      mesh_(mesh),
      masses_(runtime.create_field<TracerMasses>("tracer_masses_0", mesh.cell_tiles)),
      next_masses_(runtime.create_field<TracerMasses>("tracer_masses_1", mesh.cell_tiles)),
      inverse_volumes_(runtime.create_field<double>("inverse_volumes", mesh.cell_tiles)) {
  runtime.launch_index<initialize_masses>(mesh.tile_count, masses_[mesh.cell_tiles], flow.flow[mesh.cell_tiles],
                                          mesh.cells[mesh.cell_tiles]);
}

void Tracers::advance_step(const FlowFields& flow) {
  const reprise::Partition& cells = mesh_.cell_tiles;
  const reprise::Partition& blocks = mesh_.block_tiles;
  const reprise::Partition& tiles = mesh_.tile_elements;
  runtime_.launch_index<compute_inverse_volumes>(mesh_.tile_count, inverse_volumes_[cells], mesh_.is_tile_wet[tiles],
                                                 flow.flow[cells], mesh_.cells[cells], flow.transports[blocks]);
  runtime_.launch_index<transport_masses>(
      mesh_.tile_count, next_masses_[cells], mesh_.is_tile_wet[tiles], masses_[cells], masses_[mesh_.halos],
      inverse_volumes_[cells], inverse_volumes_[mesh_.halos], mesh_.neighbors[blocks], flow.transports[blocks]);
  std::swap(masses_, next_masses_);
}

}  // namespace coastal::tracers
