#include "io/forcing_table.hpp"

#include <absl/strings/ascii.h>

#include <algorithm>
#include <array>
#include <utility>

#include "io/dates.hpp"

namespace coastal::io {
namespace {

using enum Quantity;

/// A comment starts the line or follows a blank, so that a spreadsheet's #N/A is a value.
std::size_t find_comment(const std::string& line) {
  const auto starts_line = [&](const char* value) { return line.starts_with(value); };
  const bool has_error_value =
      std::ranges::any_of(std::array{"#N/A", "#DIV/0!", "#VALUE!", "#REF!", "#NUM!", "#NAME?"}, starts_line);
  if ((line.starts_with('#') && !has_error_value) || line.starts_with('!')) return 0;
  const std::size_t last_quote = line.rfind('"');
  const std::size_t begin = last_quote == std::string::npos ? 0 : last_quote;
  return std::min({line.find(" #", begin), line.find(" !", begin), line.size()});
}

std::vector<std::string> split_values(const std::string& line, char delimiter) {
  return split_fields(line.substr(0, find_comment(line)), delimiter);
}

/// A header may be a comment, as NumPy writes it. Between blanks, a unit in brackets belongs to the name before it.
std::vector<std::string> split_titles(const std::string& line, char delimiter) {
  std::vector<std::string> fields = split_values(line, delimiter);
  if (fields.empty() && find_comment(line) < line.size())
    fields = split_values(line.substr(line.find_first_of("#!") + 1), delimiter);
  if (delimiter != ' ') return fields;
  std::vector<std::string> titles;
  bool is_in_brackets = false;
  bool has_unit = true;
  for (const std::string& field : fields) {
    if (is_in_brackets || (!has_unit && field.find_first_of("([") == 0)) {
      titles.back() += ' ' + field;
    } else {
      titles.push_back(field);
    }
    const std::size_t bracket = field.find_last_of("()[]");
    has_unit = bracket != std::string::npos;
    if (has_unit) is_in_brackets = field[bracket] == '(' || field[bracket] == '[';
  }
  return titles;
}

/// The second header row of the USGS, such as "5s 20d 14n", or that of the BODC.
bool is_format_row(const std::vector<std::string>& fields) {
  const auto is_width_and_type = [](const std::string& field) {
    return field.size() > 1 && field.find_first_not_of("0123456789") == field.size() - 1 &&
           field.find_first_of("sdn") != std::string::npos;
  };
  return std::ranges::all_of(fields, is_width_and_type) ||
         (fields.size() > 1 && fields[0] == "Number" && fields[1] == "yyyy");
}

class TableReader {
 public:
  TableReader(std::string_view text, const std::string& name, std::span<const ColumnOverride> overrides)
      : lines_(join_quoted_lines(split_lines(text, name))), overrides_(overrides), table_{name} {}

  ForcingTable read_table() && {
    std::size_t index = 0;
    for (; !find_columns(index); ++index) {
      if (index + 1 < lines_.size()) continue;
      refuse_unknown_header(lines_.size());
      table_.throw_error(1, "found neither a header nor a row of numbers; {}", expected_columns);
    }
    const std::size_t first_row = table_.header_line_number;
    for (index = 0; index < lines_.size(); ++index) {
      const std::string& line = lines_[index];
      const bool is_header = has_header_ && (index + 1 == first_row || (index == first_row && read_unit_row(index)));
      if (is_header) header_lines_.push_back(line);
      if (is_header && split_values(line, delimiter_).empty()) continue;
      const std::size_t note_offset = index < first_row && !is_header ? 0 : find_comment(line);
      if (note_offset < line.size()) table_.notes.push_back({index + 1, line.substr(note_offset)});
      // Files that were concatenated repeat their header.
      if (index >= first_row && std::ranges::count(header_lines_, line) == 0) read_row(index);
    }
    if (const std::size_t row_count = table_.columns[0].entries.size(); row_count < 2)
      table_.throw_error(lines_.size(), "expected at least 2 records, found {}", row_count);
    if (has_header_ && delimiter_ == ',') refuse_split_numbers();
    table_.delimiter = delimiter_;
    return std::move(table_);
  }

