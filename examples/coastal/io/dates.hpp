// Dates and time zones. Only a zone such as Europe/London needs the system's time zone database.
#pragma once

#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "io/table.hpp"

namespace coastal::io {

struct DateOptions {
  /// Of the dates that have no zone of their own, as the file names it.
  std::string declared_zone{};
  /// Of the dates whose zone the file does not name, or names only as "local", "LST/LDT" or "CST". Empty for UTC.
  std::string local_zone{};
  std::optional<bool> is_day_first{};  ///< In a date such as 01/02/2024.
  std::string declared_format{};       ///< The order of the parts, such as "mdy".
};

/// Whether `name` is UTC, an offset such as UTC-03:30, or a zone of the database such as America/New_York.
bool is_complete_zone(std::string_view name);
/// Also true for an abbreviation and for local time, which may need DateOptions::local_zone.
bool is_zone_name(std::string_view name);
bool has_own_zone(const std::string& date);

/// Returns seconds since 1970, or nothing if the first entry is no date. Throws InputError if a later entry is no date,
/// or if a zone or the order of day and month is ambiguous.
std::vector<double> parse_dates(std::span<const Entry> entries, const std::string& file_name,
                                const DateOptions& options = {});
/// Formats seconds since 1970 as YYYY-MM-DD hh:mm:ss.
std::string format_date(double seconds);

}  // namespace coastal::io
