// Forward Euler substeps with hydrostatic reconstruction. Mass and normal momentum use the Rusanov flux; tangential
// momentum is upwinded with the mass flux, which keeps slow currents from being smeared at the wave speed.
#include <algorithm>
#include <array>
#include <cmath>
#include <utility>

#include "common/vectorize.hpp"
#include "solver/scheme.hpp"

namespace coastal::solver {
namespace {

using reprise::Read;
using reprise::ReadWrite;
using reprise::Write;

constexpr int substep_count = 4;
/// Depths stay positive up to 4/3, and waves are stable up to 2.
constexpr double substep_courant_number = 1.2;

/// Consecutive edges as a structure of arrays, which separates the vectorizable arithmetic from the indexed accesses.
struct EdgeBlock {
  static constexpr std::size_t capacity = 64;
  using Column = std::array<double, capacity>;
  struct Side {
    Column elevation, velocity_x, velocity_y;
    Column impulse_x, impulse_y;  ///< Change of the cell's discharge times its area.

    void set_flow(std::size_t index, const Flow& flow) {
      elevation[index] = flow.elevation;
      velocity_x[index] = flow.velocity_x;
      velocity_y[index] = flow.velocity_y;
    }
    [[nodiscard]] Flow get_flow(std::size_t index) const {
      return {elevation[index], velocity_x[index], velocity_y[index]};
    }
  };
  alignas(64) Side left, right;
  Column transport;
};

/// Swapping the sides of an edge negates the transport exactly, so two tiles agree on the edges between them.
COASTAL_VECTORIZED void compute_fluxes(EdgeBlock& __restrict block, std::span<const EdgeShape> shapes,
                                       double duration) {
  for (std::size_t index = 0; index < shapes.size(); ++index) {
    const EdgeShape& shape = shapes[index];
    const Flow left = block.left.get_flow(index);
    const Flow right = block.right.get_flow(index);
    const double left_depth = get_edge_depth(left.elevation, shape.bed);
    const double right_depth = get_edge_depth(right.elevation, shape.bed);
    const double left_velocity = get_normal_velocity(left, shape);
    const double right_velocity = get_normal_velocity(right, shape);
    const double left_discharge = left_depth * left_velocity;
    const double right_discharge = right_depth * right_velocity;
    const double depth = std::max(left_depth, right_depth);
    const double speed = std::sqrt(gravity * depth) + std::max(std::abs(left_velocity), std::abs(right_velocity));
    const double weight = (depth > dry_depth ? duration / 2 : 0.0) * shape.length;

    const double transport = weight * (left_discharge + right_discharge - speed * (right_depth - left_depth));
    const double normal = weight * (left_discharge * left_velocity + right_discharge * right_velocity -
                                    speed * (right_discharge - left_discharge));
    const double pressure = weight * (gravity / 2) * (right_depth - left_depth) * (right_depth + left_depth);
    const double left_tangent = left.velocity_y * shape.normal_x - left.velocity_x * shape.normal_y;
    const double right_tangent = right.velocity_y * shape.normal_x - right.velocity_x * shape.normal_y;
    const double tangential = transport * (transport > 0 ? left_tangent : right_tangent);

    block.transport[index] = transport;
    block.left.impulse_x[index] = tangential * shape.normal_y - (normal + pressure) * shape.normal_x;
    block.left.impulse_y[index] = -tangential * shape.normal_x - (normal + pressure) * shape.normal_y;
    block.right.impulse_x[index] = (normal - pressure) * shape.normal_x - tangential * shape.normal_y;
    block.right.impulse_y[index] = (normal - pressure) * shape.normal_y + tangential * shape.normal_x;
  }
}

/// On entry, `next` holds each cell's change of volume and of discharge times area.
COASTAL_VECTORIZED void update_cells(std::span<const Cell> cells, const Flow* __restrict flow, Flow* __restrict next,
                                     Sources sources) {
  for (std::size_t cell = 0; cell < cells.size(); ++cell) {
    const double inverse_area = 1.0 / cells[cell].area;
    const double depth = get_depth(flow[cell], cells[cell]);
    next[cell] = apply_sources(sources, cells[cell], flow[cell].velocity_x,
                               flow[cell].elevation + inverse_area * next[cell].elevation,
                               depth * flow[cell].velocity_x + inverse_area * next[cell].velocity_x,
                               depth * flow[cell].velocity_y + inverse_area * next[cell].velocity_y);
  }
}

Flow add_normal_velocity(const Flow& flow, const EdgeShape& shape, double increment) {
  return {flow.elevation, flow.velocity_x + increment * shape.normal_x, flow.velocity_y + increment * shape.normal_y};
}

/// Keeps the outgoing Riemann invariant, so that the elevation on the edge is `elevation`.
Flow create_open_ghost(const Flow& inside, const EdgeShape& shape, double elevation) {
  const double inside_depth = get_edge_depth(inside.elevation, shape.bed);
  const double outside_depth = get_edge_depth(elevation, shape.bed);
  const double velocity =
      get_normal_velocity(inside, shape) +
      (inside_depth - outside_depth) * std::sqrt(gravity / std::max({inside_depth, outside_depth, dry_depth}));
  return add_normal_velocity({elevation}, shape, velocity);
}

/// One substep of one tile.
struct TileUpdate {
  EdgeRanges ranges;
  Read<Edge> edges;
  Read<EdgeShape> shapes;
  Read<Flow> flow;
  Read<Flow> halo;
  Write<Flow> next;
  ReadWrite<double> transports;
  double boundary_elevation;
  double duration;

