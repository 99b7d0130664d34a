#include "io/forcing_file.hpp"

#include <absl/strings/ascii.h>
#include <absl/strings/str_split.h>

#include <algorithm>
#include <array>
#include <cmath>
#include <limits>
#include <numbers>
#include <utility>

#include "common/wind.hpp"
#include "io/coops_units.hpp"
#include "io/dates.hpp"
#include "io/fill_values.hpp"
#include "io/forcing_table.hpp"

namespace coastal::io {
namespace {

using enum Quantity;

constexpr double maximum_time = 1e12;
constexpr double maximum_elevation = 20;
constexpr double maximum_discharge = 5e5;
constexpr double missing_value = std::numeric_limits<double>::quiet_NaN();

class ForcingParser {
 public:
  ForcingParser(ForcingTable table, const ForcingFileOptions& options) : table_(std::move(table)), options_(options) {}

  ForcingFile parse_file() && {
    for (const Column& column : table_.columns) file_.titles.push_back(column.title);
    select_columns(table_, options_.time_zone);
    std::vector<Entry> numbers;
    for (const Column& column : table_.columns)
      std::ranges::copy_if(column.entries, std::back_inserter(numbers), is_number, &Entry::text);
    for (const char separator : {find_decimal_separator(numbers), options_.decimal_separator}) {
      if (table_.decimal_separator == 0) table_.decimal_separator = separator;
    }
    fill_values_ = apply_notes(table_, options_.time_zone);
    read_times();
    file_.has_elevation = table_.find_column(elevation) != nullptr;
    if (file_.has_elevation)
      store_values(elevation, read_values(elevation, -maximum_elevation, maximum_elevation), &ForcingRecord::elevation);
    read_wind();
    read_discharges();
    warn_of_gaps();
    file_.name = table_.name + ": the forcing";
    file_.warnings = std::move(table_.warnings);
    return std::move(file_);
  }

 private:
  [[nodiscard]] double get_factor(const Column& column, const std::string& unit_text) const {
    const std::optional<double> factor = find_unit_factor(get_dimension(column.quantity), unit_text);
    if (!factor) {
      table_.throw_error(table_.header_line_number,
                         "column {} has an unknown unit: {} does not convert to {}; name the unit with "
                         "--forcing-column '{}=NAME (UNIT)'",
                         quote_text(column.title), quote_text(unit_text),
                         get_model_unit(get_dimension(column.quantity)), column.title);
    }
    return *factor;
  }

  [[noreturn]] void throw_ambiguous_number(const Column& column, const Entry& entry) const {
    table_.throw_error(entry.line_number, "{} {} is ambiguous; {}", column.title, quote_text(entry.text),
                       table_.decimal_separator == 0 ? "pass --decimal-separator point or comma"
                                                     : "write one decimal separator throughout the file");
  }

  [[nodiscard]] double parse_number(const Column& column, const Entry& entry) const {
    const std::optional<double> value = parse_decimal(entry.text, table_.decimal_separator);
    if (value) return *value;
    if (is_number(entry.text)) throw_ambiguous_number(column, entry);
    table_.throw_error(entry.line_number, "{} {} is not a finite number", column.title, quote_text(entry.text));
  }

  /// Refuses "1.250" if no number shows the decimal separator and 1250 is at most `maximum`. The exception is the fixed
  /// format of a program: commas or blanks between fields, and a point in each value of `column` other than 0.
  void refuse_ambiguous_points(const Column& column, double maximum) const {
    if (table_.decimal_separator != 0) return;
    const Entry* ambiguous_entry = nullptr;
    bool is_fixed_format = table_.delimiter == ',' || table_.delimiter == ' ';
    for (const Entry& entry : column.entries) {
      const double magnitude = std::abs(parse_decimal(entry.text, ',').value_or(0));
      if (std::ranges::count(fill_values_, parse_real(entry.text)) != 0) continue;
      if (!has_digit_groups(entry.text, '.')) {
        is_fixed_format &= magnitude == 0;
      } else if (magnitude > maximum) {
        return;
      } else if (ambiguous_entry == nullptr) {
        ambiguous_entry = &entry;
      }
    }
    if (ambiguous_entry != nullptr && !is_fixed_format) throw_ambiguous_number(column, *ambiguous_entry);
  }

  /// The unit of a column of dates has their zone, and their format, such as "dd/mm/yyyy hh:mm".
  [[nodiscard]] DateOptions get_date_options(const std::string& unit_text) const {
    DateOptions options{.local_zone = options_.time_zone};
    for (const auto word : absl::StrSplit(unit_text, absl::ByAnyChar(" ,"), absl::SkipEmpty())) {
      const std::string name = normalize_name(std::string(word));
      if (name.size() < 4 || name.find_first_not_of("ymdhst") != std::string::npos) {
        options.declared_zone += std::string(word);
      } else if (name.find('d') != std::string::npos) {
        std::string& order = options.declared_format = name;
        order.erase(std::unique(order.begin(), order.end()), order.end());
        if (order.starts_with("dm") || order.starts_with("md")) options.is_day_first = name.starts_with('d');
      }
    }
    return options;
  }

