#include <fmt/format.h>
#include <fmt/ranges.h>

#include <CLI/CLI.hpp>
#include <cmath>
#include <cstdio>
#include <exception>
#include <map>
#include <reprise/input_file.hpp>
#include <string>

#include "common/record_reader.hpp"
#include "input_check.hpp"
#include "io/forcing_file.hpp"
#include "io/table.hpp"
#include "model.hpp"
#include "step_timer.hpp"

namespace coastal {
namespace {

constexpr std::uint64_t warmup_step_count = 30;
/// Reporting blocks, so it coincides with the step timer's own blocking call.
constexpr std::uint64_t report_interval = examples::StepTimer::batch_step_count;

struct Arguments {
  ModelOptions model;
  std::optional<std::string> mesh_path;
  std::optional<std::string> forcing_path;
  std::optional<std::string> saved_state_path;
  mesh::Coordinates coordinates = mesh::Coordinates::automatic;
  std::uint64_t step_count = 1100;
  bool is_storm_surge = false;
  bool is_checking_mesh = false;
  bool should_close_flux_boundaries = false;
};

/// Unlike CLI::Range, refuses NaN.
CLI::Validator create_range_validator(double minimum, double maximum) {
  const auto validate_text = [=](const std::string& text) {
    double value = 0;
    const bool is_valid = CLI::detail::lexical_cast(text, value) && value >= minimum && value <= maximum;
    return is_valid ? "" : fmt::format("{} is not a number from {} to {}", text, minimum, maximum);
  };
  return {validate_text, ""};
}

template <class T>
void add_choice(CLI::App& app, const std::string& name, T& value, const std::map<std::string, T>& choices,
                const std::string& description) {
  const auto select_choice = [&value, choices](const std::string& choice) { value = choices.at(choice); };
  app.add_option_function<std::string>(name, select_choice, description)->check(CLI::IsMember(choices));
}

void define_options(CLI::App& app, Arguments& arguments) {
  ModelOptions& model = arguments.model;
  const auto add_number = [&](const char* name, auto& value, double minimum, double maximum, const char* description) {
    return app.add_option(name, value, description)
        ->check(create_range_validator(minimum, maximum))
        ->capture_default_str();
  };
  auto* mesh_option = app.add_option("--mesh", arguments.mesh_path,
                                     "ADCIRC fort.14 or SCHISM hgrid.gr3 file (default: a built-in lagoon)");
  add_choice(app, "--coordinates", arguments.coordinates,
             {{"cartesian", mesh::Coordinates::cartesian}, {"geographic", mesh::Coordinates::geographic}},
             "Metres or degrees in the mesh file (default: detected)");
  add_number("--refine", model.mesh.refinement_level, 0, 14, "Times to split each triangle into four");
  add_number("--steps", arguments.step_count, 0, 1e15, "Timesteps to run");
  add_number("--tiles", model.mesh.tile_count, 1, 1e6, "Tile count (default: from the triangle count)")
      ->default_str("");
  add_choice(app, "--solver", model.solver.method,
             {{"explicit", solver::Method::explicit_substeps}, {"implicit", solver::Method::semi_implicit}},
             "Time integration (default: explicit)");
  add_number("--friction", model.solver.friction.quadratic, 1e-4, 1, "Quadratic bed friction coefficient");
  auto* tide = add_number("--tide-amplitude", model.forcing.tide_amplitude, 0, 10, "M2 amplitude in metres");
  auto* wind = add_number("--wind", model.forcing.wind, -100, 100, "Eastward and northward wind in m/s");
  wind->delimiter(',')->default_str("4,3");
  app.add_option("--forcing", arguments.forcing_path, "CSV file with columns of time, boundary elevation and wind")
      ->excludes(tide, wind);
  app.add_flag("--storm-surge", arguments.is_storm_surge,
               "A built-in floodplain, mostly dry, and a surge that floods it")
      ->excludes(mesh_option, tide, wind);
  add_number("--discharge", model.forcing.discharges, 0, 5e5, "Constant discharge of each river in m3/s")
      ->delimiter(',')
      ->default_str("");
  const auto set_start_date = [&model](const std::string& text) {
    const std::vector<double> dates = io::parse_dates(std::array{io::Entry{1, text}}, "--start-date");
    if (dates.empty()) throw CLI::ValidationError("--start-date", text + " is not a date such as 2024-03-01T06:00");
    model.start_date = dates[0];
  };
  app.add_option_function<std::string>("--start-date", set_start_date,
                                       "Date of model time 0 (default: the first date of the forcing)");
  add_number("--cfl-interval", model.solver.cfl_interval, 1, 20, "Most steps between evaluations of the CFL condition");
  const auto add_stations = [&model](const std::vector<std::pair<double, double>>& stations) {
    for (const auto& [x, y] : stations) model.mesh.stations.push_back({x, y});
  };
  app.add_option_function<std::vector<std::pair<double, double>>>("--station", add_stations,
                                                                  "X,Y of a station; repeatable")
      ->delimiter(',');
  app.add_option("--output-directory", model.output_directory,
                 "Directory for NetCDF and CSV files (default: no files)");
  app.add_option("--save-state", arguments.saved_state_path, "Zarr store for the state after the last step");
  app.add_option("--initial-state", model.initial_state, "Start from a store of --save-state, or from a run directory");
  add_number("--snapshot-interval", model.snapshot_interval, 1, 1e15, "Steps between snapshots");
  add_choice(app, "--snapshot-format", model.snapshot_format,
             {{"auto", io::SnapshotFormat::automatic},
              {"netcdf", io::SnapshotFormat::netcdf},
              {"zarr", io::SnapshotFormat::zarr}},
             "auto, the default, is netcdf up to 262,144 triangles, and zarr above");
  app.add_flag("--close-flux-boundaries", arguments.should_close_flux_boundaries,
               "Treat river, weir and radiation boundaries as walls");
  app.add_flag("--check-mesh", arguments.is_checking_mesh, "Validate the mesh, print its size as JSON and exit");
}

void print_warning(const std::string& warning) {
  if (!warning.empty()) fmt::print(stderr, "coastal: warning: {}\n", warning);
}

void print_setup(const std::string& mesh_name, const mesh::Mesh& mesh) {
  fmt::print("{}: {} triangles in {} tiles, {} coordinates\n", mesh_name, mesh.fields.cell_tiles.get_element_count(),
             mesh.fields.tile_count, mesh.fields.is_geographic ? "geographic" : "Cartesian");
  for (std::size_t index = 0; index < mesh.stations.size(); ++index) {
    const Location location = mesh.stations[index].location;
    fmt::print("station {}: {:.8g}, {:.8g}\n", index, location.x, location.y);
  }
  std::fflush(stdout);
}

void print_progress(Model& model) {
  const diagnostics::Totals totals = model.read_totals();
  fmt::print("step {}: time {:.3f} h, volume {:.10g} m3, energy {:.5g} J\n", model.get_step(), model.get_time() / 3600,
             totals[diagnostics::volume_index], totals[diagnostics::energy_index]);
  std::fflush(stdout);
}

void run_model(const mesh::MeshInput& input, const Arguments& arguments) {
  reprise::Runtime runtime;
  Model model(runtime, input, arguments.model);
  if (arguments.model.initial_state.empty())
    print_warning(check_forcing_effect(input.name, model.get_mesh().fields, arguments.model.forcing));
  print_setup(input.name, model.get_mesh());
  if (!arguments.model.initial_state.empty()) print_progress(model);
  examples::StepTimer timer(runtime, warmup_step_count);
  for (std::uint64_t step = 0; step < arguments.step_count; ++step) {
    model.advance_step();
    timer.mark_step(step);
    if ((step + 1) % report_interval == 0) print_progress(model);
  }
  // A longer run issues the same launches up to here, so it can resume from this checkpoint.
  runtime.request_checkpoint();
  timer.finish();
  if (arguments.step_count % report_interval != 0) print_progress(model);
  model.write_final_outputs();
  if (arguments.saved_state_path) model.save_state(*arguments.saved_state_path);
  const std::uint64_t checksum = runtime.compute_checksum();
  runtime.finish();
  fmt::print("{}\n", timer.format_json(checksum));
}

mesh::MeshInput open_mesh(const Arguments& arguments) {
  if (arguments.mesh_path) {
    if (std::filesystem::is_regular_file(*arguments.mesh_path)) reprise::declare_input_file(*arguments.mesh_path);
    return mesh::open_mesh_file(*arguments.mesh_path, arguments.coordinates,
                                arguments.should_close_flux_boundaries || arguments.is_checking_mesh);
  }
  mesh::SourceMesh source = arguments.is_storm_surge ? mesh::generate_floodplain() : mesh::generate_lagoon();
  if (arguments.coordinates != mesh::Coordinates::automatic) source.coordinates = arguments.coordinates;
  return mesh::create_mesh_input(std::move(source));
}

void load_forcing(const std::string& path, Arguments& arguments) {
  ModelOptions& model = arguments.model;
  io::ForcingFile file = io::parse_forcing(read_text_file(path), path);
  if (!file.records[0].discharges.empty() && !model.forcing.discharges.empty()) {
    throw InputError(fmt::format("{} has discharges, so --discharge must be left out", path));
  }
  model.forcing.records = std::move(file.records);
  model.forcing.name = path + ": the forcing";
  model.forcing.start_date = file.start_date;
  if (!file.ignored_columns.empty())
    print_warning(fmt::format("{}: ignoring the columns {}", path, file.ignored_columns));
  if (!file.ambiguous_column.empty()) {
    print_warning(
        fmt::format("{0}: column '{1}' has no unit and is read as metres, but NOAA also serves it in feet; "
                    "rename it to '{1} (m)' or '{1} (ft)'",
                    path, file.ambiguous_column));
  }
}

int run_program(int argument_count, char** argument_values) {
  CLI::App app("A depth-averaged shallow-water model on unstructured triangles", "coastal");
  Arguments arguments;
  define_options(app, arguments);
  CLI11_PARSE(app, argument_count, argument_values);

  const mesh::MeshInput input = open_mesh(arguments);
  if (arguments.is_checking_mesh) {
    const mesh::Summary summary = mesh::check_mesh(input.load(), arguments.model.mesh.refinement_level);
    fmt::print("{{\"node_count\":{},\"triangle_count\":{},\"maximum_depth\":{}}}\n", summary.node_count,
               summary.triangle_count, summary.maximum_depth);
    return 0;
  }
  if (arguments.is_storm_surge) arguments.model.forcing.records = io::create_surge_records();
  if (arguments.forcing_path) load_forcing(*arguments.forcing_path, arguments);
  run_model(input, arguments);
  return 0;
}

}  // namespace
}  // namespace coastal

int main(int argc, char** argv) {
  try {
    return coastal::run_program(argc, argv);
  } catch (const std::exception& error) {
    std::fprintf(stderr, "coastal: %s\n", error.what());
    return 1;
  }
}
