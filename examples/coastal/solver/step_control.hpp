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
  std::uint32_t is_next_pending = 0;  ///< Whether `next.duration` is yet to be taken from the tiles' estimates.
  std::uint32_t estimate_index = 0;   ///< Of those, in TileEstimates.
};

/// A tile's last two estimates. They are in the field "step_estimates", from which a hot start can read them.
using TileEstimates = std::array<double, 2>;

/// Chooses step durations by the CFL condition. The global minimum is computed at intervals and takes effect one
/// interval later, so that neither tasks nor the program wait for it. The interval is one step while the flow changes
/// quickly.
class StepControl {
 public:
  /// `runtime` and `mesh` must outlive it.
  StepControl(reprise::Runtime& runtime, const MeshFields& mesh, double wave_courant_number,
              std::uint64_t maximum_interval);

  /// Returns the duration of the step that starts from `flow`, which `step` steps have produced.
  double choose_duration(std::uint64_t step, reprise::Field<Flow> flow, double boundary_elevation);
  /// Blocks for the pending estimate.
  StepControlState read_state();
  [[nodiscard]] const StepControlState& get_state() const { return state_; }
  /// `state` has no pending estimate. Estimates for another Courant number are discarded.
  void restore_state(const StepControlState& state);

 private:
  [[nodiscard]] std::uint64_t choose_interval(std::uint64_t step) const;
  reprise::Future<double> estimate_duration(reprise::Field<Flow> flow);

  reprise::Runtime& runtime_;
  const MeshFields& mesh_;
  std::uint64_t maximum_interval_;
  StepControlState state_;
  reprise::Future<double> next_duration_;
  reprise::Field<TileEstimates> estimates_;
};

}  // namespace coastal::solver
