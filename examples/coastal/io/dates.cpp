#include "io/dates.hpp"

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>
#include <absl/time/time.h>
#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <map>

#include "common/record_reader.hpp"

namespace coastal::io {
namespace {

constexpr std::string_view local_time_names = "local localtime lt lst ldt lstldt";
/// The abbreviations for each offset from UTC, in minutes. Some have several meanings.
constexpr auto zone_abbreviations =
    std::to_array<std::pair<int, std::string_view>>({{-600, "hst"},
                                                     {-540, "akst hdt"},
                                                     {-480, "pst akdt"},
                                                     {-420, "mst pdt"},
                                                     {-360, "cst mdt"},
                                                     {-300, "est cdt"},
                                                     {-240, "ast edt"},
                                                     {-210, "nst"},
                                                     {-180, "adt brt"},
                                                     {-150, "ndt"},
                                                     {0, "wez"},
                                                     {60, "bst cet ist mez wesz"},
                                                     {120, "cest eet ist mesz oez sast"},
                                                     {180, "ast eest msk oesz"},
                                                     {240, "msk"},
                                                     {330, "ist"},
                                                     {360, "bst"},
                                                     {420, "wib"},
                                                     {480, "awst cst hkt pst sgt wita"},
                                                     {540, "jst kst"},
                                                     {570, "acst"},
                                                     {600, "aest chst est"},
                                                     {630, "acdt"},
                                                     {660, "aedt edt"},
                                                     {720, "nzst"},
                                                     {780, "nzdt"}});

/// Whether `word` abbreviates a zone, with the given offset if there is one.
bool is_abbreviation(const std::string& word, std::optional<int> offset_seconds = std::nullopt) {
  return std::ranges::any_of(zone_abbreviations, [&](const auto& row) {
    return offset_seconds.value_or(60 * row.first) == 60 * row.first && contains_word(row.second, word);
  });
}

std::optional<absl::TimeZone> find_zone(std::string_view name) {
  std::string offset = absl::AsciiStrToUpper(std::string(name));
  std::erase(offset, ' ');
  if (offset == "UTC" || offset == "GMT" || offset == "Z") return absl::UTCTimeZone();
  if (offset.starts_with("UTC") || offset.starts_with("GMT")) offset.erase(0, 3);
  if (offset.starts_with('+') || offset.starts_with('-')) {
    if (std::min(offset.find(':'), offset.size()) == 2) offset.insert(1, 1, '0');
    absl::Time midnight;
    if (!absl::ParseTime("%Ez", offset, &midnight, nullptr)) return std::nullopt;
    return absl::FixedTimeZone(static_cast<int>(-absl::ToUnixSeconds(midnight)));
  }
  // Abseil would also open any path.
  const auto is_name_character = [](char character) {
    return absl::ascii_isalnum(character) || absl::StrContains("/_+-", character);
  };
  absl::TimeZone zone;
  const bool is_location = name.find('/') != std::string_view::npos && absl::ascii_isupper(name[0]) &&
                           std::ranges::all_of(name, is_name_character) && absl::LoadTimeZone(std::string(name), &zone);
  return is_location ? std::optional(zone) : std::nullopt;
}

/// Returns the date with its time of day, and the zone that follows them.
std::pair<std::string, std::string> split_zone(const std::string& text) {
  std::size_t end = text.find_first_not_of("0123456789:. ", text.find(':'));
  if (end != std::string::npos &&
      contains_word("am pm", absl::AsciiStrToLower(text.substr(end, text.find(' ', end) - end))))
    end += 3;
  if (text.find(':') == std::string::npos && is_zone_name(text.substr(text.rfind(' ') + 1))) end = text.rfind(' ') + 1;
  end = std::min(end, text.size());
  return {text.substr(0, end), text.substr(end)};
}

/// Reads the clock as if it showed UTC, and stops before the first entry that is no date. `slash_format` is that of a
/// date that ends with the year.
std::vector<absl::Time> parse_leading_dates(std::span<const Entry> entries, const char* slash_format,
                                            const DateOptions& options) {
  const bool has_day_after_year = options.declared_format.starts_with("ydm");
  const char* point_format = options.declared_format.starts_with("md") ? "%m.%d.%E4Y" : "%d.%m.%E4Y";
  std::vector<std::string> formats;
  for (const char* day :
       {has_day_after_year ? "%E4Y-%d-%m" : "%E4Y-%m-%d", has_day_after_year ? "%E4Y/%d/%m" : "%E4Y/%m/%d",
        point_format, "%d-%b-%E4Y", "%d %b %E4Y", slash_format}) {
    for (const char* time : {"", " %H:%M", " %H:%M:%E*S", "T%H:%M", "T%H:%M:%E*S", " %I:%M %p", " %I:%M:%S %p"})
      formats.push_back(fmt::format("{}{}", day, time));
  }
  std::vector<absl::Time> dates;
  for (const Entry& entry : entries) {
    const std::string text = split_zone(entry.text).first;
    absl::Time time;
    const auto format = std::ranges::find_if(
        formats, [&](const std::string& candidate) { return absl::ParseTime(candidate, text, &time, nullptr); });
    if (format == formats.end() || time == absl::InfiniteFuture() || time == absl::InfinitePast()) break;
    std::iter_swap(formats.begin(), format);
    dates.push_back(time);
  }
  return dates;
}

/// Converts clock readings to UTC, in chronological order.
class ZoneConverter {
 public:
  ZoneConverter(const std::string& file_name, const DateOptions& options) : file_name_(file_name), options_(options) {}

