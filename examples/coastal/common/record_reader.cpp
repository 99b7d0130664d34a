#include "common/record_reader.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <cerrno>
#include <charconv>
#include <cmath>
#include <filesystem>
#include <fstream>
#include <sstream>
#include <system_error>
#include <utility>

namespace coastal {
namespace {

constexpr std::size_t maximum_quoted_length = 40;
constexpr std::size_t minimum_chunk_size = std::size_t{1} << 16;

bool is_digit(char character) { return character >= '0' && character <= '9'; }
bool is_line_end(char character) { return character == '\n' || character == '\r'; }
bool is_blank(char character) { return character == ' ' || character == '\t'; }
/// Control-Z is the end-of-file marker of DOS editors.
bool is_comment_start(char character) {
  return character == '!' || character == '#' || character == '=' || character == '\x1a';
}

template <class T>
bool parse_number(std::string_view token, T& value) {
  if (token.starts_with('+') && !token.starts_with("+-")) token.remove_prefix(1);
  const auto [end, error] = std::from_chars(token.data(), token.data() + token.size(), value);
  return error == std::errc() && end == token.data() + token.size();
}

/// Rewrites the Fortran exponent forms 1.5D3, 1.5Q3 and 1.5+003 with the letter e.
std::string convert_fortran_exponent(std::string_view token) {
  std::string result(token);
  if (const auto letter = result.find_first_of("dDqQ"); letter != std::string::npos) {
    result[letter] = 'e';
  } else if (const auto sign = result.find_first_of("+-", 1); sign != std::string::npos) {
    result.insert(sign, 1, 'e');
  }
  return result;
}

}  // namespace

InputError::InputError(std::string_view file_name, std::size_t line_number, std::string_view cause)
    : std::runtime_error(fmt::format("{}: line {}: {}", file_name, line_number, cause)) {}

std::ifstream open_file(const std::string& path) {
  if (std::filesystem::is_directory(path)) throw InputError(fmt::format("cannot read {}: it is a directory", path));
  std::ifstream file(path, std::ios::binary);
  if (!file) throw InputError(fmt::format("cannot read {}: {}", path, std::generic_category().message(errno)));
  return file;
}

std::string read_text_file(const std::string& path) {
  std::ostringstream text;
  text << open_file(path).rdbuf();
  return std::move(text).str();
}

std::string_view remove_byte_order_mark(std::string_view text, std::string_view file_name) {
  if (text.substr(0, 64).find('\0') != std::string_view::npos) {
    throw InputError(file_name, 1, "the file is binary or UTF-16; save it as ASCII or UTF-8 text");
  }
  constexpr std::string_view byte_order_mark = "\xEF\xBB\xBF";
  return text.substr(text.starts_with(byte_order_mark) ? byte_order_mark.size() : 0);
}

std::optional<double> parse_real(std::string_view text) {
  double value = 0;
  const bool is_number = parse_number(text, value) || parse_number(convert_fortran_exponent(text), value);
  return is_number && std::isfinite(value) ? std::optional(value) : std::nullopt;
}

std::string quote_text(std::string_view text) { return fmt::format("{:?}", text.substr(0, maximum_quoted_length)); }

RecordReader::RecordReader(std::istream& input, std::string file_name)
    : input_(input), file_name_(std::move(file_name)) {
  read_chunk();
  text_ = remove_byte_order_mark(text_, file_name_);
}

/// Appends to the unread text. Returns false at the end of the input.
bool RecordReader::read_chunk() {
  const std::size_t unread_size = text_.size();
  buffer_.erase(0, buffer_.size() - unread_size);
  buffer_.resize(2 * unread_size + minimum_chunk_size);
  input_.read(buffer_.data() + unread_size, static_cast<std::streamsize>(buffer_.size() - unread_size));
  if (input_.bad()) throw InputError(fmt::format("cannot read {}: input/output error", file_name_));
  buffer_.resize(unread_size + input_.gcount());
  text_ = buffer_;
  return text_.size() > unread_size;
}

bool RecordReader::read_line() {
  ++line_number_;
  // A line ending may have two characters.
  do {
    line_ = {text_.begin(), std::ranges::find_if(text_, [](char character) { return is_line_end(character); })};
  } while (line_.size() + 2 > text_.size() && read_chunk());
  if (text_.empty()) return false;
  line_ = text_.substr(0, line_.size());
  text_.remove_prefix(line_.size());
  if (text_.starts_with('\r')) text_.remove_prefix(1);
  if (text_.starts_with('\n')) text_.remove_prefix(1);
  has_blank_separator_ = has_comma_between_digits_ = false;
  skip_blanks();
  return true;
}

bool RecordReader::find_record() {
  while (read_line()) {
    const auto first = line_.find_first_not_of(", \t");
    if (first != std::string_view::npos && !is_comment_start(line_[first])) return true;
  }
  return false;
}

void RecordReader::require_record(std::string_view description) {
  if (!find_record()) throw_error(fmt::format("unexpected end of file: expected {}", description));
}

void RecordReader::skip_blanks() {
  while (!line_.empty() && is_blank(line_.front())) line_.remove_prefix(1);
}

std::string_view RecordReader::read_token(std::string_view description) {
  const auto* end = std::ranges::find_if(
      line_, [](char character) { return is_blank(character) || character == ',' || is_comment_start(character); });
  const std::string_view token(line_.begin(), end);
  if (token.empty()) throw_error(fmt::format("missing {}", description));
  line_.remove_prefix(token.size());
  has_comma_between_digits_ |= line_.size() > 1 && line_[0] == ',' && is_digit(line_[1]) && is_digit(token.back());
  skip_blanks();
  if (line_.starts_with(',')) {
    line_.remove_prefix(1);
    skip_blanks();
  } else {
    has_blank_separator_ |= has_number();
  }
  return token;
}

std::int64_t RecordReader::read_integer(std::string_view description) {
  const std::string_view token = read_token(description);
  std::int64_t value = 0;
  if (!parse_number(token, value)) {
    throw_error(fmt::format("{} {} is not a 64-bit integer", description, quote_text(token)));
  }
  return value;
}

double RecordReader::read_real(std::string_view description) {
  const std::string_view token = read_token(description);
  const std::optional<double> value = parse_real(token);
  if (!value) throw_error(fmt::format("{} {} is not a finite number", description, quote_text(token)));
  return *value;
}

bool RecordReader::has_number() const {
  const auto first = line_.find_first_not_of("+-.");
  return first != std::string_view::npos && is_digit(line_[first]);
}

void RecordReader::reject_decimal_commas() const {
  if (has_blank_separator_ && has_comma_between_digits_ && has_number()) {
    throw_error("a comma between digits is ambiguous; write decimal points and no thousands separators");
  }
}

void RecordReader::throw_error(std::string_view cause) const { throw InputError(file_name_, line_number_, cause); }

}  // namespace coastal
