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
/// The totals of a sample are stored this many samples later, so that no task waits for their reduction.
constexpr std::size_t maximum_pending_sample_count = 4;

constexpr std::size_t first_station_column = first_total_column + Totals().size();

std::size_t get_column_count(std::size_t station_count) { return first_station_column + 3 * station_count; }
std::uint64_t get_row_index(std::uint64_t step) { return (step - get_first_series_step(step)) / sample_interval; }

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
  std::ranges::copy(totals, &series[get_row_index(step) * get_column_count(station_count) + first_total_column]);
}

/// `stations` is empty, or has the cell of each station.
void write_table(std::span<const double> rows, std::span<const Cell> stations, const reprise::OutputFile& output,
                 std::uint64_t station_count) {
  fmt::ostream file = fmt::output_file(output.staging_path);
  file.print("step,time,volume,energy,wet_area");
  for (const TracerDescription& tracer : tracer_descriptions) file.print(",{}_mass", tracer.name);
  for (std::uint64_t station = 0; station < station_count; ++station) {
    file.print(",elevation_{0},velocity_x_{0},velocity_y_{0}", station);
  }
  const std::size_t column_count = get_column_count(station_count);
  for (; !rows.empty(); rows = rows.subspan(column_count)) {
    file.print("\n{}", fmt::join(rows.first(first_station_column), ","));
    for (std::size_t station = 0; station < station_count; ++station) {
      const std::span flow = rows.subspan(get_column_count(station), 3);
      const bool is_dry =
          !stations.empty() && std::abs(flow[0] - stations[station].bed) <= dry_depth && flow[1] == 0 && flow[2] == 0;
      is_dry ? file.print(",nan,nan,nan") : file.print(",{}", fmt::join(flow, ","));
    }
  }
  file.print("\n");
  file.close();
}

void write_masked_rows(Read<double> series, reprise::OutputFile output, std::uint64_t station_count,
                       std::uint64_t first_row, std::uint64_t last_row, Read<Cell> stations) {
  const std::size_t column_count = get_column_count(station_count);
  write_table(series.subspan(first_row * column_count, (last_row + 1 - first_row) * column_count), stations, output,
              station_count);
}

void write_rows(Read<double> series, reprise::OutputFile output, std::uint64_t station_count, std::uint64_t first_row,
                std::uint64_t last_row) {
  write_masked_rows(series, output, station_count, first_row, last_row, {});
}

/// The earlier run may have had other stations, whose levels then do not equal the beds of `stations`.
void write_earlier_rows(std::span<const double> rows, Read<Cell> stations, reprise::OutputFile output,
                        std::uint64_t station_count) {
  write_table(rows, stations.first(stations.size() == station_count ? station_count : 0), output, station_count);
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

std::uint64_t get_first_series_step(std::uint64_t step) {
  return step <= steps_per_series_file ? 0 : step - (step - 1) % steps_per_series_file - 1 + sample_interval;
}

Totals compute_tile_totals(std::span<const Flow> flow, std::span<const TracerMasses> masses,
                           std::span<const Cell> cells) {
  return sum_tile({flow.data(), flow.size()}, {masses.data(), masses.size()}, {cells.data(), cells.size()});
}

Diagnostics::Diagnostics(reprise::Runtime& runtime, const MeshFields& mesh, const std::vector<Probe>& stations,
                         std::vector<Probe> transect, std::filesystem::path output_directory,
                         bool should_mask_dry_stations)
    : runtime_(runtime),
      mesh_(mesh),
      output_directory_(std::move(output_directory)),
      transect_(std::move(transect)),
      transect_cells_(create_probe_subset(runtime, transect_)),
      station_cells_(create_probe_subset(runtime, stations)),
      station_count_(stations.size()),
      should_mask_dry_stations_(should_mask_dry_stations),
      series_tiles_(runtime.create_partition(series_row_count * get_column_count(stations.size()), 1)),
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
  const std::uint64_t first_step = std::max(first_sample_step_, get_first_series_step(step));
  const std::string path = get_series_path(first_step);
  if ((should_mask_dry_stations_ || !runtime_.is_replaying_call_of_version_05()) &&
      !runtime_.is_replaying_legacy_call()) {
    runtime_.launch<write_masked_rows>(series_[series_tiles_[0]], path, station_count_, get_row_index(first_step),
                                       get_row_index(step), mesh_.cells[station_cells_]);
  } else {
    runtime_.launch<write_rows>(series_[series_tiles_[0]], path, station_count_, get_row_index(first_step),
                                get_row_index(step));
  }
}

void Diagnostics::write_earlier_series(const reprise::Future<std::vector<double>>& rows, std::uint64_t column_count,
                                       std::uint64_t first_step) {
  if (output_directory_.empty()) return;
  runtime_.launch<write_earlier_rows>(rows, mesh_.cells[station_cells_], get_series_path(first_step),
                                      (column_count - first_station_column) / 3);
}

std::string Diagnostics::get_series_path(std::uint64_t first_step) const {
  return output_directory_ / fmt::format("series_{:07}.csv", first_step);
}

void Diagnostics::dump_transect(std::uint64_t step, const FlowFields& flow) {
  const auto text =
      runtime_.launch<format_transect>(flow.flow[transect_cells_], mesh_.cells[transect_cells_], flow.time, transect_);
  if (output_directory_.empty()) return;
  runtime_.launch<write_text>(text, (output_directory_ / fmt::format("dump_{:07}.csv", step)).string());
}

}  // namespace coastal::diagnostics
