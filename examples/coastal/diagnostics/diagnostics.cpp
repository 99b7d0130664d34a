#include "diagnostics/diagnostics.hpp"

#include <fmt/format.h>
#include <fmt/os.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <iterator>
#include <string>
#include <utility>

namespace coastal::diagnostics {
namespace {

using reprise::Read;

constexpr double water_density = 1025;
/// Bounds the memory of the time series. A multiple of `dump_interval`, so that a file is written when it is full.
constexpr std::uint64_t steps_per_series_file = 10'000;
/// The totals of a sample are stored this many samples later, so that no task waits for their reduction.
constexpr std::size_t maximum_pending_sample_count = 4;

/// A row holds the step, the time, the totals, and the flow at each station.
std::size_t get_column_count(std::size_t station_count) { return 2 + Totals().size() + 3 * station_count; }
/// The first file also holds step 0.
std::uint64_t get_first_step(std::uint64_t step) {
  return step <= steps_per_series_file ? 0 : step - (step - 1) % steps_per_series_file - 1 + sample_interval;
}
std::uint64_t get_row_index(std::uint64_t step) { return (step - get_first_step(step)) / sample_interval; }

Totals sum_tile(Read<Flow> flow, Read<TracerMasses> masses, Read<Cell> cells) {
  Totals totals{};
  for (std::size_t cell = 0; cell < cells.size(); ++cell) {
    const auto [elevation, velocity_x, velocity_y] = flow[cell];
    const double area = cells[cell].area;
    const double volume = get_volume(flow[cell], cells[cell]);
    const double still_elevation = std::max(cells[cell].bed, 0.0F);
    totals[volume_index] += volume;
    totals[energy_index] += water_density / 2 *
                            (volume * (velocity_x * velocity_x + velocity_y * velocity_y) +
                             gravity * area * (elevation * elevation - still_elevation * still_elevation));
    totals[wet_area_index] += get_depth(flow[cell], cells[cell]) > dry_depth ? area : 0;
    for (std::size_t tracer = 0; tracer < tracer_count; ++tracer) {
      totals[first_tracer_index + tracer] += masses[cell][tracer];
    }
  }
  return totals;
}

void append_row(reprise::ReadWrite<double> series, Read<Flow> stations, double time, std::uint64_t step) {
  auto column = series.subspan(get_row_index(step) * get_column_count(stations.size())).begin();
  *column++ = static_cast<double>(step);
  *column++ = time;
  column += Totals().size();
  for (const Flow& flow : stations) {
    column = std::ranges::copy(std::array{flow.elevation, flow.velocity_x, flow.velocity_y}, column).out;
  }
}

void store_totals(reprise::ReadWrite<double> series, const Totals& totals, std::uint64_t step,
                  std::uint64_t station_count) {
  std::ranges::copy(totals, &series[get_row_index(step) * get_column_count(station_count) + 2]);
}

void write_rows(Read<double> series, reprise::OutputFile output, std::uint64_t station_count, std::uint64_t first_row,
                std::uint64_t last_row) {
  fmt::ostream file = fmt::output_file(output.staging_path);
  file.print("step,time,volume,energy,wet_area");
  for (const TracerDescription& tracer : tracer_descriptions) file.print(",{}_mass", tracer.name);
  for (std::uint64_t station = 0; station < station_count; ++station) {
    file.print(",elevation_{0},velocity_x_{0},velocity_y_{0}", station);
  }
  const std::size_t column_count = get_column_count(station_count);
  for (std::uint64_t row = first_row; row <= last_row; ++row) {
    file.print("\n{}", fmt::join(series.subspan(row * column_count, column_count), ","));
  }
  file.print("\n");
  file.close();
}

std::vector<char> format_transect(Read<Flow> flow, Read<Cell> cells, double time, std::span<const Probe> probes) {
  std::vector<char> text;
  fmt::format_to(std::back_inserter(text), "time,x,y,depth,elevation,velocity_x,velocity_y\n");
  for (std::size_t index = 0; index < probes.size(); ++index) {
    fmt::format_to(std::back_inserter(text), "{},{:.9g},{:.9g},{},{},{},{}\n", time, probes[index].location.x,
                   probes[index].location.y, -cells[index].bed, flow[index].elevation, flow[index].velocity_x,
                   flow[index].velocity_y);
  }
  return text;
}

void write_text(std::string_view text, reprise::OutputFile output) {
  fmt::ostream file = fmt::output_file(output.staging_path);
  file.print("{}", text);
  file.close();
}

reprise::Subset create_probe_subset(reprise::Runtime& runtime, const std::vector<Probe>& probes) {
  std::vector<std::size_t> cells;
  std::ranges::transform(probes, std::back_inserter(cells), &Probe::cell);
  return runtime.create_subset(cells);
}

}  // namespace

Diagnostics::Diagnostics(reprise::Runtime& runtime, const MeshFields& mesh, const std::vector<Probe>& stations,
                         std::vector<Probe> transect, std::filesystem::path output_directory)
    : runtime_(runtime),
      mesh_(mesh),
      output_directory_(std::move(output_directory)),
      transect_(std::move(transect)),
      transect_cells_(create_probe_subset(runtime, transect_)),
      station_cells_(create_probe_subset(runtime, stations)),
      station_count_(stations.size()),
      series_tiles_(
          runtime.create_partition((get_row_index(steps_per_series_file) + 1) * get_column_count(stations.size()), 1)),
      series_(runtime.create_field<double>("time_series", series_tiles_)) {}

reprise::Future<Totals> Diagnostics::compute_totals(const FlowFields& flow, reprise::Field<TracerMasses> masses) {
  const reprise::Partition& cells = mesh_.cell_tiles;
  return runtime_.reduce(reprise::Reduction::sum, runtime_.launch_index<sum_tile>(mesh_.tile_count, flow.flow[cells],
                                                                                  masses[cells], mesh_.cells[cells]));
}

void Diagnostics::record_sample(std::uint64_t step, const FlowFields& flow, reprise::Field<TracerMasses> masses) {
  first_sample_step_ = std::min(first_sample_step_, step);
  runtime_.launch<append_row>(series_[series_tiles_[0]], flow.flow[station_cells_], flow.time, step);
  pending_totals_.emplace_back(step, compute_totals(flow, masses));
  complete_samples(step % steps_per_series_file == 0 ? 0 : maximum_pending_sample_count);
}

void Diagnostics::complete_samples(std::size_t remaining_count) {
  for (; pending_totals_.size() > remaining_count; pending_totals_.pop_front()) {
    const auto& [step, totals] = pending_totals_.front();
    runtime_.launch<store_totals>(series_[series_tiles_[0]], totals, step, station_count_);
  }
}

void Diagnostics::write_series(std::uint64_t step) {
  if (!pending_totals_.empty()) step = pending_totals_.front().first - 1;
  if (output_directory_.empty() || step < first_sample_step_) return;
  step -= step % sample_interval;
  const std::uint64_t first_step = std::max(first_sample_step_, get_first_step(step));
  const std::string path = output_directory_ / fmt::format("series_{:07}.csv", first_step);
  runtime_.launch<write_rows>(series_[series_tiles_[0]], path, station_count_, get_row_index(first_step),
                              get_row_index(step));
}

void Diagnostics::dump_transect(std::uint64_t step, const FlowFields& flow) {
  const auto text =
      runtime_.launch<format_transect>(flow.flow[transect_cells_], mesh_.cells[transect_cells_], flow.time, transect_);
  if (output_directory_.empty()) return;
  runtime_.launch<write_text>(text, (output_directory_ / fmt::format("dump_{:07}.csv", step)).string());
}

}  // namespace coastal::diagnostics
