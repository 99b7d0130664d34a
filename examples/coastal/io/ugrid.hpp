// The content of a snapshot under the CF and UGRID conventions, whatever its file format.
#pragma once

#include <span>
#include <string>
#include <vector>

#include "common/fields.hpp"

namespace coastal::io {

using CornerIndices = std::array<std::uint32_t, 3>;
using FaceNodes = std::array<int, 3>;

inline constexpr float fill_value = -9999;
/// The depth, which alone has no time dimension, the elevation, two velocities and the tracers.
inline constexpr std::size_t face_variable_count = 4 + tracer_count;

/// The distinct nodes of a run of patches, which repeat the nodes on their sides.
struct MergedNodes {
  std::vector<double> x;
  std::vector<double> y;
  std::vector<int> indices;  ///< Of each node of the patches.
};
MergedNodes merge_nodes(reprise::Read<Location> nodes);

/// `origins` are those of whole tiles. `first_index` is added to the indices of `nodes`.
void compute_face_nodes(const MergedNodes& nodes, int first_index, reprise::Read<CornerIndices> patch_corners,
                        reprise::Read<std::uint32_t> origins, std::span<FaceNodes> face_nodes);
void compute_face_values(std::size_t variable, reprise::Read<Flow> flow, reprise::Read<TracerMasses> masses,
                         reprise::Read<Cell> cells, reprise::Write<float> values);

const char* get_face_variable_name(std::size_t variable);
std::vector<std::string> get_face_dimensions(std::size_t variable);
reprise::Attributes describe_face_variable(std::size_t variable);
reprise::Attributes describe_coordinate(bool is_x, bool is_geographic);
reprise::Attributes describe_time(std::string_view units);
reprise::Attributes describe_face_nodes();
reprise::Attributes describe_mesh();
reprise::Attributes describe_snapshot();

}  // namespace coastal::io
