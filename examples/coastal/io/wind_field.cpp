#include "io/wind_field.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <cstring>
#include <limits>
#include <map>
#include <regex>

#include "common/record_reader.hpp"
#include "common/vectorize.hpp"
#include "io/dates.hpp"
#include "io/forcing.hpp"
#include "io/ugrid.hpp"
#include "io/units.hpp"

namespace coastal::io {
namespace {

using reprise::Read;
using reprise::Write;

constexpr const char* eastward_name = "u10";
constexpr const char* northward_name = "v10";
/// The stress acts on at least this depth, since a step's friction would not hold back a film of water.
constexpr float minimum_driven_depth = 0.25;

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

/// Returns the interval of `coordinates` that has `value`, and the weight of its end.
std::pair<std::int64_t, float> find_interval(std::span<const double> coordinates, const WindAxis& axis, double value) {
  const double shifted =
      axis.period != 0 ? value - axis.period * std::floor((value - coordinates.front()) / axis.period) : value;
  if (shifted < coordinates.front() || shifted > coordinates.back()) {
    throw InputError(fmt::format("the mesh reaches the coordinate {:.8g}, but that axis of --wind-field spans {} to {}",
                                 value, coordinates.front(), coordinates.back()));
  }
  const auto end = std::upper_bound(coordinates.begin() + 1, coordinates.end() - 1, shifted);
  return {end - coordinates.begin() - 1, static_cast<float>((shifted - end[-1]) / (end[0] - end[-1]))};
}

/// Returns the index in a record of each point of the tile.
std::vector<std::int64_t> locate_cells(Write<WindBlock> stencils, Read<Cell> cells, Read<Location> nodes,
                                       Read<std::uint32_t> origins, Read<CornerIndices> patch_corners,
                                       std::span<const double> x_coordinates, std::span<const double> y_coordinates,
                                       const std::array<WindAxis, 2>& axes) {
  const MergedNodes merged = merge_nodes(nodes);
  std::vector<FaceNodes> faces(origins.size());
  compute_face_nodes(merged, 0, patch_corners, origins, faces);
  std::map<std::pair<std::int64_t, std::int64_t>, std::uint32_t> first_corners;
  std::vector<std::int64_t> indices;
  for (std::size_t cell = 0; cell < stencils.size() * block_size; ++cell) {
    const FaceNodes& face = faces[std::min(cell, faces.size() - 1)];
    const auto compute_mean = [&](const std::vector<double>& values) {
      return (values[face[0]] + values[face[1]] + values[face[2]]) / 3;
    };
    const auto [x, x_weight] = find_interval(x_coordinates, axes[0], compute_mean(merged.x));
    const auto [y, y_weight] = find_interval(y_coordinates, axes[1], compute_mean(merged.y));
    const auto [entry, is_new] = first_corners.try_emplace({x, y}, indices.size());
    for (int corner = 0; corner < 4 && is_new; ++corner)
      indices.push_back(axes[0].get_offset(x + corner % 2) + axes[1].get_offset(y + corner / 2));
    WindBlock& block = stencils[cell / block_size];
    block.first_corners[cell % block_size] = entry->second;
    block.beds[cell % block_size] = cells[std::min(cell, faces.size() - 1)].bed;
    block.x_weights[cell % block_size] = x_weight;
    block.y_weights[cell % block_size] = y_weight;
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

void store_wind_points(Write<WindBlock> stencils, Read<Cell> cells, Read<Location> nodes, Read<std::uint32_t> origins,
                       Read<CornerIndices> patch_corners, std::span<const double> x_coordinates,
                       std::span<const double> y_coordinates, const std::array<WindAxis, 2>& axes,
                       Write<std::int64_t> indices) {
  std::ranges::copy(locate_cells(stencils, cells, nodes, origins, patch_corners, x_coordinates, y_coordinates, axes),
                    indices.begin());
}

void store_wind_stencils(Write<WindBlock> stencils, Read<Cell> cells, Read<Location> nodes, Read<std::uint32_t> origins,
                         Read<CornerIndices> patch_corners, std::span<const double> x_coordinates,
                         std::span<const double> y_coordinates, const std::array<WindAxis, 2>& axes) {
  locate_cells(stencils, cells, nodes, origins, patch_corners, x_coordinates, y_coordinates, axes);
}

/// The cells that each of the following loops handles at once. One block would leave the processor waiting for its
/// roots.
constexpr std::size_t batch_size = 8 * block_size;

/// `get_corners(lane)` returns the four values around that cell.
template <class GetCorners>
void interpolate_corners(const WindBlock& block, const GetCorners& get_corners, float* __restrict values) {
  for (std::size_t lane = 0; lane < block_size; ++lane) {
    const float* corners = get_corners(lane);
    const float south = corners[0] + block.x_weights[lane] * (corners[1] - corners[0]);
    const float north = corners[2] + block.x_weights[lane] * (corners[3] - corners[2]);
    values[lane] = south + block.y_weights[lane] * (north - south);
  }
}

void interpolate_wind(const WindBlock& block, const float* wind, float* __restrict values) {
  if (block.is_in_one_rectangle != 0)
    return interpolate_corners(
        block, [&](std::size_t) { return wind + block.first_corners[0]; }, values);
  // The copy separates the indexed accesses from the vectorizable arithmetic.
  alignas(64) std::array<std::array<float, 4>, block_size> corners;
#pragma GCC unroll 8
  for (std::size_t lane = 0; lane < block_size; ++lane)
    std::memcpy(&corners[lane], wind + block.first_corners[lane], sizeof(corners[lane]));
  interpolate_corners(
      block, [&](std::size_t lane) { return corners[lane].data(); }, values);
}

/// Replaces the wind with the change of the velocity. Returns whether a wet cell has no finite wind.
bool compute_changes(float* __restrict eastward, float* __restrict northward, const float* __restrict depths,
                     std::size_t count, float unit_factor, float duration) {
  int is_missing = 0;
  for (std::size_t cell = 0; cell < count; ++cell) {
    const bool is_wet = depths[cell] > static_cast<float>(dry_depth);
    const float wind_x = is_wet ? unit_factor * eastward[cell] : 0;
    const float wind_y = is_wet ? unit_factor * northward[cell] : 0;
    const float scale = duration * compute_stress_factor(wind_x, wind_y) / std::max(depths[cell], minimum_driven_depth);
    is_missing |= scale <= std::numeric_limits<float>::max() ? 0 : 1;
    eastward[cell] = scale * wind_x;
    northward[cell] = scale * wind_y;
  }
  return is_missing != 0;
}

COASTAL_VECTORIZED bool accelerate_blocks(std::span<Flow> tile_flow, std::span<const WindBlock> blocks,
                                          const float* eastward_wind, const float* northward_wind, float unit_factor,
                                          float duration) {
  bool is_missing = false;
  alignas(64) std::array<float, batch_size> eastward, northward, depths;
  for (std::size_t first = 0; first < tile_flow.size(); first += batch_size) {
    const std::size_t count = std::min(batch_size, tile_flow.size() - first);
    for (std::size_t cell = 0; cell < count; cell += block_size) {
      const std::size_t block = (first + cell) / block_size;
      prefetch_object(blocks[std::min(block + batch_size / block_size, blocks.size() - 1)]);
      std::memcpy(&depths[cell], &blocks[block].beds, sizeof(WindBlock::beds));
      interpolate_wind(blocks[block], eastward_wind, &eastward[cell]);
      interpolate_wind(blocks[block], northward_wind, &northward[cell]);
    }
    Flow* flow = &tile_flow[first];
    for (std::size_t cell = 0; cell < count; ++cell)
      depths[cell] = static_cast<float>(flow[cell].elevation - depths[cell]);
    is_missing |= compute_changes(eastward.data(), northward.data(), depths.data(), count, unit_factor, duration);
    for (std::size_t cell = 0; cell < count; ++cell) {
      flow[cell].velocity_x += eastward[cell];
      flow[cell].velocity_y += northward[cell];
    }
  }
  return is_missing;
}

void apply_wind_stress(reprise::ReadWrite<Flow> flow, Read<WindBlock> stencils, Read<float> eastward_wind,
                       Read<float> northward_wind, double unit_factor, double duration) {
  if (accelerate_blocks(flow, stencils, eastward_wind.data(), northward_wind.data(), static_cast<float>(unit_factor),
                        static_cast<float>(duration)))
    throw InputError("--wind-field has a missing value next to a wet cell");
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

WindField::WindField(reprise::Runtime& runtime, const MeshFields& mesh, std::string pattern, double start_date)
    : runtime_(runtime),
      mesh_(mesh),
      pattern_(std::move(pattern)),
      options_{"seconds since " + format_date(start_date), "proleptic_gregorian"},
      stencils_(runtime.create_field<WindBlock>("wind_stencils", mesh.block_tiles)) {
  const reprise::ForcingDescription wind = runtime.describe_forcing(pattern_, eastward_name, options_);
  const reprise::ForcingDescription other = runtime.describe_forcing(pattern_, northward_name, options_);
  if (wind.units != other.units ||
      !std::ranges::equal(wind.axes, other.axes, {}, &reprise::ForcingAxis::name, &reprise::ForcingAxis::name))
    throw InputError(
        fmt::format("--wind-field: {} and {} differ in their units or dimensions", eastward_name, northward_name));
  unit_factor_ = get_unit_factor(Dimension::speed, eastward_name, wind.units);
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
    runtime.launch_index<Function>(mesh.tile_count, stencils_[mesh.block_tiles], mesh.cells[mesh.cell_tiles],
                                   mesh.nodes[mesh.node_tiles], mesh.cell_origins[mesh.cell_tiles],
                                   mesh.patch_corners[mesh.all_patch_corners], coordinates[0], coordinates[1], axes,
                                   arguments...);
  };
  launch_on_cells.operator()<store_wind_stencils>();
  point_tiles_ = runtime.create_partition(runtime.wait(
      runtime.gather(runtime.launch_index<count_wind_points>(mesh.tile_count, stencils_[mesh.block_tiles]))));
  const auto indices = runtime.create_field<std::int64_t>("wind_indices", point_tiles_);
  launch_on_cells.operator()<store_wind_points>(indices[point_tiles_]);
  options_.indices = indices;
  eastward_wind_ = runtime.create_field<float>("eastward_wind", point_tiles_);
  northward_wind_ = runtime.create_field<float>("northward_wind", point_tiles_);
}

void WindField::load_wind(double time) {
  runtime_.load_forcing(pattern_, {{eastward_name, eastward_wind_}, {northward_name, northward_wind_}}, point_tiles_,
                        time, options_);
}

void WindField::accelerate_flow(reprise::Field<Flow> flow, double duration) {
  const reprise::Partition& tiles = mesh_.cell_tiles;
  runtime_.launch_index<apply_wind_stress>(mesh_.tile_count, flow[tiles], stencils_[mesh_.block_tiles],
                                           eastward_wind_[point_tiles_], northward_wind_[point_tiles_], unit_factor_,
                                           duration);
}

}  // namespace coastal::io