 private:
  /// Returns no columns for blanks if the line `index` has another delimiter.
  [[nodiscard]] std::vector<Column> identify_header(std::size_t index, char delimiter) const {
    const std::vector<std::string> titles = split_titles(lines_[index], delimiter);
    const auto has_delimiter = [](const std::string& title) {
      const std::size_t offset = title.find_first_of(",;|");
      return offset < title.find_first_of("([") || (offset != std::string::npos && offset > title.find_last_of(")]"));
    };
    if (delimiter == ' ' && std::ranges::any_of(titles, has_delimiter)) return {};
    return identify_columns(titles, overrides_);
  }

  /// No header was understood. Names the unknown titles of the first line before `end_index` that has as many fields as
  /// a row of values in the two lines below it.
  void refuse_unknown_header(std::size_t end_index) const {
    for (std::size_t index = 0; index < end_index; ++index) {
      for (const char delimiter : delimiters) {
        const std::vector<Column> columns = identify_header(index, delimiter);
        const auto is_row = [&](const std::string& line) {
          const std::vector<std::string> values = split_values(line, delimiter);
          return values.size() == columns.size() && std::ranges::any_of(values, is_number);
        };
        if (columns.size() < 2 || std::ranges::any_of(columns, starts_with_digit, &Column::title) ||
            std::ranges::none_of(
                std::span(lines_).subspan(index + 1, std::min<std::size_t>(2, lines_.size() - index - 1)), is_row))
          continue;
        std::vector<std::string> titles;
        for (const Column& column : columns) {
          if (column.quantity == unknown) titles.push_back(column.title);
        }
        if (titles.empty()) continue;
        table_.throw_error(index + 1, "{} is neither a header nor a row of numbers: {}", quote_text(lines_[index]),
                           describe_unknown_columns(titles));
      }
    }
  }

  /// A header names the time and another quantity. Returns false while a later line may still be the header.
  bool find_columns(std::size_t index) {
    for (const char delimiter : delimiters) {
      const std::vector<std::string> values = split_values(lines_[index], delimiter);
      if (has_header_ && delimiter == delimiter_ && values.size() >= 2 && starts_with_digit(values[0])) return true;
      if (values.size() >= 2 && std::ranges::all_of(values, is_number)) {
        delimiter_ = delimiter;
        if (!has_header_) assume_column_order(index, values.size());
        return true;
      }
      std::vector<Column> columns = identify_header(index, delimiter);
      const auto is_time = [](Quantity quantity) { return quantity >= date_part && quantity <= time; };
      if (std::ranges::none_of(columns, is_time, &Column::quantity) ||
          std::ranges::max(columns, {}, &Column::quantity).quantity <= time) {
        continue;
      }
      table_.columns = std::move(columns);
      table_.header_line_number = index + 1;
      delimiter_ = delimiter;
      has_header_ = true;
      return !values.empty();
    }
    return false;
  }

  /// The first row of numbers has the index `first_index`, and no header precedes it.
  void assume_column_order(std::size_t first_index, std::size_t column_count) {
    refuse_unknown_header(first_index);
    bool has_title = false;
    for (std::size_t index = 0; index < first_index; ++index) {
      const std::vector<std::string> titles = split_titles(lines_[index], delimiter_);
      has_title |= !titles.empty();
      if (titles.size() == column_count || (titles.size() == 1 && is_number(titles[0])) ||
          starts_with_time(lines_[index])) {
        table_.throw_error(index + 1, "{} is neither a header nor a row of numbers; {}", quote_text(lines_[index]),
                           expected_columns);
      }
    }
    if (column_count != 2 && column_count != 4) {
      table_.throw_error(first_index + 1, "expected 2 or 4 columns in a file without a header, found {}", column_count);
    }
    if (has_title)
      table_.warnings.emplace_back(
          "no line names the columns, so the first two are read as time (s) and elevation (m)");
    table_.columns = identify_columns({"time", "elevation", "wind_x", "wind_y"}, overrides_);
    table_.columns.resize(column_count);
    if (table_.columns[0].quantity != time) table_.throw_error(first_index + 1, "the first column must be the time");
    table_.header_line_number = first_index;
  }

  static bool starts_with_time(const std::string& line) {
    return std::ranges::any_of(delimiters, [&](char delimiter) {
      const std::vector<std::string> titles = split_titles(line, delimiter);
      return titles.size() >= 2 && identify_columns({titles[0]})[0].quantity == time;
    });
  }

