#include "io/wind_field.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <map>
#include <regex>

#include "common/record_reader.hpp"
#include "io/dates.hpp"
#include "io/ugrid.hpp"
#include "io/units.hpp"

namespace coastal::io {
namespace {

using reprise::Read;
using reprise::Write;

constexpr const char* eastward_name = "u10";
constexpr const char* northward_name = "v10";
/// An interval of longitudes that is so much wider than the adjacent ones lies outside the grid.
constexpr double max_width_ratio = 4;

/// Returns `value` within half a `period` of `reference`. A period of 0 leaves it unchanged.
double unwrap_coordinate(double value, double reference, double period) {
  return period != 0 ? value - period * std::round((value - reference) / period) : value;
}

/// How the coordinates of an axis, which are sorted for a search, lie in a record.
struct WindAxis {
  std::int64_t length = 0;
  std::int64_t stride = 0;
  std::int64_t is_reversed = 0;
  double period = 0;  ///< 360 for longitudes, and otherwise 0.

  /// The index `length` is that of the first point of a global grid, one period later.
  [[nodiscard]] std::int64_t get_offset(std::int64_t index) const {
    return stride * (is_reversed != 0 ? length - 1 - index % length : index % length);
  }
};

/// Returns the interval of `coordinates` that has `value`, and the weight of its end as a WindBlock has it.
std::pair<std::int64_t, std::uint32_t> find_interval(std::span<const double> coordinates, const WindAxis& axis,
                                                     double value) {
  const double shifted =
      axis.period != 0 ? value - axis.period * std::floor((value - coordinates.front()) / axis.period) : value;
  if (shifted < coordinates.front() || shifted > coordinates.back()) {
    throw InputError(fmt::format("the mesh reaches the coordinate {:.8g}, but that axis of --wind-field spans {} to {}",
                                 value, coordinates.front(), coordinates.back()));
  }
  const auto end = std::upper_bound(coordinates.begin() + 1, coordinates.end() - 1, shifted);
  // A region across the ends of the axis, as of 355 to 10 degrees in sorted order, leaves one wide interval.
  const double adjacent_width = std::max(end - coordinates.begin() > 1 ? end[-1] - end[-2] : 0,
                                         coordinates.end() - end > 1 ? end[1] - end[0] : 0);
  if (axis.period != 0 && adjacent_width != 0 && end[0] - end[-1] > max_width_ratio * adjacent_width) {
    throw InputError(fmt::format("the mesh reaches the longitude {:.8g}, but --wind-field has none between {} and {}",
                                 value, end[-1], end[0]));
  }
  const double weight = (shifted - end[-1]) / (end[0] - end[-1]);
  return {end - coordinates.begin() - 1, static_cast<std::uint32_t>(std::lround(UINT16_MAX * weight))};
}

/// Returns the index in a record of each point of the tile.
std::vector<std::int64_t> locate_cells(Write<WindBlock> stencils, Read<Location> nodes, Read<std::uint32_t> origins,
                                       Read<CornerIndices> patch_corners, std::span<const double> x_coordinates,
                                       std::span<const double> y_coordinates, const std::array<WindAxis, 2>& axes) {
  const MergedNodes merged = merge_nodes(nodes);
  std::vector<FaceNodes> faces(origins.size());
  compute_face_nodes(merged, 0, patch_corners, origins, faces);
  std::map<std::pair<std::int64_t, std::int64_t>, std::uint32_t> first_corners;
  std::vector<std::int64_t> indices;
  for (std::size_t cell = 0; cell < stencils.size() * block_size; ++cell) {
    const FaceNodes& face = faces[std::min(cell, faces.size() - 1)];
    const auto compute_mean = [&](const std::vector<double>& values, double period) {
      const double first = values[face[0]];
      return (first + unwrap_coordinate(values[face[1]], first, period) +
              unwrap_coordinate(values[face[2]], first, period)) /
             3;
    };
    const auto [x, x_weight] = find_interval(x_coordinates, axes[0], compute_mean(merged.x, axes[0].period));
    const auto [y, y_weight] = find_interval(y_coordinates, axes[1], compute_mean(merged.y, axes[1].period));
    const auto [entry, is_new] = first_corners.try_emplace({x, y}, indices.size());
    for (int corner = 0; corner < 4 && is_new; ++corner)
      indices.push_back(axes[0].get_offset(x + corner % 2) + axes[1].get_offset(y + corner / 2));
    WindBlock& block = stencils[cell / block_size];
    block.first_corners[cell % block_size] = entry->second;
    block.weights[cell % block_size] = x_weight | y_weight << 16U;
    if (cell % block_size == 0) block.is_in_one_rectangle = 1;
    if (entry->second != block.first_corners[0]) block.is_in_one_rectangle = 0;
  }
  return indices;
}

std::size_t count_wind_points(Read<WindBlock> stencils) {
  std::size_t count = 0;
  for (const WindBlock& block : stencils)
    count = std::max<std::size_t>(count, std::ranges::max(block.first_corners) + 4);
  return count;
}

void store_wind_points(Write<WindBlock> stencils, Read<Location> nodes, Read<std::uint32_t> origins,
                       Read<CornerIndices> patch_corners, std::span<const double> x_coordinates,
                       std::span<const double> y_coordinates, const std::array<WindAxis, 2>& axes,
                       Write<std::int64_t> indices) {
  std::ranges::copy(locate_cells(stencils, nodes, origins, patch_corners, x_coordinates, y_coordinates, axes),
                    indices.begin());
}

void store_wind_stencils(Write<WindBlock> stencils, Read<Location> nodes, Read<std::uint32_t> origins,
                         Read<CornerIndices> patch_corners, std::span<const double> x_coordinates,
                         std::span<const double> y_coordinates, const std::array<WindAxis, 2>& axes) {
  locate_cells(stencils, nodes, origins, patch_corners, x_coordinates, y_coordinates, axes);
}

/// Returns 0 for the mesh's x, 1 for its y, and nothing for any other axis.
std::optional<std::size_t> identify_axis(const reprise::ForcingAxis& axis, bool is_geographic) {
  if (!is_geographic) return axis.name == "x" ? 0 : axis.name == "y" ? std::optional<std::size_t>(1) : std::nullopt;
  if (std::regex_match(axis.units, std::regex("degrees?_?(east|E)")) || axis.name == "longitude" || axis.name == "lon")
    return 0;
  if (std::regex_match(axis.units, std::regex("degrees?_?(north|N)")) || axis.name == "latitude" || axis.name == "lat")
    return 1;
  return std::nullopt;
}

double get_unit_factor(Dimension dimension, const std::string& name, const std::string& units) {
  // ERA5 writes "m s**-1".
  const auto factor = find_unit_factor(dimension, std::regex_replace(units, std::regex(R"(\*\*|\^)"), ""));
  if (factor && !units.empty()) return *factor;
  throw InputError(fmt::format(R"(--wind-field: "{}" has the units "{}", expected some such as {})", name, units,
                               get_model_unit(dimension)));
}

/// Returns the ascending coordinates of `axis` in the units of the mesh, and completes `layout`.
std::vector<double> sort_coordinates(const reprise::ForcingAxis& axis, bool is_geographic, WindAxis& layout) {
  std::vector<double> coordinates = axis.coordinates;
  if (is_geographic && !axis.units.empty() && !axis.units.starts_with("degree"))
    throw InputError(fmt::format(R"(--wind-field: "{}" has the units "{}", expected degrees)", axis.name, axis.units));
  const double factor = is_geographic ? 1 : get_unit_factor(Dimension::distance, axis.name, axis.units);
  for (double& coordinate : coordinates) coordinate *= factor;
  // NCO cuts a region across the prime meridian as 355 to 359.5, and then 0 to 10.
  const bool is_monotonic = std::ranges::is_sorted(coordinates) || std::ranges::is_sorted(coordinates, std::greater());
  for (std::size_t index = 1; index < coordinates.size() && !is_monotonic; ++index)
    coordinates[index] = unwrap_coordinate(coordinates[index], coordinates[index - 1], layout.period);
  layout.is_reversed = coordinates.size() > 1 && coordinates[1] < coordinates[0] ? 1 : 0;
  if (layout.is_reversed != 0) std::ranges::reverse(coordinates);
  if (coordinates.size() < 2 || std::ranges::adjacent_find(coordinates, std::not_fn(std::less())) != coordinates.end())
    throw InputError(fmt::format("--wind-field: \"{}\" needs two or more coordinates that rise or fall", axis.name));
  const double gap = coordinates.front() + layout.period - coordinates.back();
  if (layout.period != 0 && gap > 0 && gap < 1.5 * (coordinates[1] - coordinates[0]))
    coordinates.push_back(coordinates.front() + layout.period);
  return coordinates;
}

}  // namespace

double read_first_wind_date(reprise::Runtime& runtime, const std::string& pattern) {
  return runtime.describe_forcing(pattern, eastward_name, {.calendar = "proleptic_gregorian"}).first_time;
}

WindField::WindField(reprise::Runtime& runtime, const MeshFields& mesh, std::string pattern, double start_date,
                     double maximum_gap)
    : runtime_(runtime),
      pattern_(std::move(pattern)),
      options_{.time_units = "seconds since " + format_date(start_date),
               .calendar = "proleptic_gregorian",
               .max_gap = maximum_gap} {
  fields_.stencils = runtime.create_field<WindBlock>("wind_stencils", mesh.block_tiles);
  const reprise::ForcingDescription wind = runtime.describe_forcing(pattern_, eastward_name, options_);
  const reprise::ForcingDescription other = runtime.describe_forcing(pattern_, northward_name, options_);
  const auto is_same_axis = [](const reprise::ForcingAxis& left, const reprise::ForcingAxis& right) {
    const auto is_same_coordinate = [](double first, double second) {
      return static_cast<float>(first) == static_cast<float>(second);
    };
    return left.name == right.name && left.length == right.length &&
           (left.length == 1 ||
            (left.units == right.units && std::ranges::equal(left.coordinates, right.coordinates, is_same_coordinate)));
  };
  if (wind.units != other.units || !std::ranges::equal(wind.axes, other.axes, is_same_axis)) {
    throw InputError(fmt::format("--wind-field: {} and {} differ in their units, dimensions or coordinates",
                                 eastward_name, northward_name));
  }
  fields_.unit_factor = get_unit_factor(Dimension::speed, eastward_name, wind.units);
  std::array<WindAxis, 2> axes{WindAxis{.period = mesh.is_geographic ? 360.0 : 0.0}, WindAxis{}};
  std::array<std::vector<double>, 2> coordinates;
  std::int64_t stride = 1;
  for (auto axis = wind.axes.rbegin(); axis != wind.axes.rend(); ++axis) {
    const std::optional<std::size_t> index = identify_axis(*axis, mesh.is_geographic);
    if (!index) continue;
    axes[*index].length = static_cast<std::int64_t>(axis->length);
    axes[*index].stride = std::exchange(stride, stride * axes[*index].length);
    coordinates[*index] = sort_coordinates(*axis, mesh.is_geographic, axes[*index]);
  }
  if (axes[0].length == 0 || axes[1].length == 0 ||
      std::ranges::count(wind.axes, 1U, &reprise::ForcingAxis::length) + 2 != std::ssize(wind.axes)) {
    throw InputError(fmt::format("--wind-field: the mesh is {}, so {} must have only the dimensions of time, {}",
                                 mesh.is_geographic ? "geographic" : "Cartesian", eastward_name,
                                 mesh.is_geographic ? "latitude and longitude" : "y and x"));
  }

  const auto launch_on_cells = [&]<auto Function>(const auto&... arguments) {
    runtime.launch_index<Function>(mesh.tile_count, fields_.stencils[mesh.block_tiles], mesh.nodes[mesh.node_tiles],
                                   mesh.cell_origins[mesh.cell_tiles], mesh.patch_corners[mesh.all_patch_corners],
                                   coordinates[0], coordinates[1], axes, arguments...);
  };
  launch_on_cells.operator()<store_wind_stencils>();
  fields_.point_tiles = runtime.create_partition(runtime.wait(
      runtime.gather(runtime.launch_index<count_wind_points>(mesh.tile_count, fields_.stencils[mesh.block_tiles]))));
  const auto indices = runtime.create_field<std::int64_t>("wind_indices", fields_.point_tiles);
  launch_on_cells.operator()<store_wind_points>(indices[fields_.point_tiles]);
  options_.indices = indices;
  fields_.eastward = runtime.create_field<float>("eastward_wind", fields_.point_tiles);
  fields_.northward = runtime.create_field<float>("northward_wind", fields_.point_tiles);
}

const WindFields& WindField::load_wind(double time) {
  runtime_.load_forcing(pattern_, {{eastward_name, fields_.eastward}, {northward_name, fields_.northward}},
                        fields_.point_tiles, time, options_);
  return fields_;
}

}  // namespace coastal::io
