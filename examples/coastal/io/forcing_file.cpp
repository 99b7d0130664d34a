#include "io/forcing_file.hpp"

#include <absl/strings/ascii.h>
#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <map>
#include <numbers>
#include <utility>

#include "common/record_reader.hpp"
#include "io/forcing_columns.hpp"
#include "io/table.hpp"

namespace coastal::io {
namespace {

using enum Quantity;

constexpr double maximum_time = 1e12;
constexpr double maximum_elevation = 20;
/// Below 99, which buoy records use as a fill value.
constexpr double maximum_wind_speed = 95;
constexpr double maximum_discharge = 5e5;
constexpr std::string_view expected_columns =
    "the columns are time, elevation and, optionally, wind_x and wind_y or wind_speed and wind_direction, and "
    "discharge_1, discharge_2, ...";

bool is_number(const std::string& text) { return parse_decimal(text, '.') || parse_decimal(text, ','); }

/// A comment starts the line or follows a blank, so that a spreadsheet's #N/A is a value.
std::string remove_comment(const std::string& line) {
  if (line.starts_with('#') || line.starts_with('!')) return "";
  const std::size_t last_quote = line.rfind('"');
  const std::size_t begin = last_quote == std::string::npos ? 0 : last_quote;
  return line.substr(0, std::min(line.find(" #", begin), line.find(" !", begin)));
}

/// Such as -9.99, which is within the range of elevations.
bool has_only_nines(const std::string& text) {
  return std::ranges::count(text, '9') >= 3 && text.find_first_of("12345678") == std::string::npos;
}

class ForcingParser {
 public:
  ForcingParser(std::string_view text, const std::string& name) : name_(name), lines_(split_lines(text, name)) {}

  ForcingFile parse_file() && {
    find_header();
    select_columns();
    read_rows();
    read_times();
    read_elevations();
    read_wind();
    read_discharges();
    return std::move(file_);
  }

 private:
  template <class... Values>
  [[noreturn]] void throw_error(std::size_t line_number, fmt::format_string<Values...> format,
                                Values&&... values) const {
    throw InputError(name_, line_number, fmt::format(format, std::forward<Values>(values)...));
  }

  /// A header names the time and another quantity. It may be a comment, as NumPy writes it.
  void find_header() {
    for (std::size_t index = 0; index < lines_.size(); ++index) {
      for (const char delimiter : delimiters) {
        const std::vector<std::string> values = split_fields(remove_comment(lines_[index]), delimiter);
        if (values.size() >= 2 && std::ranges::all_of(values, is_number)) {
          if (columns_.empty()) assume_column_order(index, delimiter, values.size());
          delimiter_ = delimiter;
          return;
        }
        std::vector<Column> columns;
        for (const std::string& title : split_fields(lines_[index], delimiter)) {
          if (title != "#" || delimiter != ' ') columns.push_back(identify_column(title));
        }
        const auto count = [&](Quantity quantity) { return std::ranges::count(columns, quantity, &Column::quantity); };
        const auto time_count = count(time) + count(date);
        if (time_count == 0 || time_count + count(unknown) == std::ssize(columns)) continue;
        columns_ = std::move(columns);
        delimiter_ = delimiter;
        header_line_number_ = index + 1;
        if (!values.empty()) return;
        break;
      }
    }
    throw_error(1, "found neither a header nor a row of numbers; {}", expected_columns);
  }

  /// The first row of numbers has the index `first_index`, and no header precedes it.
  void assume_column_order(std::size_t first_index, char delimiter, std::size_t column_count) {
    for (std::size_t index = 0; index < first_index; ++index) {
      const std::vector<std::string> fields = split_fields(remove_comment(lines_[index]), delimiter);
      if (fields.size() == column_count || (fields.size() == 1 && is_number(fields[0]))) {
        throw_error(index + 1, "{} is neither a header nor a row of numbers; {}", quote_text(lines_[index]),
                    expected_columns);
      }
    }
    if (column_count != 2 && column_count != 4) {
      throw_error(first_index + 1, "expected 2 or 4 columns in a file without a header, found {}", column_count);
    }
    for (const char* title : {"time", "elevation", "wind_x", "wind_y"}) columns_.push_back(identify_column(title));
    columns_.resize(column_count);
    header_line_number_ = first_index;
  }

