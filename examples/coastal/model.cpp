#include "model.hpp"

namespace coastal {

Model::Model(reprise::Runtime& runtime, const mesh::MeshInput& input, const ModelOptions& options)
    : runtime_(runtime),
      options_(options),
      mesh_(mesh::create_mesh(runtime, input, options.mesh)),
      solver_(runtime, mesh_.fields, options.solver),
      tracers_(runtime, mesh_.fields, get_flow()),
      snapshots_(runtime, mesh_.fields, options.output_directory, options.start_date.value_or(0)),
      diagnostics_(runtime, mesh_.fields, mesh_.stations, mesh_.transect, options.output_directory) {
  diagnostics_.record_sample(0, get_flow(), get_masses());
}

void Model::advance_step() {
  const double duration =
      solver_.choose_step_duration(step_, io::evaluate_record(options_.forcing, get_time()).elevation);
  const Forcing forcing = io::evaluate_forcing(options_.forcing, get_time(), duration);
  mesh::update_wet_tiles(runtime_, mesh_.fields, get_flow().flow);
  solver_.advance_step(duration, forcing, [this] {
    if (step_ > 0 && step_ % diagnostics::dump_interval == 0) diagnostics_.dump_transect(step_, get_flow());
  });
  tracers_.advance_step(get_flow());
  ++step_;
  if (step_ % diagnostics::sample_interval == 0) diagnostics_.record_sample(step_, get_flow(), get_masses());
  if (step_ % diagnostics::dump_interval == 0) diagnostics_.write_series(step_);
  if (step_ % options_.snapshot_interval == 0) write_snapshot();
}

void Model::write_final_outputs() {
  if (step_ == 0 || step_ % options_.snapshot_interval != 0) write_snapshot();
  if (step_ == 0 || step_ % diagnostics::dump_interval != 0) {
    diagnostics_.write_series(step_);
  } else {
    diagnostics_.dump_transect(step_, get_flow());
  }
}

void Model::write_snapshot() {
  if (!options_.output_directory.empty()) snapshots_.write_snapshot(step_, get_flow(), get_masses());
}

diagnostics::Totals Model::read_totals() {
  return runtime_.wait(diagnostics_.compute_totals(get_flow(), get_masses()));
}

}  // namespace coastal
