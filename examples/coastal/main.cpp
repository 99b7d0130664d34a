#include <fmt/format.h>
#include <fmt/ranges.h>

#include <CLI/CLI.hpp>
#include <algorithm>
#include <cmath>
#include <cstdio>
#include <exception>
#include <map>
#include <reprise/checked_input.hpp>
#include <reprise/input_file.hpp>
#include <set>
#include <string>

#include "common/record_reader.hpp"
#include "input_check.hpp"
#include "io/dates.hpp"
#include "io/forcing_file.hpp"
#include "mesh/mesh_plan.hpp"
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
  mesh::FileOptions mesh_file;
  std::vector<std::string> forcing_paths;
  std::vector<std::string> forcing_columns;
  io::ForcingFileOptions forcing_file;
  std::optional<std::string> saved_state_path;
  std::uint64_t step_count = 1100;
  bool is_storm_surge = false;
  bool is_checking_mesh = false;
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

/// Returns the option --forcing.
CLI::Option* define_forcing_file_options(CLI::App& app, Arguments& arguments) {
  auto* forcing = app.add_option("--forcing", arguments.forcing_paths,
                                 "Table of times with boundary elevations, winds or discharges; repeatable");
  app.add_option("--forcing-column", arguments.forcing_columns,
                 "'TITLE=NAME (UNIT)' or 'TITLE=ignore' for a column of the forcing files, or FILE:TITLE for one file; "
                 "repeatable")
      ->needs(forcing);
  add_choice(app, "--decimal-separator", arguments.forcing_file.decimal_separator, {{"point", '.'}, {"comma", ','}},
             "Of forcing files whose numbers do not show it");
  app.add_option("--time-zone", arguments.forcing_file.time_zone, "Of local times in forcing files (default: UTC)")
      ->check([](const std::string& name) {
        return io::is_complete_zone(name)
                   ? ""
                   : name + " is neither an offset such as UTC-5 nor a zone such as America/New_York";
      });
  return forcing;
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
  add_choice(app, "--coordinates", arguments.mesh_file.coordinates,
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
  define_forcing_file_options(app, arguments)->excludes(tide, wind);
  const auto set_wind_field = [&model](const std::string& pattern) {
    if (pattern.empty()) throw CLI::ValidationError("--wind-field", "the path is empty");
    model.forcing.wind_field = pattern;
    model.forcing.wind = {0, 0};
  };
  auto* wind_field =
      app.add_option_function<std::string>("--wind-field", set_wind_field,
                                           "NetCDF files or Zarr stores with u10 and v10 on a grid, as a shell pattern")
          ->excludes(wind);
  add_number("--maximum-forcing-gap", arguments.forcing_file.maximum_gap, 0, 1e12,
             "Longest time in seconds across which missing forcing values are interpolated");
  app.add_flag("--storm-surge", arguments.is_storm_surge,
               "A built-in floodplain, mostly dry, and a surge that floods it")
      ->excludes(mesh_option, tide, wind, wind_field);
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
  app.add_option("--history", model.history_path, "Zarr store to which every snapshot is appended");
  app.add_option("--save-state", arguments.saved_state_path, "Zarr store for the state after the last step");
  app.add_option("--initial-state", model.initial_state, "Start from a store of --save-state, or from a run directory");
  add_number("--snapshot-interval", model.snapshot_interval, 1, 1e15, "Steps between snapshots");
  add_choice(app, "--snapshot-format", model.snapshot_format,
             {{"auto", io::SnapshotFormat::automatic},
              {"netcdf", io::SnapshotFormat::netcdf},
              {"zarr", io::SnapshotFormat::zarr}},
             "auto, the default, is netcdf up to 262,144 triangles, and zarr above");
  app.add_flag("--close-flux-boundaries", arguments.mesh_file.should_close_flux_boundaries,
               "Treat all land boundaries and rivers as walls");
  const auto set_open_boundaries = [&arguments](const std::vector<std::string>& kinds) {
    for (const std::string& kind : kinds)
      arguments.mesh_file.open_boundaries.push_back(kind == "tide" ? mesh::OpenBoundary::tide
                                                                   : mesh::OpenBoundary::river);
  };
  app.add_option_function<std::vector<std::string>>("--open-boundaries", set_open_boundaries,
                                                    "What each open boundary of the mesh is (default: tide)")
      ->delimiter(',')
      ->check(CLI::IsMember({"tide", "river"}))
      ->needs(mesh_option);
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
  for (const std::string& warning : model.get_mesh().warnings) print_warning(warning);
  const MeshFields& mesh = model.get_mesh().fields;
  if (arguments.model.initial_state.empty())
    print_warning(check_forcing_effect(input.name, mesh.depths, mesh.structure_counts, arguments.model.forcing));
  print_setup(input.name, model.get_mesh());
  if (!arguments.model.initial_state.empty()) {
    if (!std::isnan(model.get_start_date()))
      fmt::print("date of the initial state: {} UTC\n",
                 io::format_date(std::floor(model.get_start_date() + model.get_time())));
    print_progress(model);
  }
  examples::StepTimer timer(runtime, warmup_step_count);
  for (std::uint64_t step = 0; step < arguments.step_count; ++step) {
    model.advance_step();
    timer.mark_step(step);
    runtime.report_progress(static_cast<std::int64_t>(step + 1), static_cast<std::int64_t>(arguments.step_count));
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
    return mesh::open_mesh_file(*arguments.mesh_path, arguments.mesh_file);
  }
  mesh::SourceMesh source = arguments.is_storm_surge ? mesh::generate_floodplain() : mesh::generate_lagoon();
  if (arguments.mesh_file.coordinates != mesh::Coordinates::automatic)
    source.coordinates = arguments.mesh_file.coordinates;
  return mesh::create_mesh_input(std::move(source));
}

/// Removes the values of --forcing-column that name a column of the file from `unmatched_columns`.
io::ForcingFile read_forcing_file(const std::string& path, const Arguments& arguments,
                                  std::set<std::string>& unmatched_columns) {
  const std::string prefix = path + ':';
  const auto has_prefix = [&](const std::string& text) { return text.starts_with(prefix); };
  std::vector<std::string> texts = arguments.forcing_columns;
  std::stable_partition(texts.begin(), texts.end(), has_prefix);  // The first override of a title applies.
  io::ForcingFileOptions options = arguments.forcing_file;
  for (const std::string& text : texts)
    options.columns.push_back(io::parse_column_override(text.substr(has_prefix(text) ? prefix.size() : 0)));
  io::ForcingFile file = io::parse_forcing(read_text_file(path), path, options);
  for (std::size_t index = 0; index < texts.size(); ++index) {
    const std::string& title = options.columns[index].title;
    if (title == "*" || std::ranges::count(file.titles, title) != 0) unmatched_columns.erase(texts[index]);
  }
  return file;
}

void load_forcing(Arguments& arguments) {
  io::ForcingOptions& forcing = arguments.model.forcing;
  if (arguments.is_storm_surge && arguments.forcing_paths.empty()) forcing.series = {{io::create_surge_records()}};
  forcing.maximum_wind_gap = arguments.forcing_file.maximum_gap;
  std::map<std::string, std::string> paths_by_quantity;
  if (!forcing.wind_field.empty()) paths_by_quantity["wind"] = forcing.wind_field;
  std::set<std::string> unmatched_columns(arguments.forcing_columns.begin(), arguments.forcing_columns.end());
  for (const std::string& path : arguments.forcing_paths) {
    io::ForcingFile file = read_forcing_file(path, arguments, unmatched_columns);
    // The rows that the run has reached are arguments of its launches.
    reprise::accept_changed_input(path);
    if (!file.records[0].discharges.empty() && !forcing.discharges.empty())
      throw InputError(fmt::format("{} has discharges, so --discharge must be left out", path));
    for (const auto& [quantity, is_present] : {std::pair("elevation", file.has_elevation), {"wind", file.has_wind}}) {
      if (is_present && !paths_by_quantity.emplace(quantity, path).second)
        throw InputError(fmt::format("both {} and {} have the {}", paths_by_quantity[quantity], path, quantity));
    }
    for (const std::string& warning : file.warnings) print_warning(fmt::format("{}: {}", path, warning));
    forcing.series.push_back(std::move(file));
  }
  if (!unmatched_columns.empty())
    throw InputError(
        fmt::format("--forcing-column {:?} matches no title in the forcing files", *unmatched_columns.begin()));
}

/// Makes the checks of a run's set-up, except that discharges need not be given yet.
void check_mesh(const mesh::MeshInput& input, ModelOptions options) {
  const mesh::MeshPlan plan(input.load(), options.mesh);
  const StructureCounts& structures = plan.get_header().structure_counts;
  if (io::count_discharges(options.forcing) == 0) options.forcing.discharges.resize(structures.river_count, 1);
  check_discharge_count(input.name, structures, options.forcing);
  for (const std::string& warning : plan.get_warnings()) print_warning(warning);
  if (options.initial_state.empty())
    print_warning(check_forcing_effect(input.name, plan.get_header().depths, structures, options.forcing));
  const auto [node_count, triangle_count, maximum_depth] = plan.get_summary();
  fmt::print("{{\"node_count\":{},\"triangle_count\":{},\"maximum_depth\":{}}}\n", node_count, triangle_count,
             maximum_depth);
}

int run_program(int argument_count, char** argument_values) {
  CLI::App app("A depth-averaged shallow-water model on unstructured triangles", "coastal");
  Arguments arguments;
  define_options(app, arguments);
  CLI11_PARSE(app, argument_count, argument_values);

  const mesh::MeshInput input = open_mesh(arguments);
  load_forcing(arguments);
  // The lagoon's own stations lie in more than 3 m of water.
  arguments.model.should_mask_dry_stations = arguments.mesh_path || arguments.is_storm_surge ||
                                             !arguments.model.mesh.stations.empty() ||
                                             io::compute_forcing_range(arguments.model.forcing).minimum_elevation < -3;
  if (arguments.is_checking_mesh) {
    check_mesh(input, arguments.model);
  } else {
    run_model(input, arguments);
  }
  return 0;
}

}  // namespace
}  // namespace coastal

int main(int argc, char** argv) {
  try {
    const int exit_status = coastal::run_program(argc, argv);
    if (std::fflush(stdout) != 0 || std::ferror(stdout) != 0)
      throw std::system_error(errno, std::generic_category(), "cannot write to standard output");
    return exit_status;
  } catch (const std::exception& error) {
    std::fprintf(stderr, "coastal: %s\n", error.what());
    return 1;
  }
}