  [[nodiscard]] bool has_wet_neighbor() const {
    for (std::size_t edge = ranges.halo_begin; edge < ranges.wall_begin; ++edge) {
      const double elevation = edge < ranges.open_begin ? halo[edges[edge].right].elevation : boundary_elevation;
      if (get_edge_depth(elevation, shapes[edge].bed) > dry_depth) return true;
    }
    return false;
  }

  [[nodiscard]] Flow get_outside_flow(std::size_t edge) const {
    if (edge < ranges.open_begin) return halo[edges[edge].right];
    const Flow& inside = flow[edges[edge].left];
    if (edge < ranges.wall_begin) return create_open_ghost(inside, shapes[edge], boundary_elevation);
    return add_normal_velocity(inside, shapes[edge], -2 * get_normal_velocity(inside, shapes[edge]));
  }

  void add_change(std::uint32_t cell, double volume, const EdgeBlock::Side& side, std::size_t index) const {
    next[cell].elevation += volume;
    next[cell].velocity_x += side.impulse_x[index];
    next[cell].velocity_y += side.impulse_y[index];
  }

  template <bool IsInterior>
  void accumulate_fluxes(std::size_t begin, std::size_t end) const {
    EdgeBlock block;  // NOLINT(cppcoreguidelines-pro-type-member-init): each entry is written before it is read.
    for (std::size_t first = begin; first < end; first += EdgeBlock::capacity) {
      const std::size_t count = std::min(EdgeBlock::capacity, end - first);
      for (std::size_t index = 0; index < count; ++index) {
        const Edge edge = edges[first + index];
        block.left.set_flow(index, flow[edge.left]);
        block.right.set_flow(index, IsInterior ? flow[edge.right] : get_outside_flow(first + index));
      }
      compute_fluxes(block, shapes.subspan(first, count), duration);
      for (std::size_t index = 0; index < count; ++index) {
        const Edge edge = edges[first + index];
        // The rounded normal is not exactly a unit vector, so the mirrored ghost alone would leak through a wall.
        const double transport = IsInterior || first + index < ranges.wall_begin ? block.transport[index] : 0.0;
        transports[first + index] += transport;
        add_change(edge.left, -transport, block.left, index);
        if constexpr (IsInterior) add_change(edge.right, transport, block.right, index);
      }
    }
  }
};

void advance_substep(Write<Flow> next, ReadWrite<double> transports, ReadWrite<std::uint32_t> is_wet, Read<Flow> flow,
                     Read<Flow> halo, Read<Cell> cells, Read<EdgeRanges> ranges, Read<Edge> edges,
                     Read<EdgeShape> shapes, Read<Clock> clock, Read<Forcing> forcing, Friction friction, int substep) {
  const double duration = clock[0].step_duration / substep_count;
  const double boundary_elevation =
      std::lerp(forcing[0].start_elevation, forcing[0].end_elevation, static_cast<double>(substep) / substep_count);
  const TileUpdate update{ranges[0], edges, shapes, flow, halo, next, transports, boundary_elevation, duration};
  if (substep == 0) std::ranges::fill(transports, 0.0);
  if (is_wet[0] == 0 && !update.has_wet_neighbor()) {
    std::ranges::copy(flow, next.begin());
    return;
  }
  is_wet[0] = 1;
  // The edge loop first touches `flow` in an order that the hardware prefetcher does not follow.
  for (std::size_t cell = 0; cell < flow.size(); ++cell) {
    __builtin_prefetch(&flow[cell]);
    next[cell] = {};
  }
  update.accumulate_fluxes<true>(0, ranges[0].halo_begin);
  update.accumulate_fluxes<false>(ranges[0].halo_begin, ranges[0].end);
  update_cells(cells, flow.data(), next.data(), {duration, friction, forcing[0]});
}

class ExplicitScheme final : public Scheme {
 public:
  ExplicitScheme(reprise::Runtime& runtime, const MeshFields& mesh, Friction friction)
      : runtime_(runtime), mesh_(mesh), friction_(friction) {}

  [[nodiscard]] double get_wave_courant_number() const override { return substep_count * substep_courant_number; }

  void advance_flow(FlowFields& fields, reprise::Field<Flow>& next_flow, reprise::Field<Forcing> forcing,
                    const std::function<void()>& on_first_iteration) override {
    const reprise::Partition& cells = mesh_.cell_tiles;
    const reprise::Partition& edges = mesh_.edge_tiles;
    const reprise::Partition& tiles = mesh_.tile_elements;
    for (int substep = 0; substep < substep_count; ++substep) {
      runtime_.launch_index<advance_substep>(
          mesh_.tile_count, next_flow[cells], fields.transports[edges], mesh_.is_tile_wet[tiles], fields.flow[cells],
          fields.flow[mesh_.halos], mesh_.cells[cells], mesh_.edge_ranges[tiles], mesh_.edges[edges],
          mesh_.edge_shapes[edges], fields.clocks[tiles], forcing[tiles], friction_, substep);
      if (substep == 0) on_first_iteration();
      std::swap(fields.flow, next_flow);
    }
  }

 private:
  reprise::Runtime& runtime_;
  const MeshFields& mesh_;
  Friction friction_;
};

}  // namespace

std::unique_ptr<Scheme> create_explicit_scheme(reprise::Runtime& runtime, const MeshFields& mesh, Friction friction) {
  return std::make_unique<ExplicitScheme>(runtime, mesh, friction);
}

}  // namespace coastal::solver
