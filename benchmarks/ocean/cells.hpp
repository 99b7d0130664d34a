// The fields, the levels and the loops over cells that the kernels and the initial state share.
#pragma once

#include "kernels.hpp"

namespace ocean {

// clang-format off
#define OCEAN_FIELDS(X) \
  X(u_before, prognostic, level_count) X(u_now, prognostic, level_count) X(u_after, prognostic, level_count) \
  X(v_before, prognostic, level_count) X(v_now, prognostic, level_count) X(v_after, prognostic, level_count) \
  X(temperature_before, prognostic, level_count) X(temperature_now, prognostic, level_count) \
  X(temperature_after, prognostic, level_count) \
  X(salinity_before, prognostic, level_count) X(salinity_now, prognostic, level_count) \
  X(salinity_after, prognostic, level_count) \
  X(dye_before, prognostic, level_count) X(dye_now, prognostic, level_count) X(dye_after, prognostic, level_count) \
  X(thickness, constant, level_count) X(mask, constant, level_count) \
  X(mask_u, constant, level_count) X(mask_v, constant, level_count) \
  X(transport_x, local, level_count) X(transport_y, local, level_count) X(w, diagnostic, level_count) \
  X(stratification, diagnostic, level_count) X(density, diagnostic, level_count) X(pressure, diagnostic, level_count) \
  X(vertical_viscosity, diagnostic, level_count) X(vertical_diffusivity, diagnostic, level_count) \
  X(horizontal_viscosity, diagnostic, level_count) \
  X(work_0, local, level_count) X(work_1, local, level_count) X(work_2, local, level_count) \
  X(work_3, local, level_count) X(work_4, local, level_count) X(work_5, local, level_count) \
  X(elevation_before, prognostic, 1) X(elevation_now, prognostic, 1) X(elevation_after, prognostic, 1) \
  X(coriolis, constant, 1) X(wind_stress_x, constant, 1) X(wind_stress_y, constant, 1) \
  X(surface_temperature, constant, 1) X(surface_salinity, constant, 1) X(surface_dye, constant, 1)
// clang-format on

#define OCEAN_FIELD_ID(name, kind, levels) name,
#define OCEAN_FIELD_DESCRIPTION(name, kind, levels) {#name, FieldKind::kind, levels},
enum : FieldId { OCEAN_FIELDS(OCEAN_FIELD_ID) };

constexpr double get_level_thickness(Index k) { return 20.0 + 6.0 * k; }
constexpr double get_top_depth(Index k) { return 20.0 * k + 3.0 * k * (k - 1); }
constexpr double get_center_depth(Index k) { return get_top_depth(k) + get_level_thickness(k) / 2; }

// By value, unlike std::min and std::max, so that the loops vectorize.
inline double min(double a, double b) { return a < b ? a : b; }
inline double max(double a, double b) { return a > b ? a : b; }
inline double square(double value) { return value * value; }

/// Calls `body(i)`. The iterations must be independent.
template <class Body>
inline void for_each_index(Index begin, Index end, Body body) {
#ifndef __clang__
#pragma GCC ivdep
#endif
  for (Index i = begin; i < end; ++i) body(i);
}

/// Calls `body(i, j, k)` in memory order. Within a column, `k` ascends.
template <class Body>
inline void for_each_cell(Range range, Index level_begin, Index level_end, Body body) {
  const auto run_line = [&](Index j, Index k) {
    for_each_index(range.x_begin, range.x_end, [&](Index i) { body(i, j, k); });
  };
  if (range.is_level_outermost && range.y_end - range.y_begin > 1) {
    for (Index k = level_begin; k < level_end; ++k) {
      for (Index j = range.y_begin; j < range.y_end; ++j) run_line(j, k);
    }
  } else {
    for (Index j = range.y_begin; j < range.y_end; ++j) {
      for (Index k = level_begin; k < level_end; ++k) run_line(j, k);
    }
  }
}

template <class Body>
inline void for_each_cell(Range range, Body body) {
  for_each_cell(range, 0, level_count, body);
}

}  // namespace ocean
