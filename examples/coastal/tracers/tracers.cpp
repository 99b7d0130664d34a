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
constexpr TracerMasses river_concentrations{0, 15, 0};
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

/// The concentrations of a cell in one vector register. The last lane is unused.
using Concentrations [[gnu::vector_size(32), gnu::aligned(8)]] = double;
static_assert(tracer_count == 3);
struct alignas(32) Donor {
  Concentrations concentrations;
};

/// Finds the volume over which each cell's tracer mass leaves it: its volume before the step, or its total outflow if
/// that is larger, as it can be where water passes through a nearly dry cell. No mass then becomes negative.
void compute_inverse_volumes(std::size_t count, const Flow* __restrict flow, const Cell* __restrict cells,
                             const SideBlock<double>& __restrict transports, double* __restrict inverse_volumes) {
  alignas(64) std::array<double, block_size> volumes{};
  for (std::size_t lane = 0; lane < count; ++lane) volumes[lane] = get_volume(flow[lane], cells[lane]);
  for (std::size_t lane = 0; lane < block_size; ++lane) {
    double outflow = 0;
    double inflow = 0;
    for (const auto& side : transports) {
      outflow += std::max(side[lane], 0.0);
      inflow -= std::min(side[lane], 0.0);
    }
    inverse_volumes[lane] = 1 / (outflow + std::max(volumes[lane] - inflow, minimum_volume));
  }
}

/// Calls `visit(cell, inverse_volume)` for the first `cell_count` cells of a tile.
void visit_inverse_volumes(std::size_t cell_count, Read<Flow> flow, Read<Cell> cells,
                           Read<SideBlock<double>> transports, const auto& visit) {
  for (std::size_t first = 0; first < cell_count; first += block_size) {
    const std::size_t count = std::min(block_size, cell_count - first);
    alignas(64) std::array<double, block_size> inverse_volumes;
    compute_inverse_volumes(count, &flow[first], &cells[first], transports[first / block_size], inverse_volumes.data());
    for (std::size_t lane = 0; lane < count; ++lane) visit(first + lane, inverse_volumes[lane]);
  }
}

/// Computes all that other tiles need. It follows the solver at once, so both halos travel in one message.
COASTAL_VECTORIZED void compute_border_values(std::span<TracerMasses> border, Read<TracerMasses> masses,
                                              Read<Flow> flow, Read<Cell> cells, Read<SideBlock<double>> transports) {
  visit_inverse_volumes(border.size(), flow, cells, transports, [&](std::size_t cell, double inverse_volume) {
    for (std::size_t tracer = 0; tracer < tracer_count; ++tracer)
      border[cell][tracer] = masses[cell][tracer] * inverse_volume;
  });
}

void compute_border_concentrations(Write<TracerMasses> border, Read<std::uint32_t> dry_step_count,
                                   Read<TracerMasses> masses, Read<Flow> flow, Read<Cell> cells,
                                   Read<SideBlock<double>> transports) {
  if (dry_step_count[0] == 0) compute_border_values(border, masses, flow, cells, transports);
}

/// `donors` is indexed by the local index plus 1, which makes 0 of `river_index`. This fills in the tile's own cells.
COASTAL_VECTORIZED void move_masses(TracerMasses* __restrict next, Donor* __restrict donors, Read<TracerMasses> masses,
                                    Read<Flow> flow, Read<Cell> cells, Read<NeighborBlock> neighbors,
                                    Read<SideBlock<double>> transports) {
  visit_inverse_volumes(cells.size(), flow, cells, transports, [&](std::size_t cell, double inverse_volume) {
    donors[cell + 1].concentrations =
        Concentrations{masses[cell][0], masses[cell][1], masses[cell][2]} * inverse_volume;
  });
  for (std::uint32_t block = 0; block < transports.size(); ++block) {
    const std::uint32_t first = block * block_size;
    alignas(64) NeighborBlock indices;
    for (std::size_t side = 0; side < 3; ++side) {
      for (std::uint32_t lane = 0; lane < block_size; ++lane) {
        indices[side][lane] = 1 + get_donor(first + lane, neighbors[block][side][lane], transports[block][side][lane]);
      }
    }
    for (std::size_t lane = 0, count = std::min(block_size, cells.size() - first); lane < count; ++lane) {
      const TracerMasses& old = masses[first + lane];
      Concentrations result{old[0], old[1], old[2]};
#pragma GCC unroll 3
      for (std::size_t side = 0; side < 3; ++side) {
        result -= transports[block][side][lane] * donors[indices[side][lane]].concentrations;
      }
      next[first + lane] = {result[0], result[1], result[2]};
    }
  }
}

