#include "io/forcing_columns.hpp"

#include <absl/strings/ascii.h>
#include <absl/strings/str_split.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <array>
#include <regex>
#include <span>
#include <string_view>
#include <utility>

#include "common/record_reader.hpp"
#include "io/dates.hpp"

namespace coastal::io {
namespace {

using enum Quantity;

constexpr auto column_names = std::to_array<std::pair<Quantity, std::string_view>>(
    {{remark, "note notes remark remarks comment comments"},
     {site,
      "station stationid stationname stationnumber site siteid siteno sitename name id lat latitude lon long "
      "longitude"},
     {unused,
      "ignore index unnamed0 cycle agencycd quality qualityflag qualitycode qc qcflag flag flags type sigma oori i f l "
      "r x residual "
      "gust gusts windgust windgusts gst gdr gtime wvht dpd apd mwd "
      "temp temperature airtemp airtemperature watertemp watertemperature atmp wtmp sst t2m tair dewp dewpoint "
      "pressure airpressure barometricpressure atmosphericpressure sealevelpressure baro bar pres ptdy slp mslp "
      "humidity relativehumidity rh visibility vis rain rainfall precipitation cloudcover solarradiation "
      "salinity conductivity oxygen dissolvedoxygen turbidity battery voltage batteryvoltage"},
     {unit, "unit units uom unitofmeasure unitsofmeasure unitofmeasurement"},
     {time_zone, "timezone tz tzcd utcoffset gmtoffset tzoffset"},
     {time, "time t datetime timestamp elapsed elapsedtime modeltime validtime"},
     {date, "date"},
     {elevation,
      "elevation elev eta zeta ssh wl level tide tidelevel tideheight waterlevel sealevel surfaceelevation "
      "boundaryelevation waterelevation seasurfaceheight surge verified"},
     {preliminary_elevation, "preliminary"},
     {predicted_elevation, "prediction predicted"},
     {wind_x, "windx xwind windu uwind u u10 uwnd wx windeast eastwardwind"},
     {wind_y, "windy ywind windv vwind v v10 vwnd wy windnorth northwardwind"},
     {wind_speed, "windspeed windspeed10m speed wspd"},
     {wind_direction, "winddirection winddirection10m winddir direction dir wd wdir windfromdirection"},
     {discharge, "discharge riverdischarge river streamflow inflow"}});

constexpr auto date_part_names =
    std::to_array<std::string_view>({"yy yyyy yr year", "mm mo mon month", "dd da dy day", "hh h hr hrs hour hours",
                                     "mm mi mn min mins minute minutes", "ss sec secs second seconds"});

/// The units of measurements that are no forcing.
constexpr std::string_view other_units = "c degc f degf k hpa mb mbar pa kpa psu ppt pct percent v";

Quantity find_quantity(const std::string& name) {
  const auto* found =
      std::ranges::find_if(column_names, [&](const auto& row) { return contains_word(row.second, name); });
  if (found != column_names.end()) return found->first;
  const std::size_t stem_size = name.find_last_not_of("0123456789") + 1;
  const std::size_t digit_count = name.size() - stem_size;
  if (digit_count == 0 || digit_count > 4 || find_quantity(name.substr(0, stem_size)) != discharge) return unknown;
  const int number = std::stoi(name.substr(stem_size));
  return number == 0 ? unknown : get_discharge_quantity(number - 1);
}

/// The USGS names a column SERIES_PARAMETER, or SERIES_PARAMETER_00003 for daily means.
Column identify_usgs_column(const std::string& title) {
  const std::vector<std::string> codes = absl::StrSplit(title, '_');
  if (codes.size() == 2 || (codes.size() == 3 && codes[2] == "00003")) {
    if (codes[1] == "00060") return {title, discharge, "ft3/s"};
    if (codes[1] == "30208") return {title, discharge, "m3/s"};
    if (contains_word("62619 62620 72279", codes[1])) return {title, elevation, "ft"};
  }
  return {title, unused};
}

/// Returns the normalized name, or an empty string if `text` has a character that may change its meaning, as in "u*".
std::string parse_name(const std::string& text) {
  static const std::regex name(R"([A-Za-z]([A-Za-z0-9 _.:-]|/(?=[ A-Za-z]))*)");
  return std::regex_match(text, name) ? normalize_name(text) : "";
}

std::size_t find_bracket(const std::string& title) { return std::min(title.find_first_of("(["), title.size()); }

bool is_unit_of(Quantity quantity, const std::string& text) {
  if (quantity == unused) return contains_word(other_units, normalize_name(text));
  return ((quantity == time || quantity == date) && is_zone_name(text)) ||
         (quantity >= time && find_unit_factor(get_dimension(quantity), text));
}

Column identify_column(const std::string& title) {
  constexpr std::size_t maximum_title_length = 100;
  if (title.size() > maximum_title_length || !absl::ascii_isalpha(title[0])) return {title};
  if (title.size() == 8 && title.starts_with("ASLV")) return {title, elevation, "m"};  // A parameter code of the BODC.
  // A number in brackets is a footnote mark, a code, a height or a factor.
  static const std::regex bracketed_units(R"((\( *([^\d ()[\]][^()[\]]*)?\) *|\[ *([^\d ()[\]][^()[\]]*)?\] *)*)");
  const std::size_t bracket = find_bracket(title);
  if (!std::regex_match(title.substr(bracket), bracketed_units)) return {title};
  const std::string name = parse_name(title.substr(0, bracket));
  const std::string unit_text = strip_unit(title.substr(bracket));
  if (const Quantity quantity = find_quantity(name); quantity != unknown) return {title, quantity, unit_text, name};
  if (name == "localtime") return {title, time, unit_text.empty() ? "local" : unit_text, name};
  if (contains_word("secs seconds mins minutes hours days", name))
    return {title, time, strip_unit(name + ' ' + unit_text), name};
  for (std::size_t index = 1; index < bracket; ++index) {
    if (absl::ascii_isalnum(title[index - 1]) || !absl::ascii_isalpha(title[index])) continue;
    const std::string prefix = parse_name(title.substr(0, title.find_last_not_of(" ,/", index - 1) + 1));
    const Quantity quantity = find_quantity(prefix);
    const std::string suffix = strip_unit(title.substr(index));
    if (is_unit_of(quantity, suffix)) return {title, quantity, suffix, prefix};
  }
  return {title};
}

/// Finds the year, month and day by the titles `names`, and with them the hour, minute and second. A title may have a
/// zone in brackets.
void identify_date_parts(const std::vector<std::string>& names, std::vector<Column>& columns) {
  // These may also be measurements or elapsed times, so they must directly follow the next larger part.
  constexpr std::string_view ambiguous_names = "mm h min hours mins minutes secs seconds";
  const auto get_unit = [&](std::size_t index) { return strip_unit(names[index].substr(find_bracket(names[index]))); };
  const auto get_name = [&](std::size_t index) {
    const std::string unit_text = get_unit(index);
    return unit_text.empty() || is_zone_name(unit_text) || is_date_part_name(unit_text)
               ? normalize_name(names[index].substr(0, find_bracket(names[index])))
               : "";
  };
  std::vector<std::size_t> indices;
  for (const std::string_view part_names : date_part_names) {
    const auto is_part = [&](std::size_t index) {
      return index < names.size() && std::ranges::count(indices, index) == 0 &&
             contains_word(part_names, get_name(index));
    };
    // In "dd mm yyyy", the month precedes the year.
    const auto is_month_beside_day = [&](std::size_t index) {
      return indices.size() == 1 &&
             ((index != 0 && contains_word(date_part_names[2], get_name(index - 1))) ||
              (index + 1 < names.size() && contains_word(date_part_names[2], get_name(index + 1))));
    };
    std::size_t index = indices.empty() ? 0 : indices.back() + 1;
    if (!is_part(index)) {
      for (index = 0; index < names.size(); ++index) {
        if (is_part(index) && (!contains_word(ambiguous_names, get_name(index)) || is_month_beside_day(index))) break;
      }
    }
    if (index == names.size()) break;
    indices.push_back(index);
  }
  for (std::size_t part = 0; indices.size() >= 3 && part < indices.size(); ++part) {
    Column& column = columns[indices[part]];
    column.quantity = date_part;
    column.part_index = part;
    column.unit = is_date_part_name(get_unit(indices[part])) ? "" : get_unit(indices[part]);
  }
}

/// Without "max", "min" may be the minute.
void identify_extremes(std::vector<Column>& columns) {
  const auto find_column = [&](std::string_view name) {
    return std::ranges::find_if(columns, [&](const Column& column) {
      return column.quantity == unknown && normalize_name(column.title.substr(0, find_bracket(column.title))) == name;
    });
  };
  const auto minimum = find_column("min");
  const auto maximum = find_column("max");
  if (minimum != columns.end() && maximum != columns.end()) minimum->quantity = maximum->quantity = unused;
}

}  // namespace

Dimension get_dimension(Quantity quantity) {
  if (quantity >= discharge) return Dimension::discharge;
  if (quantity == wind_direction) return Dimension::angle;
  if (quantity >= wind_x) return Dimension::speed;
  return quantity >= elevation ? Dimension::length : Dimension::time;
}

bool is_date_part_name(const std::string& text) {
  const std::string name = normalize_name(text);
  return contains_word("years months days hh24", name) ||
         std::ranges::any_of(date_part_names, [&](std::string_view names) { return contains_word(names, name); });
}

ColumnOverride parse_column_override(const std::string& text) {
  const std::size_t separator = text.rfind('=');
  if (separator == std::string::npos)
    throw InputError(fmt::format("--forcing-column {:?} is not of the form TITLE=NAME (UNIT) or TITLE=ignore", text));
  ColumnOverride result{std::string(absl::StripAsciiWhitespace(text.substr(0, separator))),
                        std::string(absl::StripAsciiWhitespace(text.substr(separator + 1)))};
  const auto throw_error = [&](std::string_view cause) {
    throw InputError(fmt::format("--forcing-column {:?}: {}", text, cause));
  };
  if (result.title == "*" && result.replacement != "ignore") throw_error("the title * can only be ignored");
  const Column column = identify_column(result.replacement);
  if (column.quantity == unknown && !is_date_part_name(result.replacement))
    throw_error(fmt::format("unknown name {:?}; {}", result.replacement, expected_columns));
  if (column.quantity > time && (column.unit.empty() || !is_unit_of(column.quantity, column.unit))) {
    throw_error(
        fmt::format("expected a unit in brackets that converts to {}", get_model_unit(get_dimension(column.quantity))));
  }
  return result;
}

std::vector<Column> identify_columns(const std::vector<std::string>& titles,
                                     std::span<const ColumnOverride> overrides) {
  const bool is_usgs = std::ranges::count(titles, "agency_cd") != 0;
  std::vector<Column> columns;
  std::vector<std::string> names = titles;
  for (std::string& name : names) {
    const std::string& title = titles[columns.size()];
    const auto found = std::ranges::find(overrides, title, &ColumnOverride::title);
    if (found == overrides.end()) {
      columns.push_back(is_usgs && absl::ascii_isdigit(title[0]) ? identify_usgs_column(title)
                                                                 : identify_column(title));
      continue;
    }
    name = found->replacement;
    const Column column = identify_column(name);
    // A time without a unit keeps that of its title.
    const std::string unit_text = column.unit.empty() ? strip_unit(title.substr(find_bracket(title))) : column.unit;
    columns.push_back({.title = title, .quantity = column.quantity, .unit = unit_text, .is_overridden = true});
  }
  identify_date_parts(names, columns);
  identify_extremes(columns);
  if (std::ranges::count(overrides, "*", &ColumnOverride::title) != 0) {
    for (Column& column : columns) column.quantity = column.quantity == unknown ? unused : column.quantity;
  }
  return columns;
}

std::string describe_unknown_columns(const std::vector<std::string>& titles) {
  return fmt::format(
      "unknown column {:?}; name each with --forcing-column '{}=NAME (UNIT)', or leave it out with "
      "--forcing-column '{}=ignore'; {}",
      fmt::join(titles, ", "), titles[0], titles.size() == 1 ? titles[0] : "*", expected_columns);
}

std::string strip_unit(std::string text) {
  std::erase_if(text,
                [](char character) { return std::string_view("()[]").find(character) != std::string_view::npos; });
  absl::StripAsciiWhitespace(&text);
  return text.find_first_not_of('-') == std::string::npos ? "" : text;
}

}  // namespace coastal::io
