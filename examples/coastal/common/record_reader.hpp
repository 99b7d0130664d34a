#pragma once

#include <cstddef>
#include <cstdint>
#include <fstream>
#include <istream>
#include <optional>
#include <stdexcept>
#include <string>
#include <string_view>

namespace coastal {

/// An input file or option that the model cannot use.
class InputError : public std::runtime_error {
 public:
  using std::runtime_error::runtime_error;
  InputError(std::string_view file_name, std::size_t line_number, std::string_view cause);
};

/// Both throw InputError if `path` cannot be read.
std::ifstream open_file(const std::string& path);
std::string read_text_file(const std::string& path);

/// `text` is the start of a file. Throws InputError if it is binary or UTF-16.
std::string_view remove_byte_order_mark(std::string_view text, std::string_view file_name);
/// Accepts a finite number, also with a Fortran exponent.
std::optional<double> parse_real(std::string_view text);
/// Quotes, escapes and shortens `text` for an error message.
std::string quote_text(std::string_view text);

/// Reads one record a line, as Fortran list-directed input does: values are separated by blanks or a comma, and text
/// after the last requested value is ignored. `description` parameters name the value in an InputError.
class RecordReader {
 public:
  /// `input` must outlive the reader, which holds one chunk of it at a time.
  RecordReader(std::istream& input, std::string file_name);
  RecordReader(const RecordReader&) = delete;
  RecordReader& operator=(const RecordReader&) = delete;

  /// Advances one line, whatever it holds. Returns false at the end of the text.
  bool read_line();
  /// Advances to the next line that is neither blank nor a comment. Returns false at the end of the text.
  bool find_record();
  /// As find_record(), but the end of the text is an error.
  void require_record(std::string_view description);

  std::int64_t read_integer(std::string_view description);
  double read_real(std::string_view description);
  [[nodiscard]] bool has_number() const;
  /// Fails if the unread numbers of this record appear to come from decimal commas.
  void reject_decimal_commas() const;

  [[nodiscard]] std::size_t get_line_number() const { return line_number_; }
  [[noreturn]] void throw_error(std::string_view cause) const;

 private:
  bool read_chunk();
  std::string_view read_token(std::string_view description);
  void skip_blanks();

  std::istream& input_;
  std::string buffer_;
  std::string_view text_;  ///< The unread end of `buffer_`.
  std::string_view line_;
  std::string file_name_;
  std::size_t line_number_ = 0;
  bool has_blank_separator_ = false;
  bool has_comma_between_digits_ = false;
};

}  // namespace coastal
