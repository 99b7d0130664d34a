// Times of the CF conventions: a number, units such as "hours since 1900-01-01", and a calendar. UDUNITS has only the
// standard calendar. Failures are thrown as reprise::Error.
#pragma once

#include <cstdint>
#include <string>
#include <string_view>

namespace reprise::cf {

enum class Calendar : std::uint8_t { standard, proleptic_gregorian, julian, no_leap, all_leap, days_360 };

Calendar parse_calendar(std::string_view name);
/// Whether both calendars have the same dates, apart from those of October 1582 and the leap days of centuries.
bool have_same_days(Calendar left, Calendar right);

class TimeUnits {
 public:
  TimeUnits(std::string_view units, Calendar calendar);

  /// Returns the time in these units that has the date of the `time` of `other`. The calendars must have the same days.
  /// Throws if this one lacks that date, or if a year 0 makes it ambiguous.
  [[nodiscard]] double convert_time(double time, const TimeUnits& other) const;
  /// Returns the date of `time`, as "2024-03-01T06:00:00".
  [[nodiscard]] std::string format_date(double time) const;
  /// Returns `units` if xarray and cftime read that spelling as this class does, and otherwise one that they do.
  [[nodiscard]] std::string respell_units(std::string_view units) const;

 private:
  Calendar calendar_;
  bool has_year_zero_ = false;  ///< The reference date is in the year 0 of the standard calendar.
  double unit_seconds_ = 1;
  std::int64_t reference_day_ = 0;
  double reference_seconds_ = 0;  ///< Since the start of that day in UTC.
};

}  // namespace reprise::cf