  absl::Time convert_reading(const Entry& entry, absl::Time reading) {
    std::string name = split_zone(entry.text).second;
    if (name.empty()) name = options_.declared_zone.empty() ? options_.local_zone : options_.declared_zone;
    if (name.empty()) return reading;
    if (!zones_.contains(name)) zones_[name] = resolve_zone(entry, name);
    const absl::TimeZone zone = zones_[name];
    const absl::CivilSecond second = absl::ToCivilSecond(reading, absl::UTCTimeZone());
    const absl::TimeZone::TimeInfo times = zone.At(second);
    // The hour after the end of daylight saving time occurs twice.
    const bool is_first = matches_name(zone, times.pre, name) && times.pre > previous_time_;
    previous_time_ = is_first ? times.pre : times.post;
    if (times.kind == absl::TimeZone::TimeInfo::SKIPPED || !matches_name(zone, previous_time_, name)) {
      throw InputError(file_name_, entry.line_number,
                       fmt::format("time {} in {} does not occur in the time zone {}; pass a --time-zone such as "
                                   "America/New_York for a clock with daylight saving time, or an offset such as "
                                   "UTC-5 for one without",
                                   quote_text(entry.text), quote_text(name), zone.name()));
    }
    check_seasons(entry, zone, normalize_name(name));
    return previous_time_ + (reading - absl::FromCivil(second, absl::UTCTimeZone()));
  }

 private:
  [[nodiscard]] absl::TimeZone resolve_zone(const Entry& entry, const std::string& name) const {
    std::optional<absl::TimeZone> zone = find_zone(name);
    if (!zone && !is_zone_name(name))
      throw InputError(file_name_, entry.line_number, fmt::format("unknown time zone {}", quote_text(name)));
    if (!zone) zone = find_zone(options_.local_zone);
    if (zone) return *zone;
    throw InputError(file_name_, entry.line_number,
                     fmt::format("the time zone {} depends on the location; name that with --time-zone, such as "
                                 "America/New_York or UTC-5",
                                 quote_text(name)));
  }

  /// False if the file's `name` is an abbreviation that `zone` does not use at `time`.
  static bool matches_name(absl::TimeZone zone, absl::Time time, const std::string& name) {
    const std::string word = normalize_name(name);
    const absl::TimeZone::CivilInfo local = zone.At(time);
    if (word == "lst") return !local.is_dst;
    if (word == "ldt") return local.is_dst || is_fixed_offset(zone, time);
    return !is_abbreviation(word) || is_abbreviation(word, local.offset) || word == normalize_name(local.zone_abbr);
  }

  static bool is_fixed_offset(absl::TimeZone zone, absl::Time time) {
    return !absl::ascii_isalpha(zone.At(time).zone_abbr[0]) || zone == absl::UTCTimeZone();
  }

  /// One offset may be that of local standard time or that of local daylight time, but not both.
  void check_seasons(const Entry& entry, absl::TimeZone zone, const std::string& word) {
    has_unmatched_daylight_time_ |= word == "ldt" && !zone.At(previous_time_).is_dst;
    has_standard_time_ |= word == "lst";
    if (has_standard_time_ && has_unmatched_daylight_time_) {
      throw InputError(file_name_, entry.line_number,
                       "the file has both LST and LDT, which one offset cannot be; pass a --time-zone such as "
                       "America/New_York");
    }
  }

  const std::string& file_name_;
  const DateOptions& options_;
  std::map<std::string, absl::TimeZone> zones_;
  bool has_standard_time_ = false;
  bool has_unmatched_daylight_time_ = false;
  absl::Time previous_time_ = absl::InfinitePast();
};

}  // namespace

bool is_complete_zone(std::string_view name) { return find_zone(name).has_value(); }

bool is_zone_name(std::string_view name) {
  const std::string word = normalize_name(std::string(name));
  return contains_word(local_time_names, word) || is_abbreviation(word) || is_complete_zone(name);
}

bool has_own_zone(const std::string& date) { return !split_zone(date).second.empty(); }

std::vector<double> parse_dates(std::span<const Entry> entries, const std::string& file_name,
                                const DateOptions& options) {
  const std::vector<absl::Time> month_first = parse_leading_dates(entries, "%m/%d/%E4Y", options);
  const std::vector<absl::Time> day_first = parse_leading_dates(entries, "%d/%m/%E4Y", options);
  const std::vector<absl::Time>& readings =
      options.is_day_first.value_or(day_first.size() > month_first.size()) ? day_first : month_first;
  if (readings.empty()) return {};
  if (readings.size() < entries.size()) {
    const Entry& entry = entries[readings.size()];
    throw InputError(file_name, entry.line_number, fmt::format("time {} is not a date", quote_text(entry.text)));
  }
  if (!options.is_day_first && month_first.size() == day_first.size() && month_first != day_first) {
    const Entry& entry = entries[std::ranges::mismatch(month_first, day_first).in1 - month_first.begin()];
    throw InputError(
        file_name, entry.line_number,
        fmt::format("the order of day and month in {} is ambiguous; write YYYY-MM-DD", quote_text(entry.text)));
  }
  ZoneConverter converter(file_name, options);
  std::vector<double> dates(entries.size());
  for (std::size_t count = 0; count < dates.size(); ++count) {
    const std::size_t row = readings.front() > readings.back() ? dates.size() - 1 - count : count;
    dates[row] = absl::ToDoubleSeconds(converter.convert_reading(entries[row], readings[row]) - absl::UnixEpoch());
  }
  return dates;
}

std::string format_date(double seconds) {
  return absl::FormatTime("%E4Y-%m-%d %H:%M:%E*S", absl::UnixEpoch() + absl::Seconds(seconds), absl::UTCTimeZone());
}

}  // namespace coastal::io
