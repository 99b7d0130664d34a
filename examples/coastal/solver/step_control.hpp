#pragma once

#include <cstdint>

#include "common/fields.hpp"

namespace coastal::solver {

/// All that determines the durations of later steps, besides the flow and the forcing.
struct StepControlState {
  /// A stable step duration, and the boundary elevation at the time of the flow from which it was computed.
  struct Estimate {
    double duration = 0;  ///< 0 if there is no estimate yet.
    double boundary_elevation = 0;
  };
  Estimate current;
  Estimate next;
  double wave_courant_number = 0;  ///< For which the estimates hold.
  std::uint64_t transient_end_step = 0;
};

/// Chooses step durations by the CFL condition. The global minimum is computed at intervals and takes effect one
/// interval later, so that neither tasks nor the program wait for it. The interval is one step while the flow changes
/// quickly.
class StepControl {
 public:
  /// `runtime` and `mesh` must outlive it. Estimates of `state` for another `wave_courant_number` are discarded.
  StepControl(reprise::Runtime& runtime, const MeshFields& mesh, double wave_courant_number,
              std::uint64_t maximum_interval, const StepControlState& state);

  /// Returns the duration of the step that starts from `flow`, which `step` steps have produced.
  double choose_duration(std::uint64_t step, reprise::Field<Flow> flow, double boundary_elevation);
  /// Blocks.
  StepControlState read_state();

 private:
  [[nodiscard]] std::uint64_t choose_interval(std::uint64_t step) const;
  reprise::Future<double> estimate_duration(reprise::Field<Flow> flow);

  reprise::Runtime& runtime_;
  const MeshFields& mesh_;
  std::uint64_t maximum_interval_;
  StepControlState state_;
  reprise::Future<double> next_duration_;  ///< If not empty, replaces `state_.next.duration`.
};

}  // namespace coastal::solver
