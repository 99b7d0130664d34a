#include <absl/strings/ascii.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <array>
#include <cmath>
#include <map>
#include <regex>
#include <utility>

#include "io/dates.hpp"
#include "io/forcing_table.hpp"

namespace coastal::io {
namespace {

using enum Quantity;

bool has_title(const ForcingTable& table, std::string_view title) {
  return std::ranges::count(table.columns, title, &Column::title) != 0;
}

bool has_number(const Column& column) { return std::ranges::any_of(column.entries, is_number, &Entry::text); }

/// Whether the table has the NDBC's titles of a date, and its wind speed.
bool has_ndbc_titles(ForcingTable& table) {
  const bool has_year = has_title(table, "YY") || has_title(table, "YYYY") || has_title(table, "#YY");
  return table.find_column(date_part) != nullptr && has_title(table, "WSPD") &&
         (table.has_ndbc_unit_row ||
          (has_year && has_title(table, "MM") && has_title(table, "DD") && has_title(table, "hh")));
}

/// A user's table may have those titles too.
bool is_from_ndbc(const ForcingTable& table) {
  static const std::regex header_start("#?YY(YY)? MM DD hh (mm )?WD(IR)? WSPD .*");
  const auto is_own_title = [](const std::string& title) {
    return contains_word("GST GDR WVHT DPD APD MWD ATMP WTMP DEWP PTDY", title);
  };
  std::string titles;
  for (const Column& column : std::span(table.columns).first(std::min<std::size_t>(7, table.columns.size())))
    titles += column.title.substr(0, 5) + ' ';
  return table.has_ndbc_unit_row || std::ranges::any_of(table.columns, is_own_title, &Column::title) ||
         (table.delimiter == ' ' && std::regex_match(titles, header_start));
}

/// Refuses a table whose meaning depends on whether it is from the NDBC.
void refuse_ndbc_ambiguity(ForcingTable& table, const std::string& local_zone) {
  for (const Column& column : table.columns) {
    if (column.title != "TIDE" || column.quantity != elevation || !column.unit.empty()) continue;
    table.throw_error(table.header_line_number,
                      "column TIDE is in feet if the table is from the NDBC; name its unit with --forcing-column "
                      "'TIDE=elevation (UNIT)'");
  }
  const auto has_zone = [](const Column& column) { return column.quantity == date_part && !column.unit.empty(); };
  if (std::ranges::none_of(table.columns, has_zone) && table.find_column(time_zone) == nullptr && !local_zone.empty()) {
    table.throw_error(table.header_line_number,
                      "the times are in UTC if the table is from the NDBC, and otherwise in --time-zone; name the zone "
                      "in the title, as in \"hh (UTC)\"");
  }
}

/// Times are UTC, and years before 1999 have two digits. Every station has a TIDE column, in feet, and few measure it.
void apply_ndbc_conventions(ForcingTable& table) {
  Column& years = *std::ranges::find_if(
      table.columns, [](const Column& column) { return column.quantity == date_part && column.part_index == 0; });
  const auto has_zone = [](const Column& column) { return column.quantity == date_part && !column.unit.empty(); };
  if (std::ranges::none_of(table.columns, has_zone)) years.unit = "UTC";
  for (Entry& year : years.entries) year.text.insert(0, year.text.size() == 2 ? "19" : "");
  for (Column& column : table.columns) {
    if (column.title != "TIDE") continue;
    if (column.unit.empty()) column.unit = "ft";
    const auto is_missing = [](const Entry& entry) { return entry.text == "MM" || parse_real(entry.text) == 99; };
    if (std::ranges::all_of(column.entries, is_missing)) column.quantity = unused;
  }
}

/// Zone codes are those of the United States. A daily mean belongs to the noon of the site's local day.
void apply_usgs_conventions(ForcingTable& table) {
  table.decimal_separator = '.';
  static const std::map<std::string, int> offsets{{"AST", -4}, {"EST", -5},  {"EDT", -4},  {"CST", -6},
                                                  {"CDT", -5}, {"MST", -7},  {"MDT", -6},  {"PST", -8},
                                                  {"PDT", -7}, {"AKST", -9}, {"AKDT", -8}, {"HST", -10}};
  if (Column* zones = table.find_column(time_zone)) {
    for (Entry& zone : zones->entries) {
      if (offsets.contains(zone.text)) zone.text = fmt::format("UTC{}", offsets.at(zone.text));
    }
  } else if (Column* times = table.find_column(time)) {
    times->unit = "local time";
    for (Entry& entry : times->entries) entry.text += entry.text.find(':') == std::string::npos ? " 12:00" : "";
  }
}

/// Times are UTC. A flag may follow a value: M for improbable, N for null and T for interpolated.
void apply_bodc_conventions(ForcingTable& table) {
  for (Column& column : table.columns) {
    if (column.quantity == time && column.unit.empty()) column.unit = "UTC";
    if (column.quantity != elevation) continue;
    for (auto& [line_number, text] : column.entries) {
      if (text.ends_with('T')) text.pop_back();
      if (text.ends_with('M') || text.ends_with('N')) text = fmt::format("with flag {}", text.back());
    }
  }
}

/// A column of text is no forcing, whatever its title. Neither is a first column without a title: a data frame's index.
void refuse_unknown_columns(const ForcingTable& table) {
  std::vector<std::string> titles;
  for (const Column& column : table.columns) {
    const bool is_index = &column == table.columns.data() && column.title.empty() &&
                          std::ranges::all_of(column.entries, is_number, &Entry::text);
    if (column.quantity == unknown && !is_index && std::ranges::any_of(column.entries, starts_with_digit, &Entry::text))
      titles.push_back(column.title);
  }
  if (!titles.empty()) table.throw_error(table.header_line_number, "{}", describe_unknown_columns(titles));
}

/// A data frame of floats writes the year as 2024.0.
std::string format_date_part(const std::string& text) {
  const std::optional<double> number = parse_real(text);
  const bool is_whole = number && *number == std::floor(*number) && std::abs(*number) < 1e4;
  return is_whole && text.find_first_of(".eE") != std::string::npos ? fmt::format("{:02.0f}", *number) : text;
}

void join_date_parts(ForcingTable& table) {
  std::vector<Column*> parts;
  for (Column& column : table.columns) {
    if (column.quantity == date_part) parts.push_back(&column);
  }
  if (parts.empty()) return;
  std::ranges::sort(parts, {}, &Column::part_index);
  constexpr std::string_view separators = "-- ::";
  Column& joined = *parts.front();
  joined.quantity = date;
  for (Entry& entry : joined.entries) entry.text = format_date_part(entry.text);
  for (Column* part : std::span(parts).subspan(1)) {
    for (std::size_t row = 0; row < part->entries.size(); ++row)
      joined.entries[row].text += separators[part->part_index - 1] + format_date_part(part->entries[row].text);
    if (part->unit != joined.unit) joined.unit = strip_unit(joined.unit + ' ' + part->unit);
    *part = {"", unused};
  }
  for (Entry& entry : joined.entries) entry.text += parts.size() == 4 ? ":00" : "";
}

void join_date_and_time(ForcingTable& table) {
  Column* dates = table.find_column(date);
  Column* times = table.find_column(time);
  if (dates == nullptr) return;
  if (times == nullptr) {
    dates->quantity = time;
    return;
  }
  if (is_number(dates->entries[0].text) && times->entries[0].text.find(':') <= 2) {
    table.throw_error(dates->entries[0].line_number,
                      "date {} is a number, such as a spreadsheet's serial date; format the column as YYYY-MM-DD",
                      dates->entries[0].text);
  }
  if (is_number(times->entries[0].text)) {
    table.throw_error(
        table.header_line_number,
        "column {} may count from midnight or from the start of the run; write it as hh:mm, or remove column {}",
        quote_text(times->title), quote_text(dates->title));
  }
  dates->quantity = unused;
  if (times->entries[0].text.find(':') > 2) {
    if (times->unit.empty() && is_zone_name(dates->unit)) times->unit = dates->unit;
    return;
  }
  for (std::size_t row = 0; row < times->entries.size(); ++row)
    times->entries[row].text.insert(0, dates->entries[row].text + ' ');
  if (dates->unit != times->unit) times->unit = strip_unit(dates->unit + ' ' + times->unit);
  dates->title.clear();
}

/// Appends a column of AM and PM, whatever its title, to the times.
void join_meridiem(ForcingTable& table) {
  // Such times need no AM or PM.
  const auto is_unambiguous = [](const Entry& entry) {
    const std::size_t colon = entry.text.find(':');
    if (colon == std::string::npos) return false;
    const std::size_t begin = entry.text.find_last_not_of("0123456789", colon - 1) + 1;
    return parse_real(entry.text.substr(begin, colon - begin)).value_or(1) > 12;
  };
  const std::vector<Entry>& times = table.find_column(time)->entries;
  if (std::ranges::any_of(times, is_unambiguous) ||
      (is_number(times[0].text) && parse_real(times.back().text).value_or(13) > 12))
    return;
  const auto is_meridiem = [](const Entry& entry) { return contains_word("am pm", normalize_name(entry.text)); };
  for (Column& column : table.columns) {
    const bool is_named = contains_word("ampm meridiem", normalize_name(column.title));
    if (column.quantity > unused || column.entries.empty() ||
        (!is_named && 2 * std::ranges::count_if(column.entries, is_meridiem) < std::ssize(column.entries)))
      continue;
    for (std::size_t row = 0; Entry & entry : table.find_column(time)->entries) {
      const Entry& meridiem = column.entries[row++];
      if (!is_meridiem(meridiem))
        table.throw_error(entry.line_number, "expected AM or PM, found {}", quote_text(meridiem.text));
      entry.text += ' ' + absl::AsciiStrToUpper(normalize_name(meridiem.text));
    }
    column = {"", unused};
  }
}

/// The table of a weather station has the station's own height under the same names as a water level.
void refuse_station_elevation(ForcingTable& table) {
  const Column* levels = table.find_column(elevation);
  if (levels == nullptr || !contains_word("elevation elev level", levels->name)) return;
  const std::string& first_text = levels->entries[0].text;
  const bool is_constant =
      std::ranges::count(levels->entries, first_text, &Entry::text) == std::ssize(levels->entries) &&
      first_text.find_first_of("123456789") != std::string::npos;
  const bool has_site = table.find_column(site) != nullptr;
  const bool has_wind = table.find_column(wind_x) != nullptr || table.find_column(wind_speed) != nullptr;
  const auto is_other_measurement = [](const Column& column) {
    return column.quantity == unused && !column.name.empty();
  };
  const std::string message = fmt::format(
      "column {0:?} may be the height of the station or the level of the water; pass --forcing-column '{0}=ignore' or "
      "--forcing-column '{0}=elevation ({1})'",
      levels->title, levels->unit.empty() ? "m" : levels->unit);
  if ((has_site && (has_wind || is_constant)) ||
      (is_constant && std::ranges::any_of(table.columns, is_other_measurement)))
    table.throw_error(table.header_line_number, "{}", message);
  if (is_constant && has_wind) table.warnings.push_back("the constant " + message);
}

/// Moves a column of zones into the times, and one of units into the notes.
void join_annotations(ForcingTable& table) {
  if (Column* zones = table.find_column(time_zone)) {
    for (std::size_t row = 0; Entry & entry : table.find_column(time)->entries) {
      if (zones->entries[row].text.empty()) table.throw_error(entry.line_number, "missing {}", zones->title);
      const std::string& zone = zones->entries[row++].text;
      entry.text += (!is_number(zone) ? " " : absl::ascii_isdigit(zone[0]) ? " UTC+" : " UTC") + zone;
    }
    *zones = {"", unused};
  }
  while (Column* units = table.find_column(unit)) {
    std::string previous_unit;
    for (const auto& [line_number, text] : units->entries) {
      if (std::exchange(previous_unit, text) != text) table.notes.push_back({line_number, "unit: " + text});
    }
    *units = {"", unused};
  }
}

/// CO-OPS replaces preliminary levels with verified ones some weeks later. Predictions count only without either.
/// A surge is a part of the level, so it takes precedence over no other column.
void select_elevation(ForcingTable& table) {
  Column* levels = table.find_column(elevation);
  if (Column* preliminary = table.find_column(preliminary_elevation);
      levels != nullptr && levels->name != "surge" && preliminary != nullptr) {
    for (std::size_t row = 0; row < levels->entries.size(); ++row) {
      if (!is_number(levels->entries[row].text) && levels->unit == preliminary->unit) {
        levels->entries[row] = preliminary->entries[row];
        preliminary->title.clear();
      }
    }
  }
  for (const Quantity substitute : {preliminary_elevation, predicted_elevation}) {
    const Column* selected = table.find_column(elevation);
    const Quantity quantity = selected == nullptr || selected->name == "surge" ? elevation : unused;
    for (Column& column : table.columns) column.quantity = column.quantity == substitute ? quantity : column.quantity;
  }
}

/// CO-OPS repeats the direction as a compass point. Components take precedence over speed and direction.
void select_wind(ForcingTable& table) {
  const bool has_components = table.find_column(wind_x) != nullptr && table.find_column(wind_y) != nullptr;
  const Column* speeds = table.find_column(wind_speed);
  if (has_components && table.find_column(wind_x)->name == "u" && speeds != nullptr && speeds->name != "speed") {
    table.throw_error(
        table.header_line_number,
        "beside column {:?}, column {:?} may be a current; leave out one pair with --forcing-column 'TITLE=ignore'",
        speeds->title, table.find_column(wind_x)->title);
  }
  const bool is_repeated = std::ranges::count(table.columns, wind_direction, &Column::quantity) > 1;
  for (Column& column : table.columns) {
    if (column.quantity != wind_speed && column.quantity != wind_direction) continue;
    if (has_components || (column.quantity == wind_direction && is_repeated && !has_number(column)))
      column.quantity = unused;
  }
}

void remove_other_columns(ForcingTable& table) {
  std::vector<std::string> titles;
  for (const Column& column : table.columns) {
    // A word may be the unit or the zone of another column. A single letter is a flag.
    if (column.quantity <= remark && !column.entries.empty() && !has_number(column)) {
      const Entry& first = column.entries.front();
      if (first.text.size() > 1 && first.text.find(' ') == std::string::npos) table.notes.push_back(first);
    }
    if (column.quantity < time && !column.title.empty()) titles.push_back(column.title);
  }
  if (!titles.empty()) table.warnings.push_back(fmt::format("ignoring the columns {}", titles));
  std::erase_if(table.columns, [](const Column& column) { return column.quantity < time; });
}

}  // namespace

void select_columns(ForcingTable& table, const std::string& local_zone) {
  if (has_ndbc_titles(table))
    is_from_ndbc(table) ? apply_ndbc_conventions(table) : refuse_ndbc_ambiguity(table, local_zone);
  if (has_title(table, "agency_cd")) apply_usgs_conventions(table);
  if (const Column* levels = table.find_column(elevation); levels != nullptr && levels->title.starts_with("ASLV"))
    apply_bodc_conventions(table);
  refuse_unknown_columns(table);
  refuse_station_elevation(table);
  join_date_parts(table);
  join_date_and_time(table);
  if (Column* other_dates = table.find_column(date)) other_dates->quantity = time;
  join_meridiem(table);
  join_annotations(table);
  select_elevation(table);
  select_wind(table);
  remove_other_columns(table);
  std::ranges::stable_sort(table.columns, {}, &Column::quantity);
  if (const auto pair = std::ranges::adjacent_find(table.columns, {}, &Column::quantity); pair != table.columns.end()) {
    table.throw_error(table.header_line_number,
                      "columns {} and {} hold the same quantity; leave out one with --forcing-column 'TITLE=ignore'",
                      quote_text(pair[0].title), quote_text(pair[1].title));
  }
  const auto has_column = [&](Quantity quantity) { return table.find_column(quantity) != nullptr; };
  if (has_column(wind_x) != has_column(wind_y) || has_column(wind_speed) != has_column(wind_direction))
    table.throw_error(table.header_line_number, "the wind needs two columns; {}", expected_columns);
}

}  // namespace coastal::io