/// `cells` is a padded tile.
void transport_masses(Write<TracerMasses> next, Read<std::uint32_t> dry_step_count, Read<TracerMasses> masses,
                      Read<TracerMasses> halo, Read<Flow> flow, Read<Cell> cells, Read<NeighborBlock> neighbors,
                      Read<SideBlock<double>> transports, Read<OpenSide> open_sides) {
  if (dry_step_count[0] != 0) {
    if (dry_step_count[0] < settled_step_count) std::ranges::copy(masses, next.begin());
    return;
  }
  const std::span donors = reprise::allocate_scratch<Donor>(1 + cells.size() + open_sides.size());
  const auto set_donor = [&](std::uint32_t index, const TracerMasses& values) {
    donors[index + 1].concentrations = Concentrations{values[0], values[1], values[2]};
  };
  set_donor(river_index, river_concentrations);
  for (std::size_t index = 0; index < halo.size(); ++index) set_donor(masses.size() + index, halo[index]);
  for (std::size_t index = 0; index < open_sides.size(); ++index) set_donor(cells.size() + index, ocean_concentrations);
  move_masses(next.data(), donors.data(), masses, flow, {cells.data(), masses.size()}, neighbors, transports);
}

}  // namespace

Tracers::Tracers(reprise::Runtime& runtime, const MeshFields& mesh, const FlowFields& flow)
    : runtime_(runtime),
      mesh_(mesh),
      masses_(runtime.create_field<TracerMasses>("tracer_masses_0", mesh.cell_tiles)),
      next_masses_(runtime.create_field<TracerMasses>("tracer_masses_1", mesh.cell_tiles)),
      border_concentrations_(runtime.create_field<TracerMasses>("border_concentrations", mesh.border_tiles)) {
  runtime.launch_index<initialize_masses>(mesh.tile_count, masses_[mesh.cell_tiles], flow.flow[mesh.cell_tiles],
                                          mesh.cells[mesh.cell_tiles]);
}

void Tracers::advance_step(const FlowFields& flow) {
  if (static const bool is_on = std::getenv("X_WAR"); is_on) {
    static auto other = runtime_.create_field<TracerMasses>("border_1", mesh_.border_tiles);
    static std::uint64_t step = 0;
    static auto buffered = border_concentrations_;
    border_concentrations_ = __builtin_popcount(step++ / 100) % 2 ? buffered : other;
  }
  const reprise::Partition& cells = mesh_.cell_tiles;
  const reprise::Partition& blocks = mesh_.block_tiles;
  const reprise::Partition& tiles = mesh_.tile_elements;
  runtime_.launch_index<compute_border_concentrations>(mesh_.tile_count, border_concentrations_[mesh_.border_tiles],
                                                       mesh_.dry_step_counts[tiles], masses_[cells], flow.flow[cells],
                                                       mesh_.cells[cells], flow.transports[blocks]);
  runtime_.launch_index<transport_masses>(mesh_.tile_count, next_masses_[cells], mesh_.dry_step_counts[tiles],
                                          masses_[cells], border_concentrations_[mesh_.border_halos], flow.flow[cells],
                                          mesh_.get_padded_cells(), mesh_.donor_neighbors[mesh_.local_block_tiles],
                                          flow.transports[blocks], mesh_.open_sides[mesh_.open_side_tiles]);
  std::swap(masses_, next_masses_);
}

}  // namespace coastal::tracers
