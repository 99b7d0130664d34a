#include "tracers/tracers.hpp"

#include <algorithm>
#include <utility>
#include <vector>

#include "common/edge_loop.hpp"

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
void compute_inverse_volumes(Write<double> inverse_volumes, Read<std::uint32_t> is_wet, Read<Flow> flow,
                             Read<Cell> cells, Read<EdgeRanges> ranges, Read<Edge> edges, Read<double> transports) {
  if (is_wet[0] == 0) return;
  thread_local std::vector<double> outflows;
  const std::span<double> inflows = inverse_volumes;
  outflows.assign(cells.size(), 0.0);
  std::ranges::fill(inflows, 0.0);
  visit_edges(ranges[0], edges, [&, outflows = outflows.data()](std::size_t edge, std::uint32_t left, RightCell right) {
    const double forward = std::max(transports[edge], 0.0);
    const double backward = forward - transports[edge];
    outflows[left] += forward;
    inflows[left] += backward;
    if (!right) return;
    outflows[*right] += backward;
    inflows[*right] += forward;
  });
  for (std::size_t cell = 0; cell < cells.size(); ++cell) {
    const double retained_volume = std::max(get_volume(flow[cell], cells[cell]) - inflows[cell], minimum_volume);
    inverse_volumes[cell] = 1 / (outflows[cell] + retained_volume);
  }
}

void transport_masses(Write<TracerMasses> next, Read<std::uint32_t> is_wet, Read<TracerMasses> masses,
                      Read<TracerMasses> mass_halo, Read<double> inverse_volumes, Read<double> inverse_volume_halo,
                      Read<EdgeRanges> ranges, Read<Edge> edges, Read<double> transports) {
  std::ranges::copy(masses, next.begin());
  if (is_wet[0] == 0) return;
  const auto move_masses = [&](std::size_t edge, std::uint32_t left, RightCell right, const TracerMasses& right_masses,
                               double right_inverse_volume) {
    // The direction of a transport is unpredictable, so both donors are weighted instead of selecting one.
    const double forward = std::max(transports[edge], 0.0);
    const double left_fraction = forward * inverse_volumes[left];
    const double right_fraction = (forward - transports[edge]) * right_inverse_volume;
    TracerMasses moved{};
    for (std::size_t tracer = 0; tracer < tracer_count; ++tracer) {
      moved[tracer] = left_fraction * masses[left][tracer] - right_fraction * right_masses[tracer];
    }
    for (std::size_t tracer = 0; tracer < tracer_count; ++tracer) next[left][tracer] -= moved[tracer];
    if (!right) return;
    for (std::size_t tracer = 0; tracer < tracer_count; ++tracer) next[*right][tracer] += moved[tracer];
  };
  visit_edges(ranges[0], edges, move_masses, Neighborhood<TracerMasses>{masses, mass_halo, ocean_concentrations},
              Neighborhood<double>{inverse_volumes, inverse_volume_halo, 1});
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
  const reprise::Partition& edges = mesh_.edge_tiles;
  const reprise::Partition& tiles = mesh_.tile_elements;
  runtime_.launch_index<compute_inverse_volumes>(mesh_.tile_count, inverse_volumes_[cells], mesh_.is_tile_wet[tiles],
                                                 flow.flow[cells], mesh_.cells[cells], mesh_.edge_ranges[tiles],
                                                 mesh_.edges[edges], flow.transports[edges]);
  runtime_.launch_index<transport_masses>(mesh_.tile_count, next_masses_[cells], mesh_.is_tile_wet[tiles],
                                          masses_[cells], masses_[mesh_.halos], inverse_volumes_[cells],
                                          inverse_volumes_[mesh_.halos], mesh_.edge_ranges[tiles], mesh_.edges[edges],
                                          flow.transports[edges]);
  std::swap(masses_, next_masses_);
}

}  // namespace coastal::tracers
