#pragma once

#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "io/forcing.hpp"

namespace coastal::io {

struct ForcingFile {
  std::vector<ForcingRecord> records;
  std::optional<double> start_date;  ///< Of time 0, in seconds since 1970.
  std::vector<std::string> ignored_columns;
  std::string ambiguous_column;  ///< The title of an elevation column that was read as metres and may be in feet.
};

/// Matches columns by the header. Without one they are time, elevation and, optionally, two wind components. Dates
/// count from the first row. Throws InputError with the line number.
ForcingFile parse_forcing(std::string_view text, const std::string& name);

}  // namespace coastal::io
