#include "io/coops_units.hpp"

#include <algorithm>
#include <cmath>
#include <string_view>

#include "io/table.hpp"

namespace coastal::io {
namespace {

/// CO-OPS stores metric observations, and converts them for a download in English units.
struct CoopsProduct {
  std::string_view flag_title;  ///< A column that only a download has.
  std::string_view metric_unit;
  std::string_view english_unit;
  double english_resolution;  ///< The resolution of the stored values, in `english_unit`.
  double rounding_error;      ///< Half of the last printed digit.
};

constexpr CoopsProduct coops_water_level{"Sigma", "m", "ft", 0.001 / 0.3048, 0.00051};
constexpr CoopsProduct coops_wind{"X", "m/s", "knots", 0.1 * 3600 / 1852, 0.0051};

}  // namespace

bool has_ambiguous_unit(const Column& column) {
  return column.unit.empty() &&
         contains_word("waterlevel prediction predicted preliminary verified speed", column.name);
}

void require_metric_download(ForcingTable& table, const Column& column, std::span<const std::string> titles,
                             std::span<const double> values) {
  const CoopsProduct& product = column.quantity == Quantity::wind_speed ? coops_wind : coops_water_level;
  const auto nonzero_count = std::ranges::count_if(values, [](double value) { return std::abs(value) > 0; });
  // This holds for 70% of metric levels and 95% of metric speeds, and for no converted value.
  const auto unconverted_count = std::ranges::count_if(values, [&](double value) {
    return std::abs(std::remainder(value, product.english_resolution)) > product.rounding_error;
  });
  const std::string remedy = fmt::format("--forcing-column '{0}={0} ({1})' or '{0}={0} ({2})'", column.title,
                                         product.metric_unit, product.english_unit);
  if (std::ranges::count(titles, product.flag_title) == 0 || 3 * unconverted_count < nonzero_count) {
    table.throw_error(table.header_line_number, "column '{}' has no unit, and may hold {} or {}; pass {}", column.title,
                      product.metric_unit, product.english_unit, remedy);
  }
  table.warnings.push_back(
      fmt::format("column '{}' has no unit, and its values are those of a download in {}; {} names the unit",
                  column.title, product.metric_unit, remedy));
}

}  // namespace coastal::io