  void select_columns() {
    for (const auto& [substitute, quantity] : {std::pair(predicted_elevation, elevation), std::pair(date, time)}) {
      if (std::ranges::count(columns_, quantity, &Column::quantity) != 0) continue;
      for (Column& column : columns_) column.quantity = column.quantity == substitute ? quantity : column.quantity;
    }
    for (std::size_t index = 0; index < columns_.size(); ++index) {
      const Column& column = columns_[index];
      if (column.quantity == unknown || column.quantity == predicted_elevation) {
        if (!column.title.empty()) file_.ignored_columns.push_back(column.title);
      } else if (!indices_.emplace(column.quantity, index).second) {
        throw_error(header_line_number_, "columns {} and {} hold the same quantity",
                    quote_text(get_column(column.quantity).title), quote_text(column.title));
      }
    }
    const bool has_wind = has_column(wind_x) || has_column(wind_speed);
    for (const std::string& title : file_.ignored_columns) {
      const bool is_wind = absl::AsciiStrToLower(title).find("wind") != std::string::npos;
      if (is_wind ? !has_wind : !has_column(elevation)) {
        throw_error(header_line_number_, "unknown column {}; {}", quote_text(title), expected_columns);
      }
    }
    if (has_column(wind_x) != has_column(wind_y) || has_column(wind_speed) != has_column(wind_direction)) {
      throw_error(header_line_number_, "the wind needs two columns; {}", expected_columns);
    }
  }

  /// Data servers write the units in a second header row.
  bool read_unit_row(const std::vector<std::string>& fields) {
    std::vector<Column> columns = columns_;
    for (const auto& [quantity, index] : indices_) {
      if (index >= fields.size() || std::ranges::none_of(fields[index], absl::ascii_isalnum)) continue;
      if (!find_unit_factor(quantity, fields[index])) return false;
      columns[index].unit = fields[index];
    }
    columns_ = std::move(columns);
    return true;
  }

  void read_rows() {
    std::vector<Entry> numbers;
    for (std::size_t index = header_line_number_; index < lines_.size(); ++index) {
      if (index == header_line_number_ && read_unit_row(split_fields(lines_[index], delimiter_))) continue;
      const std::vector<std::string> fields = split_fields(remove_comment(lines_[index]), delimiter_);
      if (fields.empty() || std::ranges::equal(fields, columns_, {}, {}, &Column::title)) continue;
      if (fields.size() > columns_.size()) {
        throw_error(index + 1, "expected {} columns, found {}", columns_.size(), fields.size());
      }
      for (const auto& [quantity, column] : indices_) {
        if (column >= fields.size() || fields[column].empty())
          throw_error(index + 1, "missing {}", columns_[column].title);
        entries_[quantity].push_back({index + 1, fields[column]});
        if (is_number(fields[column])) numbers.push_back(entries_[quantity].back());
      }
      // Between blanks, a missing value would shift the later ones into its column.
      if (delimiter_ == ' ' && fields.size() < columns_.size()) {
        throw_error(index + 1, "expected {} columns, found {}", columns_.size(), fields.size());
      }
    }
    decimal_separator_ = find_decimal_separator(numbers);
    file_.records.resize(entries_[time].size());
    if (file_.records.size() < 2) {
      throw_error(lines_.size(), "expected at least 2 records, found {}", file_.records.size());
    }
  }

  /// Returns values in `unit`, to which `minimum` and `maximum` refer too.
  std::vector<double> read_numbers(Quantity quantity, double minimum, double maximum, std::string_view unit) {
    const Column& column = get_column(quantity);
    const std::optional<double> factor = find_unit_factor(quantity, column.unit);
    if (!factor) throw_error(header_line_number_, "column {} has an unknown unit", quote_text(column.title));
    std::vector<double> values;
    for (const auto& [line_number, text] : entries_[quantity]) {
      const std::optional<double> value = parse_decimal(text, decimal_separator_);
      if (!value) {
        throw_error(line_number, "{} {} {}", column.title, quote_text(text),
                    is_number(text) ? "is ambiguous; write decimal points and no thousands separators"
                                    : "is not a finite number");
      }
      values.push_back(*value * *factor);
      if (values.back() < minimum || values.back() > maximum) {
        throw_error(line_number, "{} {} is outside the range {} to {} {}; remove the row if it is a fill value",
                    column.title, text, minimum, maximum, unit);
      }
    }
    return values;
  }

