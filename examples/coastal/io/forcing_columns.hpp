// The column names of a forcing file.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "io/table.hpp"
#include "io/units.hpp"

namespace coastal::io {

/// The values from `discharge` upwards stand for the first river, the second, and so on.
enum class Quantity {
  unknown,
  unused,  ///< Known to be no forcing, such as a quality flag or the air temperature.
  unit,
  time_zone,
  date_part,  ///< The year, month, day, hour, minute and second, in consecutive columns.
  date,
  time,
  elevation,
  preliminary_elevation,
  predicted_elevation,
  wind_x,
  wind_y,
  wind_speed,
  wind_direction,
  discharge
};
inline Quantity get_discharge_quantity(int river) { return Quantity{static_cast<int>(Quantity::discharge) + river}; }
/// `quantity` is `time` or a later one.
Dimension get_dimension(Quantity quantity);

struct Column {
  std::string title;  ///< As in the file.
  Quantity quantity = Quantity::unknown;
  std::string unit{};  ///< Empty if the file names none. For dates, their zone or format.
  std::vector<Entry> entries{};
};

/// Ignores case and punctuation. A unit is in brackets or is the last part of the name: "Level (ft)", "time_h".
std::vector<Column> identify_columns(const std::vector<std::string>& titles);
/// Whether the title of `column` names an hour, a minute or a second.
bool is_clock_part(const Column& column);
/// Whether the title of `column` names something that is no elevation and no wind, such as a temperature.
bool is_unrelated_measurement(const Column& column);
/// Whether `column` has no unit, and a title under which NOAA CO-OPS serves either metric or English units.
bool has_ambiguous_unit(const Column& column);
/// Removes the brackets and the blanks around a unit, and a placeholder such as "-".
std::string strip_unit(std::string text);

}  // namespace coastal::io
