#include "model.hpp"

#include <fmt/format.h>

#include "common/record_reader.hpp"

namespace coastal {
namespace {

mesh::Options get_mesh_options(const ModelOptions& options) {
  mesh::Options result = options.mesh;
  result.halo_layer_count = solver::count_halo_layers(options.solver.method);
  return result;
}

}  // namespace

Model::Model(reprise::Runtime& runtime, const mesh::MeshInput& input, const ModelOptions& options)
    : runtime_(runtime),
      options_(options),
      mesh_(mesh::create_mesh(runtime, input, get_mesh_options(options))),
      solver_(runtime, mesh_.fields, options.solver),
      tracers_(runtime, mesh_.fields, get_flow()),
      snapshots_(runtime, mesh_.fields, options.output_directory, options.start_date.value_or(0)),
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
  diagnostics_.record_sample(0, get_flow(), get_masses());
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
