#include "io/table.hpp"

#include <absl/strings/ascii.h>
#include <absl/strings/str_replace.h>
#include <absl/strings/str_split.h>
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