  /// A spreadsheet stores a date as days since 1899-12-30. Read as seconds, its rows would be at most 1 s apart.
  void refuse_serial_dates(const Column& column, const std::vector<double>& numbers) const {
    constexpr double first_serial_date = 1e4;  // In 1927.
    constexpr double last_serial_date = 1e5;   // In 2173.
    const bool has_date_title = normalize_name(column.title).starts_with("date");
    if ((!column.unit.empty() && !is_zone_name(column.unit)) || numbers[0] < first_serial_date ||
        numbers[0] > last_serial_date || (!has_date_title && std::abs(numbers[1] - numbers[0]) > 1))
      return;
    table_.throw_error(column.entries[0].line_number,
                       "time {} may be a spreadsheet's serial date; format the column as YYYY-MM-DD hh:mm, or name it "
                       "\"time (days since 1899-12-30)\" or \"time (s)\"",
                       column.entries[0].text);
  }

  /// Returns seconds since 1970 if `has_dates` is set, and else model time.
  std::vector<double> parse_times(const Column& column, bool& has_dates) const {
    std::vector<double> times = parse_dates(column.entries, table_.name, get_date_options(column.unit));
    constexpr std::string_view separator = " since ";
    const std::size_t offset = column.unit.find(separator);
    has_dates = !times.empty() || offset != std::string::npos;
    if (!times.empty()) return times;
    std::vector<double> origin{0};
    if (has_dates) {
      const Entry entry{table_.header_line_number, column.unit.substr(offset + separator.size())};
      origin = parse_dates(std::array{entry}, table_.name, {.local_zone = options_.time_zone});
      // Before this date, the standard calendar of CF is the Julian one.
      constexpr double gregorian_calendar_start = -12'219'292'800;
      if (origin.empty() || origin[0] < gregorian_calendar_start)
        table_.throw_error(entry.line_number, "the time origin {} is not a date after 1582", quote_text(entry.text));
    }
    refuse_ambiguous_points(column, INFINITY);
    for (const Entry& entry : column.entries) times.push_back(parse_number(column, entry));
    refuse_serial_dates(column, times);
    const double factor =
        contains_word("utc gmt", normalize_name(column.unit)) ? 1 : get_factor(column, column.unit.substr(0, offset));
    for (std::size_t row = 0; row < times.size(); ++row) {
      times[row] = origin[0] + times[row] * factor;
      if (std::abs(times[row]) > maximum_time)
        table_.throw_error(column.entries[row].line_number, "time {} exceeds {} s", column.entries[row].text,
                           maximum_time);
    }
    return times;
  }

  void read_times() {
    const Column& column = *table_.find_column(time);
    bool has_dates = false;
    std::vector<double> times = parse_times(column, has_dates);
    // Real-time feeds start with the newest row.
    if (has_dates && std::ranges::is_sorted(times, std::greater()) && times.front() > times.back()) {
      std::ranges::reverse(times);
      for (Column& other : table_.columns) std::ranges::reverse(other.entries);
    }
    if (has_dates) file_.start_date = times[0];
    for (std::size_t row = 0; row < times.size(); ++row) {
      if (row > 0 && times[row] <= times[row - 1]) {
        table_.throw_error(column.entries[row].line_number, "time {} does not follow time {}", column.entries[row].text,
                           column.entries[row - 1].text);
      }
      file_.records.push_back({times[row] - file_.start_date.value_or(0)});
    }
  }

  /// Returns values in the model's unit, to which `minimum` and `maximum` refer too, and NaN for missing ones.
  std::vector<double> read_values(Quantity quantity, double minimum, double maximum) {
    const Column& column = *table_.find_column(quantity);
    const char* model_unit = get_model_unit(get_dimension(quantity));
    const double factor = get_factor(column, column.unit);
    refuse_ambiguous_points(column, maximum / factor);
    std::vector<double> values;
    for (const Entry& entry : column.entries) {
      const bool is_placeholder = std::ranges::none_of(entry.text, absl::ascii_isdigit) || entry.text.starts_with('#');
      const double value = is_placeholder ? missing_value : parse_number(column, entry);
      const bool is_declared_fill = std::ranges::count(fill_values_, value) != 0;
      const bool is_out_of_range = value * factor < minimum || value * factor > maximum;
      if (is_out_of_range && !is_declared_fill && !has_fill_form(value)) {
        table_.throw_error(entry.line_number,
                           "{} {} is outside the range {} to {} {}; remove the row if it is a fill value", column.title,
                           entry.text, minimum, maximum, model_unit);
      }
      values.push_back(is_out_of_range || is_declared_fill ? missing_value : value);
    }
    if (quantity != wind_direction) remove_fill_values(values);
    if (has_ambiguous_unit(column)) require_metric_download(table_, column, file_.titles, values);
    for (double& value : values) value *= factor;
    return values;
  }

