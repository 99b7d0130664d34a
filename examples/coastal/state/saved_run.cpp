#include "state/saved_run.hpp"

#include <algorithm>
#include <cmath>

#include "common/record_reader.hpp"

namespace coastal::state {
namespace {

using reprise::SavedField;

[[noreturn]] void throw_no_state() {
  throw InputError("its checkpoint precedes the first step, or is not one of coastal");
}

const SavedField* find_field(const reprise::SavedCheckpoint& checkpoint, const auto& value, auto SavedField::*member) {
  const auto found = std::ranges::find(checkpoint.get_fields(), value, member);
  if (found == checkpoint.get_fields().end()) throw_no_state();
  return &*found;
}

// A step of version 0.2 issued, with one task for each tile: the forcing, the dry tiles, the solver, the CFL estimate
// and its reduction, the clock, and two launches of the tracers. Its fields have no names, and none holds the step.

struct Clock {
  double time = 0;
  double step_duration = 0;
};

/// The last row of the time series, which has one for every 10 steps.
struct Sample {
  std::uint64_t step = 0;
  double time = 0;
};

/// The row length depends on the stations, and there are 1,001 rows that start with step, time and volume.
Sample find_last_sample(const std::vector<double>& series) {
  constexpr std::size_t row_count = diagnostics::series_row_count;
  if (series.size() % row_count != 0 || series.size() < 3 * row_count) throw_no_state();
  Sample sample;
  for (std::size_t index = 0; index < series.size(); index += series.size() / row_count) {
    if (series[index + 1] > sample.time) sample = {static_cast<std::uint64_t>(series[index]), series[index + 1]};
  }
  return sample;
}

/// Counts the steps that the clock has completed from the stream positions that are no tasks, since those do not depend
/// on the output. The result is too high if the program had left its loop.
std::uint64_t count_steps_by_position(const reprise::SavedCheckpoint& checkpoint, std::size_t field_count,
                                      std::size_t tile_count, std::uint64_t step) {
  // Creating a field takes a position for each tile, and three fields have one tile. All waits but six follow a
  // reduction or a read. The set-up has two more reductions, two writes and a time mark.
  std::uint64_t count = checkpoint.get_position() - checkpoint.get_task_count() - ((field_count - 3) * tile_count + 3) -
                        (2 * checkpoint.get_wait_count() - 6) - 5;
  const auto futures = checkpoint.get_futures();
  const reprise::SavedFuture& newest = futures.back();
  const bool follows_solver_reduction =
      newest.position + 1 == checkpoint.get_position() && newest.value.size() < 48 && futures.size() != 1 + tile_count;
  if (follows_solver_reduction) --count;
  // A step has a reduction and a time mark. Samples have a reduction, and the step timer has collectives.
  const std::uint64_t last_step = step + 10;
  while (step < last_step && 2 * step + step / 10 + (step >= 30 ? 2 : 0) + step / 2111 < count) ++step;
  return step;
}

/// Whether the checkpoint follows the clock of a step, and precedes its last tracer launch.
bool are_tracers_behind(const reprise::SavedCheckpoint& checkpoint, std::size_t tile_count) {
  const auto futures = checkpoint.get_futures();
  const reprise::SavedFuture& newest = futures.back();
  const std::uint64_t later_count = checkpoint.get_position() - newest.position - 1;
  return futures.size() <= 2 && newest.value.size() == sizeof(double) &&
         (later_count == tile_count || later_count == 2 * tile_count);
}

}  // namespace

SavedRun::SavedRun(const std::string& path) : checkpoint_(path) {
  if (checkpoint_.get_fields().empty()) throw_no_state();
  if (checkpoint_.get_fields().front().name.empty()) {
    find_state_of_version_0_2();
  } else {
    find_state();
  }
}

void SavedRun::find_state() {
  const auto get_field = [this](const std::string& name) { return find_field(checkpoint_, name, &SavedField::name); };
  const ProgressRecord record = read_tile<ProgressRecord>(get_field("progress"), 0).at(0);
  progress = record.progress;
  solver::StepControlState& control = progress.step_control;
  if (control.wave_courant_number == 0) throw_no_state();
  cells = get_field("cells");
  nodes = get_field("nodes");
  patch_corners = get_field("patch_corners");
  origins = get_field("cell_origins");
  flow = get_field("flow_" + std::to_string(record.flow_level));
  masses = get_field("tracer_masses_" + std::to_string(record.mass_level));
  next_flow_ = get_field("flow_" + std::to_string(1 - record.flow_level));
  next_masses_ = get_field("tracer_masses_" + std::to_string(1 - record.mass_level));
  series_ = get_field("time_series");
  tile_count = cells->tile_sizes.size();
  if (std::exchange(control.is_next_pending, 0) == 0) return;
  control.next.duration = std::numeric_limits<double>::infinity();
  for (std::size_t tile = 0; tile < tile_count; ++tile) {
    const auto estimates = read_tile<solver::TileEstimates>(get_field("step_estimates"), tile).at(0);
    control.next.duration = std::min(control.next.duration, estimates.at(control.estimate_index));
  }
}

void SavedRun::find_state_of_version_0_2() {
  const auto [first, last] = std::ranges::minmax_element(checkpoint_.get_fields(), {}, &SavedField::slot);
  const std::uint32_t first_slot = first->slot;
  const std::uint32_t field_count = last->slot - first_slot + 1;
  constexpr std::uint32_t explicit_field_count = 23;
  constexpr std::uint32_t implicit_field_count = 31;
  if ((field_count != explicit_field_count && field_count != implicit_field_count) || checkpoint_.get_futures().empty())
    throw_no_state();
  const auto get_field = [&](std::uint32_t index) {
    return find_field(checkpoint_, first_slot + index, &SavedField::slot);
  };
  cells = get_field(0);
  patch_corners = get_field(11);
  nodes = get_field(12);
  const SavedField* clocks = get_field(15);
  tile_count = clocks->tile_sizes.size();

  const Clock clock = read_tile<Clock>(clocks, 0).at(0);
  series_ = get_field(field_count - 1);
  const Sample sample = find_last_sample(read_tile<double>(series_, 0));
  progress.time = clock.time;
  progress.step = count_steps_by_position(checkpoint_, field_count, tile_count, sample.step);
  const double elapsed_steps = (clock.time - sample.time) / clock.step_duration;
  if (std::abs(elapsed_steps - std::round(elapsed_steps)) < 0.1) {
    progress.step = std::min<std::uint64_t>(progress.step, sample.step + std::llround(elapsed_steps));
  }
  if (std::abs(static_cast<double>(progress.step - sample.step) - elapsed_steps) > 0.25 * elapsed_steps) {
    throw InputError("the step of its checkpoint is ambiguous; resume it for some steps with version 0.2");
  }
  if (are_tracers_behind(checkpoint_, tile_count)) transports = get_field(14);
  wet_flags = get_field(4);
  flow = get_field(progress.step % 2 == 0 ? 13 : 16);
  masses = get_field(field_count - 6 + (progress.step + (transports != nullptr ? 1 : 0)) % 2);
}

}  // namespace coastal::state
