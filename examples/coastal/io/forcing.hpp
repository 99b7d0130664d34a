// The input half of the io library: tide, wind and rivers.
//
// The program evaluates the forcing and passes it to tasks as an argument. The launch stream therefore depends only on
// the records that the run has reached, and a resume accepts a file whose later rows differ.
#pragma once

#include <array>
#include <optional>
#include <string>
#include <vector>

#include "common/fields.hpp"

namespace coastal::io {

struct ForcingRecord {
  double time = 0;
  double elevation = 0;
  double wind_x = 0;  ///< At 10 m, towards the east.
  double wind_y = 0;
  std::vector<double> discharges{};  ///< For each river, into the mesh.
  std::string gap{};                 ///< If a value is missing, the error of a run that needs this record.

  bool operator==(const ForcingRecord&) const = default;
};

struct ForcingSeries {
  std::vector<ForcingRecord> records{};  ///< At least two. A quantity of another series is zero.
  std::string name = "the forcing";      ///< In errors.
  std::optional<double> start_date{};    ///< Of time 0 of `records`, in seconds since 1970.
};

struct ForcingOptions {
  double tide_amplitude = 0.5;  ///< Of the M2 constituent. The elevation starts at zero and rises.
  std::array<double, 2> wind{4, 3};
  std::vector<ForcingSeries> series{};  ///< They replace the tide and the wind. Their rivers count in this order.
  std::vector<double> discharges{};     ///< Constant ones, if `series` has none.
  std::string wind_field{};             ///< The pattern of the files with a gridded wind, or empty.
  double maximum_wind_gap = 0;          ///< Between its records, in seconds.
};

inline constexpr double m2_angular_frequency = 1.405257e-4;

/// An onshore gale, and a surge of 3 m that rises in 5 minutes, stays for an hour, and falls in another.
std::vector<ForcingRecord> create_surge_records();

/// A Taylor series, because libm selects its implementation by processor and nodes must agree on every bit.
double compute_sine(double angle);

std::size_t count_discharges(const ForcingOptions& options);
/// Both throw InputError if a series does not cover the time, or has a gap there.
ForcingRecord evaluate_record(const ForcingOptions& options, double time);
Forcing evaluate_forcing(const ForcingOptions& options, double time, double step_duration);

/// The extremes of the forcing over all times.
struct ForcingRange {
  double minimum_elevation = 0;
  double maximum_elevation = 0;
  bool has_wind_or_river = false;
};
ForcingRange compute_forcing_range(const ForcingOptions& options);

}  // namespace coastal::io
