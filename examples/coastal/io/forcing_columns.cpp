#include "io/forcing_columns.hpp"

#include <absl/strings/ascii.h>
#include <absl/strings/str_replace.h>

#include <algorithm>
#include <array>
#include <numbers>
#include <string_view>
#include <utility>

namespace coastal::io {
namespace {

using enum Quantity;

/// Each list has a blank before and after every word.
constexpr auto column_names = std::to_array<std::pair<Quantity, std::string_view>>(
    {{time, " time t datetime timestamp elapsed elapsedtime modeltime "},
     {date, " date "},
     {elevation,
      " elevation elev eta zeta ssh wl level height tide tidelevel tideheight waterlevel sealevel surfaceelevation "
      "boundaryelevation waterelevation seasurfaceheight verified "},
     {predicted_elevation, " prediction predicted "},
     {wind_x, " windx xwind windu uwind u u10 wx windeast eastwardwind "},
     {wind_y, " windy ywind windv vwind v v10 wy windnorth northwardwind "},
     {wind_speed, " windspeed speed wspd "},
     {wind_direction, " winddirection winddir direction dir wdir windfromdirection "},
     {discharge, " discharge riverdischarge river streamflow "}});

struct Unit {
  Quantity quantity;
  double factor;
  std::string_view names;
};
constexpr auto units = std::to_array<Unit>({{time, 1, " s sec secs second seconds utc gmt "},
                                            {time, 60, " min mins minute minutes "},
                                            {time, 3600, " h hr hrs hour hours "},
                                            {time, 86400, " d day days "},
                                            {elevation, 1, " m meter meters metre metres "},
                                            {elevation, 0.01, " cm "},
                                            {elevation, 0.001, " mm "},
                                            {elevation, 0.3048, " ft feet foot "},
                                            {wind_speed, 1, " ms ms1 mps msec "},
                                            {wind_speed, 1 / 3.6, " kmh kmh1 kph "},
                                            {wind_speed, 1852.0 / 3600, " kn kt kts knot knots "},
                                            {wind_speed, 0.44704, " mph "},
                                            {wind_direction, 1, " deg degt degree degrees degreestrue "},
                                            {wind_direction, 180 / std::numbers::pi, " rad radians "},
                                            {discharge, 1, " m3s m3s1 cms cumecs "},
                                            {discharge, 0.3048 * 0.3048 * 0.3048, " ft3s cfs "}});

std::string normalize_name(std::string name) {
  absl::StrReplaceAll({{"\u00b3", "3"}}, &name);
  std::erase_if(name, [](char character) { return !absl::ascii_isalnum(character); });
  return absl::AsciiStrToLower(name);
}

bool contains_word(std::string_view words, const std::string& word) {
  return words.find(' ' + word + ' ') != std::string_view::npos;
}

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

}  // namespace

std::optional<double> find_unit_factor(Quantity quantity, const std::string& unit) {
  const std::string name = normalize_name(unit);
  if (name.empty()) return 1;
  if (quantity == wind_x || quantity == wind_y) quantity = wind_speed;
  if (quantity == predicted_elevation) quantity = elevation;
  if (quantity > discharge) quantity = discharge;
  if (quantity == date) quantity = time;
  for (const Unit& candidate : units) {
    if (candidate.quantity == quantity && contains_word(candidate.names, name)) return candidate.factor;
  }
  return std::nullopt;
}

bool has_ambiguous_unit(const Column& column) {
  return normalize_name(column.unit).empty() &&
         contains_word(" waterlevel prediction predicted verified ", normalize_name(column.title));
}

Column identify_column(const std::string& title) {
  constexpr std::size_t maximum_title_length = 100;
  if (title.size() > maximum_title_length) return {title};
  const std::size_t bracket = std::min(title.find_first_of("(["), title.size());
  const std::string name = normalize_name(title.substr(0, bracket));
  if (const Quantity quantity = find_quantity(name); quantity != unknown)
    return {title, quantity, title.substr(bracket)};
  if (name.size() > 3 && name.ends_with('s') && find_unit_factor(time, name)) return {title, time, name};
  for (std::size_t index = 0; index < bracket; ++index) {
    if (absl::ascii_isalnum(title[index])) continue;
    const Quantity quantity = find_quantity(normalize_name(title.substr(0, index)));
    if (quantity != unknown && find_unit_factor(quantity, title.substr(index))) {
      return {title, quantity, title.substr(index)};
    }
  }
  return {title};
}

}  // namespace coastal::io
