// The tracers library: conservative upwind transport with the volumes that the solver moved.
#pragma once

#include "common/fields.hpp"

namespace coastal::tracers {

class Tracers {
 public:
  /// Salinity rises with depth, temperature is uniform, and dye marks the water shallower than 5 m. `runtime` and
  /// `mesh` must outlive the tracers.
  Tracers(reprise::Runtime& runtime, const MeshFields& mesh, const FlowFields& flow);

  /// Issues the transport of the step that produced `flow`.
  void advance_step(const FlowFields& flow);

  /// The field rotates between time levels, so call this again after each step.
  [[nodiscard]] reprise::Field<TracerMasses> get_masses() const { return masses_; }

 private:
  reprise::Runtime& runtime_;
  const MeshFields& mesh_;
  reprise::Field<TracerMasses> masses_;
  reprise::Field<TracerMasses> next_masses_;
  reprise::Field<TracerMasses> border_concentrations_;
};

}  // namespace coastal::tracers
