// What the two time integration schemes have in common.
#pragma once

#include <algorithm>
#include <cmath>
#include <functional>
#include <memory>

#include "common/fields.hpp"
#include "solver/solver.hpp"

namespace coastal::solver {

struct Sources {
  double duration = 0;
  Friction friction;
  Forcing forcing;
};

class Scheme {
 public:
  virtual ~Scheme() = default;
  /// Step duration in units of a cell's area over its perimeter and wave speed.
  [[nodiscard]] virtual double get_wave_courant_number() const = 0;
  /// Replaces `fields.flow` and `fields.transports`. `next_flow` is the spare time level before and after.
  virtual void advance_flow(FlowFields& fields, reprise::Field<Flow>& next_flow, const Sources& sources,
                            const WindFields* wind, const std::function<void()>& on_first_iteration) = 0;
};

std::unique_ptr<Scheme> create_explicit_scheme(reprise::Runtime& runtime, const MeshFields& mesh);
std::unique_ptr<Scheme> create_implicit_scheme(reprise::Runtime& runtime, const MeshFields& mesh);

/// Hydrostatic reconstruction: the depth over the higher of the two beds. Equal elevations give equal depths, so a
/// lake at rest produces no flux.
inline double get_edge_depth(double elevation, double edge_bed) { return std::max(elevation - edge_bed, 0.0); }

auto get_normal_velocity(const auto& flow, const SideShape& shape) {
  return flow.velocity_x * shape.normal_x + flow.velocity_y * shape.normal_y;
}

/// Applies wind, Coriolis force, curvature and friction to the discharge (depth times velocity) that the edge fluxes
/// left in a cell. Friction is implicit, which bounds the velocity as the depth tends to zero.
inline Flow apply_sources(const Sources& sources, const Cell& cell, double old_velocity_x, double elevation,
                          double discharge_x, double discharge_y) {
  const double rotation = sources.duration * (cell.coriolis + cell.curvature * old_velocity_x);
  discharge_x += sources.duration * sources.forcing.stress_x + rotation * discharge_y;
  discharge_y += sources.duration * sources.forcing.stress_y - rotation * discharge_x;
  const double depth = std::max(elevation - cell.bed, dry_depth);
  const double discharge = std::sqrt(discharge_x * discharge_x + discharge_y * discharge_y);
  const double scale =
      (depth > dry_depth ? depth : 0.0) / (depth * depth * (1 + sources.duration * sources.friction.linear) +
                                           sources.duration * sources.friction.quadratic * discharge);
  // Adding zero turns a negative zero into a positive one, so a dry cell has the same bits whether or not it is
  // skipped.
  return {elevation, scale * discharge_x + 0.0, scale * discharge_y + 0.0};
}

}  // namespace coastal::solver
