// The input half of the io library: tide and wind.
#pragma once

#include <array>
#include <string>
#include <string_view>
#include <vector>

#include "common/fields.hpp"

namespace coastal::io {

struct ForcingRecord {
  double time = 0;
  double elevation = 0;
  double wind_x = 0;  ///< At 10 m, towards the east.
  double wind_y = 0;
};

struct ForcingOptions {
  double tide_amplitude = 0.5;  ///< Of the M2 constituent. The elevation starts at zero and rises.
  std::array<double, 2> wind{4, 3};
  std::vector<ForcingRecord> records{};  ///< If not empty, replaces the tide and the wind.
};

inline constexpr double m2_angular_frequency = 1.405257e-4;

/// Parses rows of time, elevation and, optionally, two wind components. Throws InputError with the line number.
std::vector<ForcingRecord> parse_forcing(std::string_view text, const std::string& name);
std::vector<ForcingRecord> read_forcing(const std::string& path);

class ForcingInput {
 public:
  /// `runtime` and `mesh` must outlive the input.
  ForcingInput(reprise::Runtime& runtime, const MeshFields& mesh, const ForcingOptions& options);

  /// Issues the evaluation for the step that starts at `clocks`, and returns its result: one element for each tile.
  reprise::Field<Forcing> update_forcing(reprise::Field<Clock> clocks);

 private:
  reprise::Runtime& runtime_;
  const MeshFields& mesh_;
  double tide_amplitude_;
  reprise::Field<Forcing> forcing_;
  reprise::Field<ForcingRecord> records_;
  reprise::Subset all_records_;
};

}  // namespace coastal::io
