#include "solver/step_control.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <bit>
#include <cmath>
#include <stdexcept>
#include <utility>

#include "common/vectorize.hpp"

namespace coastal::solver {
namespace {

using reprise::Read;

/// Resolves the semidiurnal tide with 75 steps.
constexpr double maximum_step_duration = 600;
/// With 2, a uniform current would empty a cell in one step.
constexpr double advective_courant_number = 1.6;
/// Added to every depth, because a cell may be flooded between the estimate and the step that uses it.
constexpr double depth_margin = 0.5;
/// Steps between estimates. Each divides the first, so that the launch stream keeps a short period.
constexpr std::array<std::uint64_t, 4> intervals{20, 10, 4, 2};
/// Bounds the model time from an estimate to the end of its use, unless the interval is one step.
constexpr double maximum_estimate_age = 600;
/// A transient begins when consecutive estimates differ by this fraction, or the boundary moves by `depth_margin`.
constexpr double maximum_duration_change = 0.05;
constexpr std::uint64_t transient_step_count = 500;

/// Compares the rates as integers: non-negative floats have the same order, NaN ranks highest, and the loop vectorizes.
COASTAL_VECTORIZED float find_maximum_rate(Read<Cell> cells, Read<float> sizes, Read<Flow> flow,
                                           double wave_courant_number) {
  const auto wave_weight = static_cast<float>(1 / wave_courant_number);
  std::uint32_t maximum_bits = 0;
  for (std::size_t cell = 0; cell < cells.size(); ++cell) {
    const auto& [elevation, velocity_x, velocity_y] = flow[cell];
    const float speed = std::sqrt(static_cast<float>(velocity_x * velocity_x + velocity_y * velocity_y));
    const float celerity = std::sqrt(static_cast<float>(gravity * (elevation - cells[cell].bed + depth_margin)));
    const float rate =
        std::max((speed + celerity) * wave_weight, speed * static_cast<float>(1 / advective_courant_number));
    maximum_bits = std::max(maximum_bits, std::bit_cast<std::uint32_t>(rate / sizes[cell]));
  }
  return std::bit_cast<float>(maximum_bits);
}

double estimate_step_duration(reprise::ReadWrite<TileEstimates> estimates, std::uint32_t estimate_index,
                              Read<Cell> cells, Read<float> sizes, Read<Flow> flow, reprise::PointIndex tile,
                              double wave_courant_number) {
  const double rate = find_maximum_rate(cells, sizes, flow, wave_courant_number);
  if (!std::isfinite(rate)) {
    throw std::runtime_error(fmt::format("the solver is unstable: tile {} has a negative depth or NaN", tile.value));
  }
  return estimates[0][estimate_index] = 1 / std::max(rate, 1 / maximum_step_duration);
}

}  // namespace

StepControl::StepControl(reprise::Runtime& runtime, const MeshFields& mesh, double wave_courant_number,
                         std::uint64_t maximum_interval)
    : runtime_(runtime),
      mesh_(mesh),
      maximum_interval_(maximum_interval),
      estimates_(runtime.create_field<TileEstimates>("step_estimates", mesh.tile_elements)) {
  state_.wave_courant_number = wave_courant_number;
}

void StepControl::restore_state(const StepControlState& state) {
  if (state.wave_courant_number == state_.wave_courant_number) state_ = state;
}

double StepControl::choose_duration(std::uint64_t step, reprise::Field<Flow> flow, double boundary_elevation) {
  if (state_.current.duration == 0) {
    state_.current.duration = state_.next.duration = runtime_.wait(estimate_duration(flow));
  }
  if (std::abs(boundary_elevation - state_.current.boundary_elevation) > depth_margin) {
    state_.transient_end_step = step + transient_step_count;
  }
  if (step % choose_interval(step) == 0) {
    const StepControlState::Estimate next = read_state().next;
    if (std::abs(next.duration / state_.current.duration - 1) > maximum_duration_change) {
      state_.transient_end_step = step + transient_step_count;
    }
    state_.current = next;
    state_.next.boundary_elevation = boundary_elevation;
    state_.is_next_pending = 1;
    state_.estimate_index = 1 - state_.estimate_index;
    next_duration_ = estimate_duration(flow);
  }
  return state_.current.duration;
}

StepControlState StepControl::read_state() {
  if (std::exchange(state_.is_next_pending, 0) != 0)
    state_.next.duration = runtime_.wait(std::exchange(next_duration_, {}));
  return state_;
}

std::uint64_t StepControl::choose_interval(std::uint64_t step) const {
  if (step < state_.transient_end_step) return 1;
  for (const std::uint64_t interval : intervals) {
    const double age = 2 * static_cast<double>(interval) * state_.current.duration;
    if (interval <= maximum_interval_ && age <= maximum_estimate_age) return interval;
  }
  return 1;
}

reprise::Future<double> StepControl::estimate_duration(reprise::Field<Flow> flow) {
  const reprise::Partition& cells = mesh_.cell_tiles;
  return runtime_.reduce(
      reprise::Reduction::min,
      runtime_.launch_index<estimate_step_duration>(mesh_.tile_count, estimates_[mesh_.tile_elements],
                                                    state_.estimate_index, mesh_.cells[cells], mesh_.cell_sizes[cells],
                                                    flow[cells], reprise::point_index, state_.wave_courant_number));
}

}  // namespace coastal::solver
