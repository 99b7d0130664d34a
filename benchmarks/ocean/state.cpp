// The initial state and the checksum.
#include <algorithm>
#include <bit>
#include <cmath>
#include <numbers>
#include <stdexcept>

#include "cells.hpp"

namespace ocean {
namespace {

/// A periodic sine wave along an axis of `cell_count` cells, with about `wavelength` cells in a period.
double evaluate_wave(Index coordinate, Index cell_count, Index wavelength, double phase) {
  const Index period_count = std::max<Index>(1, cell_count / wavelength);
  return std::sin(2 * std::numbers::pi * period_count * (coordinate % cell_count) / cell_count + phase);
}

/// Seamounts, of which the highest are islands.
double get_bottom_depth(GridSize grid, Index i, Index j) {
  const double height = max(0, evaluate_wave(i, grid.x, 100, 0.3) * evaluate_wave(j, grid.y, 140, 1.1));
  return get_top_depth(level_count) * (1 - 1.1 * square(height));
}

struct InitialColumn {
  double depth, east_depth, north_depth, wave_x, wave_y;
};

double get_initial_value(FieldId field, const InitialColumn& column, Index k) {
  const auto is_wet = [k](double depth) { return depth >= get_top_depth(k) + 0.3 * get_level_thickness(k); };
  const double profile = 1 / square(1 + get_center_depth(k) / 900), eddy = column.wave_x * column.wave_y;
  const bool is_u_wet = is_wet(min(column.depth, column.east_depth));
  const bool is_v_wet = is_wet(min(column.depth, column.north_depth));
  switch (field) {
    case u_before:
    case u_now:
      return is_u_wet ? 0.2 * profile * column.wave_y : 0;
    case v_before:
    case v_now:
      return is_v_wet ? 0.2 * profile * column.wave_x : 0;
    case temperature_before:
    case temperature_now:
    case surface_temperature:
      return 2 + profile * (18 + 2 * eddy);
    case salinity_before:
    case salinity_now:
    case surface_salinity:
      return 34.9 + profile * (0.5 + 0.2 * column.wave_y);
    case dye_before:
    case dye_now:
    case surface_dye:
      return 2 + profile * column.wave_x;
    case thickness:
      return is_wet(column.depth) ? min(get_level_thickness(k), column.depth - get_top_depth(k))
                                  : get_level_thickness(k);
    case mask:
      return is_wet(column.depth);
    case mask_u:
      return is_u_wet;
    case mask_v:
      return is_v_wet;
    case coriolis:
      return 1e-4 + 1e-5 * column.wave_y;
    case wind_stress_x:
      return 0.1 * column.wave_y;
    case wind_stress_y:
      return 0.03 * column.wave_x;
    default:
      return 0;
  }
}

std::uint64_t mix_bits(std::uint64_t bits) {
  for (int round = 0; round < 2; ++round) bits = (bits ^ (bits >> 31)) * 0x9e3779b97f4a7c15;
  return bits ^ (bits >> 29);
}

}  // namespace

void initialize_field(FieldId field, GridSize grid, Range range, View<double> values) {
  const Index field_level_count = get_model().fields[field].level_count;
  std::vector<InitialColumn> columns;
  for (Index j = range.y_begin; j < range.y_end; ++j) {
    columns.clear();
    for (Index i = range.x_begin; i < range.x_end; ++i) {
      columns.push_back({get_bottom_depth(grid, i, j), get_bottom_depth(grid, i + 1, j),
                         get_bottom_depth(grid, i, j + 1), evaluate_wave(i, grid.x, 70, 0.7),
                         evaluate_wave(j, grid.y, 60, 0.2)});
    }
    for (Index k = 0; k < field_level_count; ++k) {
      for (Index i = range.x_begin; i < range.x_end; ++i) {
        values(i, j, k) = get_initial_value(field, columns[i - range.x_begin], k);
      }
    }
  }
}

std::uint64_t compute_checksum(FieldId field, GridSize grid, Range range, View<double> values) {
  const FieldDescription& description = get_model().fields[field];
  const double max_magnitude = field <= v_after ? 5 : 100;
  std::uint64_t checksum = 0;
  Index invalid_count = 0;
  for_each_cell(range, 0, description.level_count, [&](Index i, Index j, Index k) {
    const std::uint64_t cell = ((field * level_count + k) * grid.y + j) * grid.x + i;
    checksum += mix_bits(mix_bits(cell) ^ std::bit_cast<std::uint64_t>(values(i, j, k)));
    invalid_count += !(std::abs(values(i, j, k)) <= max_magnitude);
  });
  if (invalid_count > 0) {
    throw std::runtime_error(description.name + " has " + std::to_string(invalid_count) +
                             " values that are NaN or exceed " + std::to_string(max_magnitude) + " in magnitude");
  }
  return checksum;
}

}  // namespace ocean