  /// Data servers write the units in a second header row. Returns false if the line `index` is none.
  bool read_unit_row(std::size_t index) {
    std::vector<std::string> units = split_titles(lines_[index], delimiter_);
    if (units.empty()) return false;
    if (is_format_row(units)) return true;
    table_.has_ndbc_unit_row = units.size() > 2 && units[0].ends_with("yr") && units[1] == "mo" && units[2] == "dy";
    if (std::ranges::any_of(units, starts_with_digit)) return false;
    std::vector<Column>& columns = table_.columns;
    if (units.size() > columns.size() || (delimiter_ == ' ' && units.size() < columns.size())) return false;
    std::ranges::transform(units, units.begin(), strip_unit);
    bool has_unit = !split_values(lines_[index], delimiter_).empty();  // A comment may be any text.
    for (std::size_t column = 0; column < units.size() && !has_unit; ++column) {
      has_unit = columns[column].quantity >= time && !units[column].empty() &&
                 find_unit_factor(get_dimension(columns[column].quantity), units[column]);
    }
    for (std::size_t column = 0; column < units.size() && has_unit; ++column)
      assign_unit(columns[column], units[column], index + 1);
    return has_unit;
  }

  void assign_unit(Column& column, const std::string& text, std::size_t line_number) {
    if (text.empty() || (column.quantity == date_part && is_date_part_name(text))) return;
    if (column.quantity == date_part && !is_zone_name(text)) {
      table_.notes.push_back({line_number, text});  // It may still mention a zone.
      return;
    }
    if (column.quantity < date_part) {
      if (is_complete_zone(text)) table_.notes.push_back({line_number, "time zone: " + text});
      return;
    }
    if (!column.unit.empty() && column.unit != text) {
      const std::optional<double> factor = find_unit_factor(get_dimension(column.quantity), text);
      if (!factor && column.is_overridden) return;
      if (!factor || factor != find_unit_factor(get_dimension(column.quantity), column.unit))
        table_.throw_error(line_number, "the unit {} contradicts column {}", quote_text(text),
                           quote_text(column.title));
    }
    column.unit = text;
  }

  void read_row(std::size_t index) {
    std::vector<std::string> fields = split_values(lines_[index], delimiter_);
    if (fields.empty()) return;
    const std::size_t column_count = table_.columns.size();
    // Between blanks, a missing value would shift the later ones into its column.
    if (fields.size() > column_count || (delimiter_ == ' ' && fields.size() < column_count))
      table_.throw_error(index + 1, "expected {} columns, found {}", column_count, fields.size());
    fields.resize(column_count);
    for (std::size_t column = 0; column < column_count; ++column) {
      if (column == 0 || table_.columns[column].quantity != unused)
        table_.columns[column].entries.push_back({index + 1, std::move(fields[column])});
    }
  }

  /// An unquoted comma in a number shifts digits into the last column, which goes unnoticed if that is empty and
  /// ignored. The row then has more fields than both the header and another row.
  void refuse_split_numbers() const {
    if (table_.columns.back().quantity > unused) return;
    const auto split_row = [&](std::size_t line_number) {
      const std::string& line = lines_[line_number - 1];
      return split_fields(line.substr(0, find_comment(line)) + ",end", ',');  // Keeps empty fields at the end.
    };
    std::size_t field_count = SIZE_MAX;
    for (const Entry& entry : table_.columns[0].entries)
      field_count = std::min(field_count, split_row(entry.line_number).size());
    field_count = std::max(field_count, table_.columns.size() + 1);
    for (const Entry& entry : table_.columns[0].entries) {
      const std::vector<std::string> fields = split_row(entry.line_number);
      if (fields.size() > field_count && is_number(fields[table_.columns.size() - 1])) {
        table_.throw_error(entry.line_number, "expected {} columns, found {}; quote a number that contains a comma",
                           field_count - 1, fields.size() - 1);
      }
    }
  }

  std::vector<std::string> lines_;
  std::span<const ColumnOverride> overrides_;
  std::vector<std::string> header_lines_;
  bool has_header_ = false;
  char delimiter_ = ',';
  ForcingTable table_;
};

}  // namespace

Column* ForcingTable::find_column(Quantity quantity) {
  const auto found = std::ranges::find(columns, quantity, &Column::quantity);
  return found == columns.end() ? nullptr : &*found;
}

ForcingTable read_forcing_table(std::string_view text, const std::string& name,
                                std::span<const ColumnOverride> overrides) {
  return TableReader(text, name, overrides).read_table();
}

}  // namespace coastal::io
