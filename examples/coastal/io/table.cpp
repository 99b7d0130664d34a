#include "io/table.hpp"

#include <absl/strings/ascii.h>
#include <absl/strings/str_replace.h>
#include <absl/strings/str_split.h>
#include <absl/time/time.h>
#include <fmt/format.h>

#include <algorithm>
#include <boost/tokenizer.hpp>

#include "common/record_reader.hpp"

namespace coastal::io {
namespace {

/// Whether `separator` divides the integer part of `text` into groups of three digits.
bool has_digit_groups(const std::string& text, char separator) {
  const std::size_t begin = text.starts_with('-') || text.starts_with('+') ? 1 : 0;
  const std::string integer = text.substr(begin, text.find(separator == ',' ? '.' : ',') - begin);
  const std::vector<std::string> groups = absl::StrSplit(integer, separator);
  return groups.size() > 1 && !groups[0].empty() && groups[0].size() <= 3 && groups[0][0] != '0' &&
         std::all_of(groups.begin() + 1, groups.end(), [](const std::string& group) { return group.size() == 3; });
}

/// Stops before the first entry that is no date. `slash_format` is that of a date that ends with the year.
std::vector<double> parse_leading_dates(std::span<const Entry> entries, const char* slash_format) {
  std::vector<std::string> formats;
  for (const char* day : {"%E4Y-%m-%d", "%E4Y/%m/%d", "%d.%m.%E4Y", "%d-%b-%E4Y", "%d %b %E4Y", slash_format}) {
    for (const char* time : {" %H:%M", " %H:%M:%E*S", "T%H:%M", "T%H:%M:%E*S", " %I:%M %p", " %I:%M:%S %p"}) {
      for (const char* zone : {"", " %Ez", " UTC", " GMT"}) formats.push_back(fmt::format("{}{}{}", day, time, zone));
    }
    formats.emplace_back(day);
  }
  std::vector<double> dates;
  for (const Entry& entry : entries) {
    absl::Time time;
    const auto format = std::ranges::find_if(
        formats, [&](const std::string& candidate) { return absl::ParseTime(candidate, entry.text, &time, nullptr); });
    if (format == formats.end() || time == absl::InfiniteFuture() || time == absl::InfinitePast()) break;
    std::iter_swap(formats.begin(), format);
    dates.push_back(absl::ToDoubleSeconds(time - absl::UnixEpoch()));
  }
  return dates;
}

}  // namespace

std::vector<std::string> split_lines(std::string_view text, const std::string& file_name) {
  const std::string normalized =
      absl::StrReplaceAll(std::string(remove_byte_order_mark(text, file_name)),
                          {{"\r\n", "\n"}, {"\r", "\n"}, {"\x1a", ""}, {"\u00a0", " "}, {"\u2212", "-"}});
  return absl::StrSplit(normalized, '\n');
}

std::vector<std::string> split_fields(const std::string& line, char delimiter) {
  const boost::escaped_list_separator<char> separator("", delimiter == ' ' ? " \t" : std::string{delimiter}, "\"");
  std::vector<std::string> fields;
  for (const std::string& field : boost::tokenizer<boost::escaped_list_separator<char>>(line, separator)) {
    if (delimiter != ' ' || !field.empty()) fields.emplace_back(absl::StripAsciiWhitespace(field));
  }
  while (!fields.empty() && fields.back().empty()) fields.pop_back();
  return fields;
}

char find_decimal_separator(std::span<const Entry> entries) {
  for (const auto& [line_number, text] : entries) {
    const std::size_t index = text.find_last_of(",.");
    if (index != std::string::npos && !has_digit_groups(text, text[index])) return text[index];
  }
  return 0;
}

std::optional<double> parse_decimal(std::string text, char decimal_separator) {
  if (has_digit_groups(text.substr(0, text.find('.')), ' ')) std::erase(text, ' ');
  if (decimal_separator != 0) {
    const char group_separator = decimal_separator == ',' ? '.' : ',';
    if (text.find(group_separator) != std::string::npos) {
      if (!has_digit_groups(text, group_separator)) return std::nullopt;
      std::erase(text, group_separator);
    }
    std::ranges::replace(text, decimal_separator, '.');
  }
  return parse_real(text);
}

std::vector<double> parse_dates(std::span<const Entry> entries, const std::string& file_name) {
  const std::vector<double> month_first = parse_leading_dates(entries, "%m/%d/%E4Y");
  const std::vector<double> day_first = parse_leading_dates(entries, "%d/%m/%E4Y");
  const std::vector<double>& dates = month_first.size() > day_first.size() ? month_first : day_first;
  if (!dates.empty() && dates.size() < entries.size()) {
    const Entry& entry = entries[dates.size()];
    throw InputError(file_name, entry.line_number, fmt::format("time {} is not a date", quote_text(entry.text)));
  }
  if (month_first.size() == day_first.size() && month_first != day_first) {
    const Entry& entry = entries[std::ranges::mismatch(month_first, day_first).in1 - month_first.begin()];
    throw InputError(
        file_name, entry.line_number,
        fmt::format("the order of day and month in {} is ambiguous; write YYYY-MM-DD", quote_text(entry.text)));
  }
  return dates;
}

std::string format_date(double seconds) {
  return absl::FormatTime("%E4Y-%m-%d %H:%M:%E*S", absl::UnixEpoch() + absl::Seconds(seconds), absl::UTCTimeZone());
}

}  // namespace coastal::io
