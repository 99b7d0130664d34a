#include "model.hpp"

#include <fmt/format.h>

#include <cmath>

#include "common/record_reader.hpp"

namespace coastal {
namespace {

void store_progress(reprise::Write<state::ProgressRecord> field, const state::ProgressRecord& record) {
  field[0] = record;
}

}  // namespace

Model::Model(reprise::Runtime& runtime, const mesh::MeshInput& input, const ModelOptions& options)
    : runtime_(runtime),
      options_(options),
      mesh_(mesh::create_mesh(runtime, input, options.mesh)),
      solver_(runtime, mesh_.fields, options.solver),
      tracers_(runtime, mesh_.fields, get_flow()),
      start_date_(initialize_state()),
      diagnostics_(runtime, mesh_.fields, mesh_.stations, mesh_.transect, options.output_directory) {
  const io::ForcingOptions& forcing = options.forcing;
  const std::size_t river_count = mesh_.fields.structure_counts.river_count;
  const std::size_t discharge_count =
      io::evaluate_record(forcing, forcing.records.empty() ? 0 : forcing.records[0].time).discharges.size();
  if (discharge_count != river_count) {
    throw InputError(
        fmt::format("{}: the mesh has {} rivers, but {} discharges are given; each river needs a discharge column in "
                    "--forcing or a value in --discharge, unless --close-flux-boundaries makes it a wall",
                    input.name, river_count, discharge_count));
  }
  if (step_ % diagnostics::sample_interval == 0) diagnostics_.record_sample(step_, get_flow(), get_masses());
  if (!options.output_directory.empty()) {
    snapshot_writer_ = io::create_snapshot_writer(runtime, mesh_.fields, options.snapshot_format,
                                                  std::isnan(start_date_) ? 0 : start_date_);
  }
  const reprise::Partition progress_tiles = runtime.create_partition(1, 1);
  progress_ = runtime.create_field<state::ProgressRecord>("progress", progress_tiles)[progress_tiles[0]];
  record_progress();
}

double Model::initialize_state() {
  state::Progress progress;
  if (!options_.initial_state.empty()) {
    const state::StateFields fields{get_flow(), get_masses()};
    const std::optional<state::LoadedRun> run = state::load_run(runtime_, mesh_.fields, fields, options_.initial_state);
    progress = run ? run->progress : state::load_store(runtime_, mesh_.fields, fields, options_.initial_state);
    if (run && run->needs_tracer_step) tracers_.advance_step(get_flow());
    step_ = first_step_ = progress.step;
    solver_.set_time(progress.time);
    solver_.get_step_control().restore_state(progress.step_control);
  }
  const double start_date = options_.start_date.value_or(progress.start_date);
  io::ForcingOptions& forcing = options_.forcing;
  if (!forcing.start_date) return start_date;
  if (std::isnan(start_date)) return *forcing.start_date;
  for (io::ForcingRecord& record : forcing.records) record.time += *forcing.start_date - start_date;
  return start_date;
}

void Model::record_progress() {
  runtime_.launch<store_progress>(
      progress_, state::ProgressRecord{{step_, get_time(), start_date_, solver_.get_step_control().get_state()},
                                       get_flow().flow.handle == first_flow_level_ ? 0U : 1U,
                                       get_masses().handle == first_mass_level_ ? 0U : 1U});
}

void Model::save_state(const std::string& path) {
  state::save_store(runtime_, mesh_.fields, {get_flow(), get_masses()},
                    {step_, get_time(), start_date_, solver_.get_step_control().read_state()}, path);
}

void Model::advance_step() {
  const io::ForcingRecord record = io::evaluate_record(options_.forcing, get_time());
  const double duration = solver_.choose_step_duration(step_, record.elevation, record.discharges);
  const Forcing forcing = io::evaluate_forcing(options_.forcing, get_time(), duration);
  mesh::update_wet_tiles(runtime_, mesh_.fields, get_flow().flow);
  solver_.advance_step(duration, forcing, record.discharges, [this] {
    if (step_ > 0 && step_ % diagnostics::dump_interval == 0) diagnostics_.dump_transect(step_, get_flow());
  });
  tracers_.advance_step(get_flow());
  ++step_;
  if (step_ % diagnostics::sample_interval == 0) diagnostics_.record_sample(step_, get_flow(), get_masses());
  if (step_ % diagnostics::dump_interval == 0) diagnostics_.write_series(step_);
  if (step_ % options_.snapshot_interval == 0) write_snapshot();
  record_progress();
}

void Model::write_final_outputs() {
  if (step_ == first_step_ || step_ % options_.snapshot_interval != 0) write_snapshot();
  diagnostics_.complete_samples(0);
  diagnostics_.write_series(step_);
  if (step_ > 0 && step_ % diagnostics::dump_interval == 0) diagnostics_.dump_transect(step_, get_flow());
}

void Model::write_snapshot() {
  if (!snapshot_writer_) return;
  snapshot_writer_(options_.output_directory / fmt::format("snapshot_{:07}", step_), get_flow(), get_masses());
}

diagnostics::Totals Model::read_totals() {
  return runtime_.wait(diagnostics_.compute_totals(get_flow(), get_masses()));
}

}  // namespace coastal
