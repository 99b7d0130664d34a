// Geometry on the plane or the sphere.
#pragma once

#include <array>

#include "common/fields.hpp"
#include "mesh/source_mesh.hpp"

namespace coastal::mesh {

inline constexpr double earth_radius = 6'371'000;

/// On the plane, z is 0. On the sphere, (x, y, z) is a direction from the centre, of any length, so linear
/// interpolation follows great circles and the antimeridian is not special.
struct Vertex {
  double x = 0;
  double y = 0;
  double z = 0;
  double depth = 0;
};
using Corners = std::array<Vertex, 3>;

class Surface {
 public:
  Surface() = default;  ///< The plane.
  /// Throws InputError if the coordinate system of `source` is ambiguous or contradicts its coordinates.
  explicit Surface(const SourceMesh& source);
  /// Never Coordinates::automatic. Coordinates that could be degrees are assumed to be.
  static Coordinates guess_coordinates(const SourceMesh& source);

  [[nodiscard]] bool is_geographic() const { return radius_ != 0; }
  [[nodiscard]] Vertex create_vertex(const SourceNode& node) const;
  [[nodiscard]] Location compute_location(const Vertex& vertex) const;
  /// Positive if the corners are counter-clockwise.
  [[nodiscard]] double compute_area(const Corners& corners) const;
  [[nodiscard]] double compute_distance(const Vertex& first, const Vertex& second) const;
  [[nodiscard]] double compute_perimeter(const Corners& corners) const;
  [[nodiscard]] Cell compute_cell(const Corners& corners) const;
  /// The normal points to the right of the direction of travel. Swapping the ends negates it exactly.
  [[nodiscard]] SideShape compute_side_shape(const Vertex& start, const Vertex& end) const;
  /// The vector from `start` to `end`, turned to the right by 90 degrees. Both are results of create_vertex().
  [[nodiscard]] Vertex compute_right_normal(const Vertex& start, const Vertex& end) const;

 private:
  [[nodiscard]] Vertex project_vertex(const Vertex& vertex) const;

  double radius_ = 0;  ///< 0 for the plane.
  double central_longitude_ = 0;
};

/// The weighted mean of `corners`. With a zero weight, the result does not depend on the order of the corners.
inline Vertex interpolate_vertex(const Corners& corners, double first, double second, double third) {
  const auto combine = [&](double Vertex::*member) {
    return first * corners[0].*member + second * corners[1].*member + third * corners[2].*member;
  };
  return {combine(&Vertex::x), combine(&Vertex::y), combine(&Vertex::z), combine(&Vertex::depth)};
}

inline Vertex compute_centroid(const Corners& corners) {
  return interpolate_vertex(corners, 1.0 / 3, 1.0 / 3, 1.0 / 3);
}

struct Bounds {
  Location minimum;
  Location maximum;
  double maximum_depth = 0;
};
Bounds compute_bounds(const SourceMesh& source);

}  // namespace coastal::mesh
