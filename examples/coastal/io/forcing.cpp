#include "io/forcing.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <numbers>

#include "common/record_reader.hpp"
#include "common/wind.hpp"

namespace coastal::io {
namespace {

ForcingRecord evaluate_series(const ForcingSeries& series, double time) {
  const std::span records(series.records);
  if (time < records.front().time) {
    throw InputError(fmt::format("{} starts at {} s, after model time {} s", series.name, records.front().time, time));
  }
  if (time > records.back().time) {
    throw InputError(fmt::format("{} ends at {} s, before model time {} s", series.name, records.back().time, time));
  }
  const auto after = std::ranges::lower_bound(records.subspan(1), time, {}, &ForcingRecord::time);
  const ForcingRecord& before = *(after - 1);
  if (!before.gap.empty() && time < after->time) throw InputError(before.gap);
  if (!after->gap.empty() && time > before.time) throw InputError(after->gap);
  const double fraction = (time - before.time) / (after->time - before.time);
  std::vector<double> discharges = before.discharges;
  for (std::size_t river = 0; river < discharges.size(); ++river) {
    discharges[river] = std::lerp(discharges[river], after->discharges[river], fraction);
  }
  return {time, std::lerp(before.elevation, after->elevation, fraction),
          std::lerp(before.wind_x, after->wind_x, fraction), std::lerp(before.wind_y, after->wind_y, fraction),
          std::move(discharges)};
}

}  // namespace

std::vector<ForcingRecord> create_surge_records() {
  return {{0, 0, 0, 30}, {300, 3, 0, 30}, {3900, 3, 0, 30}, {7500, 0, 0, 0}, {1e18, 0, 0, 0}};
}

double compute_sine(double angle) {
  const double reduced = std::remainder(angle, 2 * std::numbers::pi);
  double sum = 1;
  for (int order = 27; order > 1; order -= 2) sum = 1 - sum * reduced * reduced / (order * (order - 1));
  return reduced * sum;
}

std::size_t count_discharges(const ForcingOptions& options) {
  std::size_t count = options.discharges.size();
  for (const ForcingSeries& series : options.series) count += series.records[0].discharges.size();
  return count;
}

ForcingRecord evaluate_record(const ForcingOptions& options, double time) {
  if (options.series.empty()) {
    return {time, options.tide_amplitude * compute_sine(m2_angular_frequency * time), options.wind[0], options.wind[1],
            options.discharges};
  }
  ForcingRecord sum = evaluate_series(options.series[0], time);
  for (const ForcingSeries& series : std::span(options.series).subspan(1)) {
    const ForcingRecord record = evaluate_series(series, time);
    sum.elevation += record.elevation;
    sum.wind_x += record.wind_x;
    sum.wind_y += record.wind_y;
    sum.discharges.insert(sum.discharges.end(), record.discharges.begin(), record.discharges.end());
  }
  if (sum.discharges.empty()) sum.discharges = options.discharges;
  return sum;
}

Forcing evaluate_forcing(const ForcingOptions& options, double time, double step_duration) {
  const ForcingRecord start = evaluate_record(options, time);
  const double scale = compute_stress_factor(start.wind_x, start.wind_y);
  return {start.elevation, evaluate_record(options, time + step_duration).elevation, scale * start.wind_x,
          scale * start.wind_y};
}

ForcingRange compute_forcing_range(const ForcingOptions& options) {
  const auto is_positive = [](double discharge) { return discharge > 0; };
  const bool is_driven = std::ranges::any_of(options.discharges, is_positive) || !options.wind_field.empty();
  if (options.series.empty()) {
    return {-options.tide_amplitude, options.tide_amplitude, is_driven || options.wind[0] != 0 || options.wind[1] != 0};
  }
  ForcingRange range{0, 0, is_driven};
  for (const ForcingSeries& series : options.series) {
    const auto [lowest, highest] = std::ranges::minmax_element(series.records, {}, &ForcingRecord::elevation);
    range.minimum_elevation += lowest->elevation;
    range.maximum_elevation += highest->elevation;
    range.has_wind_or_river |= std::ranges::any_of(series.records, [&](const ForcingRecord& record) {
      return record.wind_x != 0 || record.wind_y != 0 || std::ranges::any_of(record.discharges, is_positive);
    });
  }
  return range;
}

}  // namespace coastal::io