  /// Interpolates short gaps, and marks the records in the others. `get_member` selects the value of a record.
  void store_values(Quantity quantity, const std::vector<double>& values, const auto& get_member) {
    std::vector<ForcingRecord>& records = file_.records;
    for (std::size_t begin = 0, end = 0; begin < values.size(); begin = ++end) {
      while (end < values.size() && std::isnan(values[end])) ++end;
      if (end < values.size()) std::invoke(get_member, records[end]) = values[end];
      const double duration = begin > 0 && end < values.size() ? records[end].time - records[begin - 1].time : INFINITY;
      for (std::size_t row = begin; row < end; ++row) {
        if (duration <= options_.maximum_gap) {
          std::invoke(get_member, records[row]) =
              std::lerp(values[begin - 1], values[end], (records[row].time - records[begin - 1].time) / duration);
        } else {
          mark_gap(quantity, row, duration);
        }
      }
    }
  }

  void mark_gap(Quantity quantity, std::size_t row, double duration) {
    if (!file_.records[row].gap.empty()) return;
    if (quantity == wind_speed && !std::isnan(speeds_[row])) quantity = wind_direction;
    const Column& column = *table_.find_column(quantity);
    const auto& [line_number, text] = column.entries[row];
    std::string cause =
        text.empty() ? "missing " + column.title
                     : fmt::format("{} {} is a {} value", column.title, text, is_number(text) ? "fill" : "missing");
    if (std::isfinite(duration)) cause += fmt::format("; --maximum-forcing-gap {} interpolates across it", duration);
    file_.records[row].gap = InputError(table_.name, line_number, cause).what();
  }

  void warn_of_gaps() {
    const auto has_gap = [](const ForcingRecord& record) { return !record.gap.empty(); };
    const auto first = std::ranges::find_if(file_.records, has_gap);
    if (first == file_.records.end()) return;
    table_.warnings.push_back(fmt::format(
        "rows with a missing or fill value: {}, the first on line {}; the run ends with an error if it reaches one",
        std::ranges::count_if(file_.records, has_gap),
        table_.columns[0].entries[first - file_.records.begin()].line_number));
  }

  void read_wind() {
    const bool has_components = table_.find_column(wind_x) != nullptr;
    file_.has_wind = has_components || table_.find_column(wind_speed) != nullptr;
    if (has_components) {
      store_values(wind_x, read_values(wind_x, -maximum_wind_speed, maximum_wind_speed), &ForcingRecord::wind_x);
      store_values(wind_y, read_values(wind_y, -maximum_wind_speed, maximum_wind_speed), &ForcingRecord::wind_y);
    } else if (file_.has_wind) {
      speeds_ = read_values(wind_speed, 0, maximum_wind_speed);
      const std::vector<double> directions = read_values(wind_direction, 0, 360);
      std::vector<double> eastward;
      std::vector<double> northward;
      for (std::size_t row = 0; row < speeds_.size(); ++row) {
        // The direction from which the wind blows, clockwise from north. A calm may have none.
        const double angle =
            speeds_[row] == 0 && std::isnan(directions[row]) ? 0 : directions[row] * std::numbers::pi / 180;
        eastward.push_back(-speeds_[row] * compute_sine(angle));
        northward.push_back(-speeds_[row] * compute_sine(angle + std::numbers::pi / 2));
      }
      store_values(wind_speed, eastward, &ForcingRecord::wind_x);
      store_values(wind_speed, northward, &ForcingRecord::wind_y);
    }
  }

  void read_discharges() {
    int river = 0;
    for (; table_.find_column(get_discharge_quantity(river)) != nullptr; ++river) {
      for (ForcingRecord& record : file_.records) record.discharges.push_back(0);
      store_values(get_discharge_quantity(river), read_values(get_discharge_quantity(river), 0, maximum_discharge),
                   [](ForcingRecord& record) -> double& { return record.discharges.back(); });
    }
    if (table_.columns.back().quantity > get_discharge_quantity(river))
      table_.throw_error(table_.header_line_number, "missing column discharge_{}", river + 1);
  }

  ForcingTable table_;
  const ForcingFileOptions& options_;
  std::vector<double> fill_values_;
  std::vector<double> speeds_;
  ForcingFile file_;
};

}  // namespace

ForcingFile parse_forcing(std::string_view text, const std::string& name, const ForcingFileOptions& options) {
  return ForcingParser(read_forcing_table(text, name, options.columns), options).parse_file();
}

}  // namespace coastal::io
