#include "model.hpp"

#include <fmt/format.h>

#include <cmath>

#include "input_check.hpp"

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
      diagnostics_(runtime, mesh_.fields, mesh_.stations, mesh_.transect, options.output_directory,
                   options.should_mask_dry_stations) {
  check_discharge_count(input.name, mesh_.fields.structure_counts, options.forcing);
  if (const auto run = std::exchange(loaded_run_, {}); run && run->series_column_count != 0)
    diagnostics_.write_earlier_series(run->series, run->series_column_count, run->first_series_step);
  if (step_ % diagnostics::sample_interval == 0) diagnostics_.record_sample(step_, get_flow(), get_masses());
  if (step_ > 0 && step_ % diagnostics::steps_per_series_file == 0 && !runtime.is_replaying_legacy_call())
    diagnostics_.write_series(step_);
  if (!options.output_directory.empty()) {
    snapshot_writer_ = io::create_snapshot_writer(runtime, mesh_.fields, options.snapshot_format,
                                                  std::isnan(start_date_) ? 0 : start_date_);
  }
  if (!options.history_path.empty())
    history_writer_ = io::create_history_writer(runtime, mesh_.fields, std::isnan(start_date_) ? 0 : start_date_);
  if (!options.forcing.wind_field.empty())
    wind_field_.emplace(runtime, mesh_.fields, options.forcing.wind_field, start_date_,
                        options.forcing.maximum_wind_gap);
  const reprise::Partition progress_tiles = runtime.create_partition(1, 1);
  progress_ = runtime.create_field<state::ProgressRecord>("progress", progress_tiles)[progress_tiles[0]];
  record_progress();
}

double Model::initialize_state() {
  state::Progress progress;
  if (!options_.initial_state.empty()) {
    const state::StateFields fields{get_flow(), get_masses()};
    loaded_run_ = state::load_run(runtime_, mesh_.fields, fields, options_.initial_state);
    progress =
        loaded_run_ ? loaded_run_->progress : state::load_store(runtime_, mesh_.fields, fields, options_.initial_state);
    if (loaded_run_ && loaded_run_->needs_tracer_step) tracers_.advance_step(get_flow());
    step_ = first_step_ = progress.step;
    solver_.set_time(progress.time);
    solver_.get_step_control().restore_state(progress.step_control);
  }
  double start_date = options_.start_date.value_or(progress.start_date);
  std::optional<double> first_date;  // From which all series have records.
  for (const io::ForcingSeries& series : options_.forcing.series) first_date = std::max(first_date, series.start_date);
  if (!options_.forcing.wind_field.empty() && std::isnan(start_date))
    first_date = std::max(first_date, {std::ceil(io::read_first_wind_date(runtime_, options_.forcing.wind_field))});
  if (first_date && std::isnan(start_date)) start_date = *first_date - std::floor(progress.time);
  for (io::ForcingSeries& series : options_.forcing.series) {
    if (!series.start_date) continue;
    for (io::ForcingRecord& record : series.records) record.time += *series.start_date - start_date;
  }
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
  const WindFields* wind = wind_field_ ? &wind_field_->load_wind(get_time()) : nullptr;
  mesh::update_wet_tiles(runtime_, mesh_.fields, get_flow().flow);
  solver_.advance_step(duration, forcing, record.discharges, wind, [this] {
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
  if (history_writer_) history_writer_->destroy_fields();
  diagnostics_.complete_samples(0);
  diagnostics_.write_series(step_);
  if (step_ > 0 && step_ % diagnostics::dump_interval == 0) diagnostics_.dump_transect(step_, get_flow());
}

void Model::write_snapshot() {
  if (history_writer_) history_writer_->append_snapshot(options_.history_path, get_flow(), get_masses());
  if (!snapshot_writer_) return;
  snapshot_writer_(options_.output_directory / fmt::format("snapshot_{:07}", step_), get_flow(), get_masses());
}

diagnostics::Totals Model::read_totals() {
  return runtime_.wait(diagnostics_.compute_totals(get_flow(), get_masses()));
}

}  // namespace coastal
