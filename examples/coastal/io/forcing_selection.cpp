#include <absl/strings/ascii.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <array>
#include <map>
#include <utility>

#include "io/forcing_table.hpp"

namespace coastal::io {
namespace {

using enum Quantity;

bool has_title(const ForcingTable& table, std::string_view title) {
  return std::ranges::count(table.columns, title, &Column::title) != 0;
}

bool has_number(const Column& column) { return std::ranges::any_of(column.entries, is_number, &Entry::text); }

/// Times are UTC, and years before 1999 have two digits. Every station has a TIDE column, in feet, and few measure it.
void apply_ndbc_conventions(ForcingTable& table) {
  Column& years = *table.find_column(date_part);
  years.unit = "UTC";
  for (Entry& year : years.entries) year.text.insert(0, year.text.size() == 2 ? "19" : "");
  for (Column& column : table.columns) {
    if (column.quantity == unknown) column.quantity = unused;
    if (column.title != "TIDE") continue;
    if (column.unit.empty()) column.unit = "ft";
    const auto is_missing = [](const Entry& entry) { return entry.text == "MM" || parse_real(entry.text) == 99; };
    if (std::ranges::all_of(column.entries, is_missing)) column.quantity = unused;
  }
}

/// Zone codes are those of the United States. A daily mean belongs to the noon of the site's local day.
void apply_usgs_conventions(ForcingTable& table) {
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

/// Refuses a column that would be ignored, but may hold a part of the time of day that the dates lack.
void refuse_separate_clock_parts(ForcingTable& table) {
  const auto part_count = std::ranges::count(table.columns, date_part, &Column::quantity);
  const Column* times = table.find_column(time) != nullptr ? table.find_column(time) : table.find_column(date);
  const bool has_clock = times != nullptr && times->entries[0].text.find(':') != std::string::npos;
  if (has_clock || part_count == 6 || (part_count == 0 && is_number(times->entries[0].text))) return;
  const auto is_count = [](const Entry& entry) {
    return entry.text.size() <= 2 && std::ranges::all_of(entry.text, absl::ascii_isdigit);
  };
  const auto is_zero = [](const Entry& entry) { return parse_real(entry.text).value_or(0) == 0; };
  Quantity previous_quantity = unknown;
  for (const Column& column : table.columns) {
    const bool follows_parts = std::exchange(previous_quantity, column.quantity) == date_part && part_count < 5;
    if (column.quantity != unknown || std::ranges::all_of(column.entries, is_zero)) continue;
    const auto is_integer = [](const Entry& entry) { return entry.text.find_first_of(".,-") == std::string::npos; };
    if ((is_clock_part(column) && std::ranges::all_of(column.entries, is_integer)) ||
        (follows_parts && !is_unrelated_measurement(column) && std::ranges::all_of(column.entries, is_count))) {
      table.throw_error(table.header_line_number,
                        "column {} may be a part of the time; write the columns year, month, day, hour, minute, second "
                        "in this order, or one of hh:mm, or remove the column",
                        quote_text(column.title));
    }
  }
}

void join_date_parts(ForcingTable& table) {
  Column* joined = table.find_column(date_part);
  if (joined == nullptr) return;
  constexpr std::string_view separators = "-- ::";
  joined->quantity = date;
  std::size_t count = 0;
  for (Column* part = nullptr; count < separators.size() && (part = table.find_column(date_part)) != nullptr; ++count) {
    for (std::size_t row = 0; row < part->entries.size(); ++row)
      joined->entries[row].text += separators[count] + part->entries[row].text;
    *part = {"", unused};
  }
  for (Entry& entry : joined->entries) entry.text += count == 3 ? ":00" : "";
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
  if (times->entries[0].text.find(':') > 2) return;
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

/// A bare "height" is as often that of the waves or of an anemometer.
void exclude_heights(ForcingTable& table) {
  const auto is_level = [](const Column& column) {
    return column.quantity >= elevation && column.quantity <= predicted_elevation;
  };
  for (Column& column : table.columns) {
    if (column.quantity != elevation || !normalize_name(column.title).starts_with("height")) continue;
    column.quantity = unused;
    if (std::ranges::any_of(table.columns, is_level)) continue;
    table.throw_error(table.header_line_number,
                      "column {} may be the height of the water, of waves or of an instrument; rename it to elevation, "
                      "or remove it",
                      quote_text(column.title));
  }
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
void select_elevation(ForcingTable& table) {
  Column* levels = table.find_column(elevation);
  if (Column* preliminary = table.find_column(preliminary_elevation); levels != nullptr && preliminary != nullptr) {
    for (std::size_t row = 0; row < levels->entries.size(); ++row) {
      if (!is_number(levels->entries[row].text) && levels->unit == preliminary->unit) {
        levels->entries[row] = preliminary->entries[row];
        preliminary->title.clear();
      }
    }
  }
  for (const Quantity substitute : {preliminary_elevation, predicted_elevation}) {
    const Quantity quantity = table.find_column(elevation) == nullptr ? elevation : unused;
    for (Column& column : table.columns) column.quantity = column.quantity == substitute ? quantity : column.quantity;
  }
}

/// CO-OPS repeats the direction as a compass point. Components take precedence over speed and direction.
void select_wind(ForcingTable& table) {
  const bool has_components = table.find_column(wind_x) != nullptr && table.find_column(wind_y) != nullptr;
  const bool is_repeated = std::ranges::count(table.columns, wind_direction, &Column::quantity) > 1;
  for (Column& column : table.columns) {
    if (column.quantity != wind_speed && column.quantity != wind_direction) continue;
    if (has_components || (column.quantity == wind_direction && is_repeated && !has_number(column)))
      column.quantity = unused;
  }
}

/// An unknown column of numbers is refused where it may be the misspelled name of an absent one.
void remove_other_columns(ForcingTable& table) {
  const bool has_wind = table.find_column(wind_x) != nullptr || table.find_column(wind_speed) != nullptr;
  const bool has_elevation = table.find_column(elevation) != nullptr;
  std::vector<std::string> titles;
  for (const Column& column : table.columns) {
    const bool is_wind = absl::AsciiStrToLower(column.title).find("wind") != std::string::npos;
    if (column.quantity == unknown && has_number(column) &&
        (is_wind ? !has_wind : !has_elevation && !is_unrelated_measurement(column)))
      table.throw_error(table.header_line_number, "unknown column {}; {}", quote_text(column.title), expected_columns);
    // A word may be the unit or the zone of another column. A single letter is a flag.
    if (column.quantity == unknown && !column.entries.empty() && !has_number(column)) {
      const Entry& first = column.entries.front();
      if (first.text.size() > 1 && first.text.find(' ') == std::string::npos) table.notes.push_back(first);
    }
    if (column.quantity < time && !column.title.empty()) titles.push_back(column.title);
  }
  if (!titles.empty()) table.warnings.push_back(fmt::format("ignoring the columns {}", titles));
  std::erase_if(table.columns, [](const Column& column) { return column.quantity < time; });
}

}  // namespace

void select_columns(ForcingTable& table) {
  if (table.find_column(date_part) != nullptr && has_title(table, "WSPD")) apply_ndbc_conventions(table);
  if (has_title(table, "agency_cd")) apply_usgs_conventions(table);
  if (const Column* levels = table.find_column(elevation); levels != nullptr && levels->title.starts_with("ASLV"))
    apply_bodc_conventions(table);
  refuse_separate_clock_parts(table);
  join_date_parts(table);
  join_date_and_time(table);
  if (Column* other_dates = table.find_column(date)) other_dates->quantity = time;
  join_meridiem(table);
  join_annotations(table);
  exclude_heights(table);
  select_elevation(table);
  select_wind(table);
  remove_other_columns(table);
  std::ranges::stable_sort(table.columns, {}, &Column::quantity);
  if (const auto pair = std::ranges::adjacent_find(table.columns, {}, &Column::quantity); pair != table.columns.end()) {
    table.throw_error(table.header_line_number, "columns {} and {} hold the same quantity", quote_text(pair[0].title),
                      quote_text(pair[1].title));
  }
  const auto has_column = [&](Quantity quantity) { return table.find_column(quantity) != nullptr; };
  if (has_column(wind_x) != has_column(wind_y) || has_column(wind_speed) != has_column(wind_direction))
    table.throw_error(table.header_line_number, "the wind needs two columns; {}", expected_columns);
}

}  // namespace coastal::io
