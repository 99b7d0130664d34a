#include "io/table.hpp"

#include <absl/strings/ascii.h>
#include <absl/strings/str_replace.h>
#include <absl/strings/str_split.h>
#include <fmt/format.h>

#include <algorithm>
#include <boost/tokenizer.hpp>
#include <utility>

#include "common/record_reader.hpp"

namespace coastal::io {
namespace {

bool is_delimiter(char character) { return character == ',' || character == ';' || character == '\t'; }

/// Returns the offset of the next quotation mark that is not doubled.
std::size_t find_closing_quote(const std::string& line, std::size_t offset) {
  while ((offset = line.find('"', offset)) != std::string::npos && line[offset + 1] == '"') offset += 2;
  return offset;
}

/// Returns the offset of the quotation mark that starts a field and is not closed in `line`.
std::size_t find_open_quote(const std::string& line) {
  for (std::size_t offset = 0; (offset = line.find('"', offset)) != std::string::npos; ++offset) {
    if (offset > 0 && !is_delimiter(line[offset - 1])) continue;
    const std::size_t end = find_closing_quote(line, offset + 1);
    if (end == std::string::npos) return offset;
    offset = end;
  }
  return std::string::npos;
}

/// Returns the index of the line that closes the last field of line `first`. A stray quotation mark must not swallow
/// rows, so the result is `first` unless the field ends properly before the next line that looks like a row.
std::size_t find_field_end(const std::vector<std::string>& lines, std::size_t first) {
  const std::size_t offset = find_open_quote(lines[first]);
  if (offset == std::string::npos || lines[first].starts_with('#') || lines[first].starts_with('!')) return first;
  const auto column = std::max<std::ptrdiff_t>(1, std::ranges::count_if(lines[first].substr(0, offset), is_delimiter));
  for (std::size_t last = first + 1; last < lines.size(); ++last) {
    const std::string& line = lines[last];
    const std::size_t end = find_closing_quote(line, 0);
    if (absl::ascii_isdigit(line[0]) && std::ranges::count_if(line.substr(0, end), is_delimiter) >= column) break;
    if (end != std::string::npos) return end + 1 == line.size() || is_delimiter(line[end + 1]) ? last : first;
  }
  return first;
}

}  // namespace

std::vector<std::string> join_quoted_lines(std::vector<std::string> lines) {
  for (std::size_t index = 0; index < lines.size();) {
    const std::size_t last = find_field_end(lines, index);
    std::string prefix;
    for (; index < last; ++index) prefix += std::exchange(lines[index], "") + ' ';
    if (prefix.empty()) ++index;
    lines[last].insert(0, prefix);
  }
  return lines;
}

std::vector<std::string> split_lines(std::string_view text, const std::string& file_name) {
  const std::string normalized = absl::StrReplaceAll(
      std::string(remove_byte_order_mark(text, file_name)),
      {{"\r\n", "\n"}, {"\r", "\n"}, {"\x1a", ""}, {"\u00a0", " "}, {"\u2212", "-"}, {"\uff08", "("}, {"\uff09", ")"}});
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

bool has_digit_groups(const std::string& text, char separator) {
  const std::size_t begin = text.starts_with('-') || text.starts_with('+') ? 1 : 0;
  const std::string integer = text.substr(begin, text.find(separator == ',' ? '.' : ',') - begin);
  const std::vector<std::string> groups = absl::StrSplit(integer, separator);
  return groups.size() > 1 && !groups[0].empty() && groups[0].size() <= 3 && groups[0][0] != '0' &&
         std::all_of(groups.begin() + 1, groups.end(), [](const std::string& group) {
           return group.size() == 3 && std::ranges::all_of(group, absl::ascii_isdigit);
         });
}

bool starts_with_digit(const std::string& text) {
  const std::size_t index = text.find_first_not_of("+-.");
  return index != std::string::npos && absl::ascii_isdigit(text[index]);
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

bool is_number(const std::string& text) { return parse_decimal(text, '.') || parse_decimal(text, ','); }

std::string normalize_name(std::string name) {
  absl::StrReplaceAll({{"\u00b3", "3"}}, &name);
  std::erase_if(name, [](char character) { return !absl::ascii_isalnum(character); });
  return absl::AsciiStrToLower(name);
}

bool contains_word(std::string_view words, const std::string& word) {
  return word.find(' ') == std::string::npos && fmt::format(" {} ", words).find(' ' + word + ' ') != std::string::npos;
}

}  // namespace coastal::io
