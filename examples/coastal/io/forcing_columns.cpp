#include "io/forcing_columns.hpp"

#include <absl/strings/ascii.h>
#include <absl/strings/str_split.h>

#include <algorithm>
#include <array>
#include <span>
#include <string_view>
#include <utility>

#include "io/dates.hpp"

namespace coastal::io {
namespace {

using enum Quantity;

constexpr auto column_names = std::to_array<std::pair<Quantity, std::string_view>>(
    {{unused, "gust windgust sigma oori i f l r x quality type airtemp baro humidity visibility cycle residual"},
     {unit, "unit units uom unitofmeasure unitsofmeasure unitofmeasurement"},
     {time_zone, "timezone tz tzcd utcoffset gmtoffset tzoffset"},
     {time, "time t datetime timestamp elapsed elapsedtime modeltime"},
     {date, "date"},
     {elevation,
      "elevation elev eta zeta ssh wl level height tide tidelevel tideheight waterlevel sealevel surfaceelevation "
      "boundaryelevation waterelevation seasurfaceheight surge verified"},
     {preliminary_elevation, "preliminary"},
     {predicted_elevation, "prediction predicted"},
     {wind_x, "windx xwind windu uwind u u10 uwnd wx windeast eastwardwind"},
     {wind_y, "windy ywind windv vwind v v10 vwnd wy windnorth northwardwind"},
     {wind_speed, "windspeed speed wspd"},
     {wind_direction, "winddirection winddir direction dir wd wdir windfromdirection"},
     {discharge, "discharge riverdischarge river streamflow inflow"}});

constexpr auto date_part_names =
    std::to_array<std::string_view>({"yy yyyy yr year", "mm mo mon month", "dd da dy day", "hh h hr hrs hour hours",
                                     "mm mi mn min mins minute minutes", "ss sec secs second seconds"});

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
  if (title == "datetime" || title == "tz_cd") return {title, find_quantity(normalize_name(title))};
  const std::vector<std::string> codes = absl::StrSplit(title, '_');
  if (codes.size() == 2 || (codes.size() == 3 && codes[2] == "00003")) {
    if (codes[1] == "00060") return {title, discharge, "ft3/s"};
    if (codes[1] == "30208") return {title, discharge, "m3/s"};
    if (contains_word("62619 62620 72279", codes[1])) return {title, elevation, "ft"};
  }
  return {title, unused};
}

Column identify_column(const std::string& title) {
  constexpr std::size_t maximum_title_length = 100;
  if (title.size() > maximum_title_length) return {title};
  if (title.size() == 8 && title.starts_with("ASLV")) return {title, elevation, "m"};  // A parameter code of the BODC.
  const std::size_t bracket = std::min(title.find_first_of("(["), title.size());
  const std::string name = normalize_name(title.substr(0, bracket));
  const std::string unit_text = strip_unit(title.substr(bracket));
  if (const Quantity quantity = find_quantity(name); quantity != unknown) return {title, quantity, unit_text};
  if (name == "localtime") return {title, time, unit_text.empty() ? "local" : unit_text};
  if (contains_word("secs seconds mins minutes hours days", name))
    return {title, time, strip_unit(name + ' ' + unit_text)};
  for (std::size_t index = 1; index < bracket; ++index) {
    if (absl::ascii_isalnum(title[index - 1]) || !absl::ascii_isalpha(title[index])) continue;
    const Quantity quantity = find_quantity(normalize_name(title.substr(0, index)));
    const std::string suffix = strip_unit(title.substr(index));
    if (((quantity == time || quantity == date) && is_zone_name(suffix)) ||
        (quantity >= time && find_unit_factor(get_dimension(quantity), suffix))) {
      return {title, quantity, suffix};
    }
  }
  return {title, title.empty() ? unused : unknown};
}

}  // namespace

Dimension get_dimension(Quantity quantity) {
  if (quantity >= discharge) return Dimension::discharge;
  if (quantity == wind_direction) return Dimension::angle;
  if (quantity >= wind_x) return Dimension::speed;
  return quantity >= elevation ? Dimension::length : Dimension::time;
}

std::vector<Column> identify_columns(const std::vector<std::string>& titles) {
  std::vector<Column> columns(titles.size());
  std::ranges::transform(titles, columns.begin(),
                         std::ranges::count(titles, "agency_cd") != 0 ? identify_usgs_column : identify_column);
  for (std::size_t first = 0; first < titles.size(); ++first) {
    std::size_t count = 0;
    while (count < date_part_names.size() && first + count < titles.size() &&
           contains_word(date_part_names[count], normalize_name(titles[first + count]))) {
      ++count;
    }
    for (std::size_t part = 0; count >= 3 && part < count; ++part) columns[first + part].quantity = date_part;
  }
  return columns;
}

bool is_clock_part(const Column& column) {
  const std::string name = normalize_name(column.title.substr(0, column.title.find_first_of("([")));
  return name == "hhmm" || std::ranges::any_of(std::span(date_part_names).subspan(3),
                                               [&](std::string_view names) { return contains_word(names, name); });
}

bool is_unrelated_measurement(const Column& column) {
  constexpr auto stems = std::to_array<std::string_view>(
      {"temp",     "press",     "baro",    "humid",   "dew",   "gust",    "rain",   "precip",
       "cloud",    "radiat",    "solar",   "visib",   "salin", "conduct", "oxygen", "turbid",
       "latitude", "longitude", "station", "battery", "volt",  "quality", "flag"});
  const std::string name = normalize_name(column.title.substr(0, column.title.find_first_of("([")));
  const auto has_stem = [&](std::string_view stem) { return name.find(stem) != std::string::npos; };
  if (std::ranges::any_of(std::array{"tid", "elev", "surge", "wl", "ssh", "zeta", "height", "barotrop"}, has_stem) ||
      (has_stem("level") && !has_stem("press")))
    return false;
  return contains_word("id lat lon rh slp mslp sst t2m tair atmp wtmp pres qc", name) ||
         std::ranges::any_of(stems, has_stem);
}

bool has_ambiguous_unit(const Column& column) {
  return column.unit.empty() &&
         contains_word("waterlevel prediction predicted preliminary verified speed", normalize_name(column.title));
}

std::string strip_unit(std::string text) {
  std::erase_if(text,
                [](char character) { return std::string_view("()[]").find(character) != std::string_view::npos; });
  absl::StripAsciiWhitespace(&text);
  return text.find_first_not_of('-') == std::string::npos ? "" : text;
}

}  // namespace coastal::io
