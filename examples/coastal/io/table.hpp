// Delimited text as spreadsheets, data frames and web services save it.
#pragma once

#include <cstddef>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

namespace coastal::io {

/// In the order in which a reader should try them. A blank stands for any run of blanks and tabs.
inline constexpr std::string_view delimiters = ";\t,| ";

/// One value of a table.
struct Entry {
  std::size_t line_number = 0;
  std::string text;
};

/// Accepts any line ending and a byte order mark. Throws InputError if `text` is binary or UTF-16.
std::vector<std::string> split_lines(std::string_view text, const std::string& file_name);
/// Replaces the line breaks in a quoted field by blanks. Empty lines before the joined one keep the line numbers.
std::vector<std::string> join_quoted_lines(std::vector<std::string> lines);
/// Removes quotes, blanks around fields, and empty fields at the end.
std::vector<std::string> split_fields(const std::string& line, char delimiter);

/// Whether `separator` divides the integer part of `text` into groups of three digits.
bool has_digit_groups(const std::string& text, char separator);
/// A sign or a decimal point may precede the digit.
bool starts_with_digit(const std::string& text);
/// Returns ',' or '.' if one of `entries` can only be read with that decimal separator, and 0 otherwise.
char find_decimal_separator(std::span<const Entry> entries);
/// Accepts Fortran exponents, and thousands separators unless `decimal_separator` is 0.
std::optional<double> parse_decimal(std::string text, char decimal_separator);
/// Whether `text` is a number with either decimal separator.
bool is_number(const std::string& text);

/// Keeps only the letters, in lower case, and the digits.
std::string normalize_name(std::string name);
/// `words` are separated by blanks.
bool contains_word(std::string_view words, const std::string& word);

}  // namespace coastal::io
