#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "io/forcing.hpp"
#include "io/forcing_columns.hpp"

namespace coastal::io {

struct ForcingFileOptions {
  std::string time_zone{};  ///< See DateOptions::local_zone.
  double maximum_gap = 0;  ///< Missing values are interpolated between values that are at most this many seconds apart.
  char decimal_separator = 0;  ///< Of a file whose numbers do not show it.
  std::vector<ColumnOverride> columns{};
};

struct ForcingFile : ForcingSeries {
  bool has_elevation = false;
  bool has_wind = false;
  std::vector<std::string> titles;  ///< Of all columns.
  std::vector<std::string> warnings;
};

/// Dates count from the earliest one. Throws InputError with the line number.
ForcingFile parse_forcing(std::string_view text, const std::string& name, const ForcingFileOptions& options = {});

}  // namespace coastal::io
