// The column titles of a forcing file. A title is understood as a whole, or its column is `unknown`:
//
//     title = name | name separator unit | name { "(" unit ")" | "[" unit "]" }
//
// A name is in the tables of forcing_columns.cpp, whatever its case and separators. units.hpp has the grammar of a
// unit. That of dates is their zone or format.
#pragma once

#include <optional>
#include <span>
#include <string>
#include <vector>

#include "io/table.hpp"
#include "io/units.hpp"

namespace coastal::io {

inline constexpr std::string_view expected_columns =
    "the columns are time, elevation and, optionally, wind_x and wind_y or wind_speed and wind_direction, and "
    "discharge_1, discharge_2, ...";

/// The values from `discharge` upwards stand for the first river, the second, and so on.
enum class Quantity {
  unknown,
  remark,  ///< Free text.
  site,    ///< The identity or the position of a station.
  unused,  ///< Known to be no forcing, such as a quality flag or the air temperature.
  unit,
  time_zone,
  date_part,  ///< The year, month, day, hour, minute or second.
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
  std::string name{};  ///< The name in `title`, normalized. Empty if an option or a provider's code gives the quantity.
  bool is_overridden = false;
  std::vector<Entry> entries{};
  std::size_t part_index = 0;  ///< Of a Quantity::date_part: 0 for the year, and 5 for the second.
};

/// The value of --forcing-column.
struct ColumnOverride {
  std::string title;        ///< As in the file, or "*" for all unknown columns.
  std::string replacement;  ///< A title that is understood, or "ignore".
};
/// Parses TITLE=REPLACEMENT. Throws InputError unless the replacement is understood and has a unit where it needs one.
ColumnOverride parse_column_override(const std::string& text);

std::vector<Column> identify_columns(const std::vector<std::string>& titles,
                                     std::span<const ColumnOverride> overrides = {});
/// Whether `text` names a part of a date, as "yr" and "Month" do.
bool is_date_part_name(const std::string& text);
/// Names the unknown columns `titles`, and the remedy.
std::string describe_unknown_columns(const std::vector<std::string>& titles);
/// Removes the brackets and the blanks around a unit, and a placeholder such as "-".
std::string strip_unit(std::string text);

}  // namespace coastal::io