  void read_times() {
    std::vector<Entry>& entries = entries_[time];
    if (has_column(date) && entries[0].text.find(':') <= 2) {
      for (std::size_t row = 0; row < entries.size(); ++row)
        entries[row].text.insert(0, entries_[date][row].text + ' ');
    }
    std::vector<double> times = parse_dates(entries, name_);
    if (times.empty()) {
      times = read_numbers(time, -maximum_time, maximum_time, "s");
    } else {
      const double start_date = times[0];
      file_.start_date = start_date;
      for (double& value : times) value -= start_date;
    }
    for (std::size_t row = 0; row < times.size(); ++row) {
      if (row > 0 && times[row] <= times[row - 1]) {
        throw_error(entries[row].line_number, "time {} does not follow time {}", entries[row].text,
                    entries[row - 1].text);
      }
      file_.records[row].time = times[row];
    }
  }

  void read_elevations() {
    if (!has_column(elevation)) return;
    if (has_ambiguous_unit(get_column(elevation))) file_.ambiguous_column = get_column(elevation).title;
    const std::vector<double> values = read_numbers(elevation, -maximum_elevation, maximum_elevation, "m");
    for (std::size_t row = 0; row < values.size(); ++row) {
      const auto& [line_number, text] = entries_[elevation][row];
      constexpr double minimum_fill_jump = 5;
      if (has_only_nines(text) && std::abs(values[row] - values[row == 0 ? 1 : row - 1]) > minimum_fill_jump) {
        throw_error(line_number, "{} {} is a fill value; remove the row", get_column(elevation).title, text);
      }
      file_.records[row].elevation = values[row];
    }
  }

  void read_wind() {
    if (has_column(wind_x)) {
      const std::vector<double> eastward = read_numbers(wind_x, -maximum_wind_speed, maximum_wind_speed, "m/s");
      const std::vector<double> northward = read_numbers(wind_y, -maximum_wind_speed, maximum_wind_speed, "m/s");
      for (std::size_t row = 0; row < eastward.size(); ++row) {
        file_.records[row].wind_x = eastward[row];
        file_.records[row].wind_y = northward[row];
      }
    } else if (has_column(wind_speed)) {
      const std::vector<double> speeds = read_numbers(wind_speed, 0, maximum_wind_speed, "m/s");
      const std::vector<double> directions = read_numbers(wind_direction, 0, 360, "degrees");
      for (std::size_t row = 0; row < speeds.size(); ++row) {
        // The direction from which the wind blows, clockwise from north.
        const double angle = directions[row] * std::numbers::pi / 180;
        file_.records[row].wind_x = -speeds[row] * compute_sine(angle);
        file_.records[row].wind_y = -speeds[row] * compute_sine(angle + std::numbers::pi / 2);
      }
    }
  }

  void read_discharges() {
    int river = 0;
    for (; has_column(get_discharge_quantity(river)); ++river) {
      const std::vector<double> values = read_numbers(get_discharge_quantity(river), 0, maximum_discharge, "m3/s");
      for (std::size_t row = 0; row < values.size(); ++row) file_.records[row].discharges.push_back(values[row]);
    }
    if (indices_.rbegin()->first > get_discharge_quantity(river)) {
      throw_error(header_line_number_, "missing column discharge_{}", river + 1);
    }
  }

  [[nodiscard]] bool has_column(Quantity quantity) const { return indices_.contains(quantity); }
  [[nodiscard]] const Column& get_column(Quantity quantity) const { return columns_[indices_.at(quantity)]; }

  const std::string& name_;
  std::vector<std::string> lines_;
  std::size_t header_line_number_ = 0;  ///< Also the index of the line that follows the header.
  char delimiter_ = ',';
  char decimal_separator_ = 0;
  std::vector<Column> columns_;
  std::map<Quantity, std::size_t> indices_;  ///< Into `columns_`.
  std::map<Quantity, std::vector<Entry>> entries_;
  ForcingFile file_;
};

}  // namespace

ForcingFile parse_forcing(std::string_view text, const std::string& name) {
  return ForcingParser(text, name).parse_file();
}

}  // namespace coastal::io
