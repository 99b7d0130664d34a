// The column names and units of a forcing file.
#pragma once

#include <optional>
#include <string>

namespace coastal::io {

/// The values from `discharge` upwards stand for the first river, the second, and so on.
enum class Quantity {
  unknown,
  time,
  date,
  elevation,
  predicted_elevation,
  wind_x,
  wind_y,
  wind_speed,
  wind_direction,
  discharge
};
inline Quantity get_discharge_quantity(int river) { return Quantity{static_cast<int>(Quantity::discharge) + river}; }

struct Column {
  std::string title;  ///< As in the file.
  Quantity quantity = Quantity::unknown;
  std::string unit{};  ///< Empty if the title has none.
};

/// Ignores case and punctuation. A unit is in brackets or is the last part of the name: "Level (ft)", "time_h".
Column identify_column(const std::string& title);
/// Whether `column` has no unit, and a title under which NOAA CO-OPS serves either feet or metres.
bool has_ambiguous_unit(const Column& column);
/// The factor to SI units or degrees, or nothing if `unit` is not a unit of `quantity`.
std::optional<double> find_unit_factor(Quantity quantity, const std::string& unit);

}  // namespace coastal::io
