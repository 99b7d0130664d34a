#include "io/forcing.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <limits>
#include <numbers>
#include <sstream>
#include <stdexcept>

#include "common/record_reader.hpp"

namespace coastal::io {
namespace {

using reprise::Read;

constexpr double air_to_water_density_ratio = 1.225 / 1025;

/// A Taylor series, because libm selects its implementation by processor and nodes must agree on every bit.
double compute_sine(double angle) {
  const double reduced = std::remainder(angle, 2 * std::numbers::pi);
  double sum = 1;
  for (int order = 27; order > 1; order -= 2) sum = 1 - sum * reduced * reduced / (order * (order - 1));
  return reduced * sum;
}

ForcingRecord interpolate_records(std::span<const ForcingRecord> records, double time) {
  const auto after = std::ranges::lower_bound(records.subspan(1), time, {}, &ForcingRecord::time);
  if (after == records.end()) {
    throw std::runtime_error(
        fmt::format("the forcing ends at {} s, before model time {} s", records.back().time, time));
  }
  const ForcingRecord& before = *(after - 1);
  const double fraction = (time - before.time) / (after->time - before.time);
  return {time, std::lerp(before.elevation, after->elevation, fraction),
          std::lerp(before.wind_x, after->wind_x, fraction), std::lerp(before.wind_y, after->wind_y, fraction)};
}

void evaluate_forcing(reprise::Write<Forcing> forcing, Read<Clock> clock, Read<ForcingRecord> records,
                      double tide_amplitude) {
  const auto evaluate_record = [&](double time) {
    ForcingRecord record = interpolate_records(records, time);
    record.elevation += tide_amplitude * compute_sine(m2_angular_frequency * time);
    return record;
  };
  const ForcingRecord start = evaluate_record(clock[0].time);
  const double wind_speed = std::sqrt(start.wind_x * start.wind_x + start.wind_y * start.wind_y);
  const double drag_coefficient = std::min(0.75e-3 + 0.067e-3 * wind_speed, 3.5e-3);  // Garratt (1977), capped.
  const double scale = air_to_water_density_ratio * drag_coefficient * wind_speed;
  forcing[0] = {start.elevation, evaluate_record(clock[0].time + clock[0].step_duration).elevation,
                scale * start.wind_x, scale * start.wind_y};
}

ForcingRecord parse_record(RecordReader& reader) {
  ForcingRecord record{.time = reader.read_real("time"), .elevation = reader.read_real("elevation")};
  reader.reject_decimal_commas();
  if (reader.has_number()) {
    record.wind_x = reader.read_real("eastward wind");
    record.wind_y = reader.read_real("northward wind");
  }
  if (reader.has_number()) reader.throw_error("expected 2 or 4 columns, found more");
  return record;
}

}  // namespace

std::vector<ForcingRecord> parse_forcing(std::string_view text, const std::string& name) {
  std::istringstream input{std::string(text)};
  RecordReader reader(input, name);
  std::vector<ForcingRecord> records;
  while (reader.find_record()) {
    if (records.empty() && !reader.has_number()) continue;  // A title or column names.
    const ForcingRecord record = parse_record(reader);
    if (records.empty() && record.time > 0) {
      reader.throw_error(fmt::format("the first time is {} s, but the model starts at 0 s", record.time));
    }
    if (!records.empty() && record.time <= records.back().time) {
      reader.throw_error(fmt::format("time {} s does not follow time {} s", record.time, records.back().time));
    }
    records.push_back(record);
  }
  if (records.size() < 2) reader.throw_error(fmt::format("expected at least 2 records, found {}", records.size()));
  return records;
}

std::vector<ForcingRecord> read_forcing(const std::string& path) { return parse_forcing(read_text_file(path), path); }

ForcingInput::ForcingInput(reprise::Runtime& runtime, const MeshFields& mesh, const ForcingOptions& options)
    : runtime_(runtime),
      mesh_(mesh),
      tide_amplitude_(options.records.empty() ? options.tide_amplitude : 0),
      forcing_(runtime.create_field<Forcing>("forcing", mesh.tile_elements)) {
  std::vector<ForcingRecord> records = options.records;
  if (records.empty()) {
    for (const double time : {0.0, std::numeric_limits<double>::infinity()}) {
      records.push_back({time, 0, options.wind[0], options.wind[1]});
    }
  }
  const reprise::Partition record_tiles = runtime.create_partition(records.size(), 1);
  records_ = runtime.create_field<ForcingRecord>("forcing_records", record_tiles);
  all_records_ = record_tiles[0];
  runtime.write(records_[all_records_], records);
}

reprise::Field<Forcing> ForcingInput::update_forcing(reprise::Field<Clock> clocks) {
  runtime_.launch_index<evaluate_forcing>(mesh_.tile_count, forcing_[mesh_.tile_elements], clocks[mesh_.tile_elements],
                                          records_[all_records_], tide_amplitude_);
  return forcing_;
}

}  // namespace coastal::io
