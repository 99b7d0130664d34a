#include "mesh/surface.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <numbers>

#include "common/record_reader.hpp"

namespace coastal::mesh {
namespace {

constexpr double earth_angular_velocity = 7.292115e-5;
constexpr double radians_per_degree = std::numbers::pi / 180;

Vertex subtract_vectors(const Vertex& left, const Vertex& right) {
  return {left.x - right.x, left.y - right.y, left.z - right.z};
}

double compute_dot_product(const Vertex& left, const Vertex& right) {
  return left.x * right.x + left.y * right.y + left.z * right.z;
}

double compute_norm(const Vertex& vector) { return std::sqrt(compute_dot_product(vector, vector)); }

Vertex compute_cross_product(const Vertex& left, const Vertex& right) {
  return {left.y * right.z - left.z * right.y, left.z * right.x - left.x * right.z,
          left.x * right.y - left.y * right.x};
}

}  // namespace

Bounds compute_bounds(const SourceMesh& source) {
  Bounds bounds{source.nodes.front().location, source.nodes.front().location, source.nodes.front().depth};
  for (const auto& [location, depth] : source.nodes) {
    bounds.minimum = {std::min(bounds.minimum.x, location.x), std::min(bounds.minimum.y, location.y)};
    bounds.maximum = {std::max(bounds.maximum.x, location.x), std::max(bounds.maximum.y, location.y)};
    bounds.maximum_depth = std::max(bounds.maximum_depth, depth);
  }
  return bounds;
}

Coordinates Surface::guess_coordinates(const SourceMesh& source) {
  const auto [minimum, maximum, maximum_depth] = compute_bounds(source);
  const bool may_be_degrees = minimum.x >= -360 && maximum.x <= 360 && minimum.y >= -90 && maximum.y <= 90;
  return may_be_degrees ? Coordinates::geographic : Coordinates::cartesian;
}

Surface::Surface(const SourceMesh& source) {
  if (source.coordinates == Coordinates::cartesian) return;
  const auto [minimum, maximum, maximum_depth] = compute_bounds(source);
  const auto describe_problem = [&, minimum = minimum, maximum = maximum](std::string_view problem) {
    return fmt::format("{}: coordinates (x from {} to {}, y from {} to {}) {}", source.name, minimum.x, maximum.x,
                       minimum.y, maximum.y, problem);
  };
  const bool is_automatic = source.coordinates == Coordinates::automatic;
  if (guess_coordinates(source) == Coordinates::cartesian) {
    if (is_automatic) return;
    throw InputError(describe_problem("are not longitudes and latitudes"));
  }
  // A basin in metres that is not much wider than it is deep is not a shallow-water problem.
  if (is_automatic && 4 * maximum_depth < std::max(maximum.x - minimum.x, maximum.y - minimum.y)) {
    throw InputError(describe_problem("may be degrees or metres; pass --coordinates geographic or cartesian"));
  }
  radius_ = earth_radius;
  central_longitude_ = (minimum.x + maximum.x) / 2;
}

Vertex Surface::create_vertex(const SourceNode& node) const {
  if (!is_geographic()) return {node.location.x, node.location.y, 0, node.depth};
  const double longitude = node.location.x * radians_per_degree;
  const double latitude = node.location.y * radians_per_degree;
  return {std::cos(latitude) * std::cos(longitude), std::cos(latitude) * std::sin(longitude), std::sin(latitude),
          node.depth};
}

Location Surface::compute_location(const Vertex& vertex) const {
  if (!is_geographic()) return {vertex.x, vertex.y};
  const double longitude = std::atan2(vertex.y, vertex.x) / radians_per_degree;
  return {central_longitude_ + std::remainder(longitude - central_longitude_, 360),
          std::atan2(vertex.z, std::hypot(vertex.x, vertex.y)) / radians_per_degree};
}

Vertex Surface::project_vertex(const Vertex& vertex) const {
  if (!is_geographic()) return vertex;
  const double scale = radius_ / compute_norm(vertex);
  return {scale * vertex.x, scale * vertex.y, scale * vertex.z, vertex.depth};
}

double Surface::compute_area(const Corners& corners) const {
  const Vertex origin = project_vertex(corners[0]);
  const Vertex normal = compute_cross_product(subtract_vectors(project_vertex(corners[1]), origin),
                                              subtract_vectors(project_vertex(corners[2]), origin));
  return (is_geographic() ? compute_dot_product(normal, origin) / radius_ : normal.z) / 2;
}

double Surface::compute_distance(const Vertex& first, const Vertex& second) const {
  return compute_norm(subtract_vectors(project_vertex(first), project_vertex(second)));
}

double Surface::compute_perimeter(const Corners& corners) const {
  return compute_distance(corners[0], corners[1]) + compute_distance(corners[1], corners[2]) +
         compute_distance(corners[2], corners[0]);
}

Cell Surface::compute_cell(const Corners& corners) const {
  const double area = compute_area(corners);
  const Vertex centroid = project_vertex(compute_centroid(corners));
  Cell cell{.area = static_cast<float>(area), .bed = static_cast<float>(-centroid.depth)};
  if (is_geographic()) {
    const double axis_distance =
        std::max(compute_norm({centroid.x, centroid.y}), std::sqrt(area));  // Finite at a pole.
    cell.coriolis = static_cast<float>(2 * earth_angular_velocity * centroid.z / radius_);
    cell.curvature = static_cast<float>(centroid.z / axis_distance / radius_);
  }
  return cell;
}

SideShape Surface::compute_side_shape(const Vertex& start, const Vertex& end) const {
  const Vertex first = project_vertex(start);
  const Vertex second = project_vertex(end);
  Vertex direction = subtract_vectors(second, first);
  const double length = compute_norm(direction);
  if (is_geographic()) {
    const Vertex up{first.x + second.x, first.y + second.y, first.z + second.z};
    const Vertex east = up.x == 0 && up.y == 0 ? Vertex{0, 1} : Vertex{-up.y, up.x};
    const Vertex north = compute_cross_product(up, east);
    direction = {compute_dot_product(direction, east) / compute_norm(east),
                 compute_dot_product(direction, north) / compute_norm(north)};
  }
  return {.normal_x = static_cast<float>(direction.y / length),
          .normal_y = static_cast<float>(-direction.x / length),
          .length = static_cast<float>(length)};
}

Vertex Surface::compute_right_normal(const Vertex& start, const Vertex& end) const {
  return compute_cross_product(subtract_vectors(end, start), is_geographic() ? start : Vertex{0, 0, 1});
}

}  // namespace coastal::mesh
