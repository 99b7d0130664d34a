#include "encoding/cf_time.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <cmath>
#include <limits>
#include <map>
#include <regex>
#include <tuple>

#include "reprise/error.hpp"

namespace reprise::cf {
namespace {

// The static tables of this file are never destroyed, because tasks may still run during exit().

constexpr double seconds_per_day = 86400;
constexpr double max_date_seconds = 1e13;

struct Date {
  std::int64_t year = 1;
  int month = 1;
  int day = 1;
};

std::string convert_to_lowercase(std::string_view text) {
  std::string result(text);
  for (char& character : result)
    character = character >= 'A' && character <= 'Z' ? static_cast<char>(character + 32) : character;
  return result;
}

std::int64_t divide_rounding_down(std::int64_t dividend, std::int64_t divisor) {
  return dividend / divisor - (dividend % divisor < 0 ? 1 : 0);
}

/// Numbers the days consecutively, and alike in the calendars that have the same days. `date.month` may be 13.
std::int64_t count_days(Date date, Calendar calendar) {
  if (calendar == Calendar::days_360) return (date.year * 12 + date.month - 1) * 30 + date.day;
  if (calendar == Calendar::standard) {
    const bool is_gregorian = std::tuple(date.year, date.month, date.day) >= std::tuple(1582, 10, 15);
    calendar = is_gregorian ? Calendar::proleptic_gregorian : Calendar::julian;
  }
  // A year that starts in March ends with its leap day.
  const std::int64_t year = date.year - (date.month <= 2 ? 1 : 0);
  const std::int64_t day = year * 365 + (153 * ((date.month + 9) % 12) + 2) / 5 + date.day;
  if (calendar == Calendar::no_leap) return day;
  if (calendar == Calendar::all_leap) return day + year;
  const std::int64_t julian_day = day + divide_rounding_down(year, 4);
  if (calendar == Calendar::julian) return julian_day;
  return julian_day - divide_rounding_down(year, 100) + divide_rounding_down(year, 400) + 2;
}

Date find_date(std::int64_t day, Calendar calendar) {
  if (calendar == Calendar::standard)
    calendar = day >= count_days({1582, 10, 15}, calendar) ? Calendar::proleptic_gregorian : Calendar::julian;
  Date date{divide_rounding_down(day, day < 0 ? 360 : 366) - 1};
  while (count_days({date.year + 1}, calendar) <= day) ++date.year;
  while (date.month < 12 && count_days({date.year, date.month + 1}, calendar) <= day) ++date.month;
  date.day += static_cast<int>(day - count_days(date, calendar));
  return date;
}

bool is_valid_date(Date date, Calendar calendar) {
  const Date found_date = find_date(count_days(date, calendar), calendar);
  return found_date.month == date.month && found_date.day == date.day;
}

double parse_unit(const std::string& name, std::string_view units) {
  static const auto& lengths = *new std::map<std::string, double>{
      {"nanosecond", 1e-9}, {"microsecond", 1e-6}, {"millisecond", 1e-3}, {"second", 1}, {"sec", 1},     {"minute", 60},
      {"min", 60},          {"hour", 3600},        {"hr", 3600},          {"h", 3600},   {"day", 86400}, {"d", 86400}};
  if (name == "s") return 1;
  const auto length = lengths.find(name.ends_with('s') ? name.substr(0, name.size() - 1) : name);
  if (length != lengths.end()) return length->second;
  throw Error(fmt::format(R"(the time units "{}" count "{}", expected days, hours, minutes, seconds or a part of one)",
                          units, name));
}

}  // namespace

Calendar parse_calendar(std::string_view name) {
  using enum Calendar;
  static const auto& calendars = *new std::map<std::string, Calendar>{
      {"standard", standard}, {"gregorian", standard}, {"proleptic_gregorian", proleptic_gregorian},
      {"julian", julian},     {"noleap", no_leap},     {"365_day", no_leap},
      {"all_leap", all_leap}, {"366_day", all_leap},   {"360_day", days_360}};
  const auto calendar = calendars.find(convert_to_lowercase(name));
  if (calendar != calendars.end()) return calendar->second;
  throw Error(fmt::format(
      R"(the calendar "{}" is unknown, expected standard, proleptic_gregorian, julian, noleap, all_leap or 360_day)",
      name));
}

bool have_same_days(Calendar left, Calendar right) {
  return left == right || std::max(left, right) <= Calendar::julian;
}

TimeUnits::TimeUnits(std::string_view units, Calendar calendar) : calendar_(calendar) {
  static const auto& pattern =
      *new std::regex(R"( *([a-z]+) +since +(\d{1,4})-(\d\d?)-(\d\d?))"
                      R"((?:(?:t| +)(\d\d?)(?::(\d\d?)(?::(\d\d?)(?:\.(\d{0,15}))?)?)?)?)"
                      R"( *(?:z|utc|gmt|0?0(?::00)?|(?:utc|gmt)?([+-])(\d\d?)(?::?(\d\d))?)? *)");
  const std::string text = convert_to_lowercase(units);
  std::smatch match;
  if (text.size() > 100 || !std::regex_match(text, match, pattern))
    throw Error(fmt::format(R"(the time units "{}" are not of the form "seconds since 2024-03-01 06:00:00")", units));
  const auto get_number = [&](std::size_t group) {
    return match.length(group) == 0 ? 0 : std::stoll(match.str(group));
  };
  unit_seconds_ = parse_unit(match.str(1), units);
  const Date date{get_number(2), static_cast<int>(get_number(3)), static_cast<int>(get_number(4))};
  reference_day_ = count_days(date, calendar);
  has_year_zero_ = date.year == 0 && calendar == Calendar::standard;
  if (!is_valid_date(date, calendar) || get_number(5) > 23 || get_number(6) > 59 || get_number(7) > 59)
    throw Error(fmt::format(R"(the time units "{}" have a date or a time that their calendar lacks)", units));
  const std::int64_t zone_minutes = (match.str(9) == "-" ? -1 : 1) * (60 * get_number(10) + get_number(11));
  reference_seconds_ = static_cast<double>(3600 * get_number(5) + 60 * (get_number(6) - zone_minutes) + get_number(7)) +
                       static_cast<double>(get_number(8)) / std::pow(10.0, static_cast<double>(match.length(8)));
}

double TimeUnits::convert_time(double time, const TimeUnits& other) const {
  // The reciprocal of a part of a second is an integer, so a division by it is exact where a product would be rounded.
  double seconds = other.unit_seconds_ < 1 ? time / std::round(1 / other.unit_seconds_) : time * other.unit_seconds_;
  // Ten minutes are no exact number of days.
  if (std::fabs(seconds - std::round(seconds)) <= std::fabs(seconds) * 2 * std::numeric_limits<double>::epsilon())
    seconds = std::round(seconds);
  // Programs take that year for a Julian one, a Gregorian one or the year 1, and xarray refuses it.
  if (has_year_zero_ != other.has_year_zero_ &&
      static_cast<double>(other.reference_day_ - count_days({1582, 10, 15}, Calendar::standard)) +
              seconds / seconds_per_day >=
          0) {
    throw Error(
        "the time units count from the year 0, which the standard calendar lacks. Name the calendar "
        "proleptic_gregorian or julian, or count from a later date");
  }
  std::int64_t day_offset = other.reference_day_ - reference_day_;
  if (other.calendar_ != calendar_ && std::fabs(seconds) < max_date_seconds) {
    const std::int64_t day =
        other.reference_day_ +
        static_cast<std::int64_t>(std::floor((seconds + other.reference_seconds_) / seconds_per_day));
    const Date date = find_date(day, other.calendar_);
    if (!is_valid_date(date, calendar_))
      throw Error(fmt::format("the calendar of the model lacks its date {}", other.format_date(time)));
    day_offset += count_days(date, calendar_) - day;
  }
  const double offset =
      static_cast<double>(day_offset) * seconds_per_day + (other.reference_seconds_ - reference_seconds_);
  return (seconds + offset) / unit_seconds_;
}

std::string TimeUnits::respell_units(std::string_view units) const {
  static const auto& portable_pattern = *new std::regex(
      R"(((milli|micro)?second|minute|hour|day)s? since \d{4}-\d\d?-\d\d?([T ]\d\d:\d\d(:\d\d(\.\d+)?)?(Z| UTC)?)?)");
  constexpr std::array unit_names{std::pair(86400.0, "days"),      std::pair(3600.0, "hours"),
                                  std::pair(60.0, "minutes"),      std::pair(1.0, "seconds"),
                                  std::pair(1e-3, "milliseconds"), std::pair(1e-6, "microseconds")};
  const auto* const unit = std::ranges::find(unit_names, unit_seconds_, [](const auto& entry) { return entry.first; });
  if (unit == unit_names.end() || std::regex_match(units.begin(), units.end(), portable_pattern))
    return std::string(units);
  TimeUnits whole_units = *this;
  whole_units.reference_seconds_ = std::floor(reference_seconds_);
  const double fraction = reference_seconds_ - whole_units.reference_seconds_;
  return fmt::format("{} since {}{}", unit->second, whole_units.format_date(0),
                     fraction != 0 ? fmt::format("{:.6f}", fraction).substr(1) : "");
}

std::string TimeUnits::format_date(double time) const {
  const double seconds = std::round(time * unit_seconds_ + reference_seconds_);
  if (!(std::fabs(seconds) < max_date_seconds)) return "no date";
  const auto whole_seconds = static_cast<std::int64_t>(seconds);
  const std::int64_t day = divide_rounding_down(whole_seconds, 86400);
  const std::int64_t rest = whole_seconds - day * 86400;
  const Date date = find_date(reference_day_ + day, calendar_);
  return fmt::format("{:04}-{:02}-{:02}T{:02}:{:02}:{:02}", date.year, date.month, date.day, rest / 3600,
                     rest / 60 % 60, rest % 60);
}

}  // namespace reprise::cf
