#pragma once

#include <cstddef>
#include <span>

#include "mesh/triangles.hpp"

namespace coastal::mesh {

/// Throws InputError if two triangles overlap, or if they touch along an edge whose nodes they do not share and that is
/// in no land boundary. `mesh` has its neighbours, but no structures yet. `line_numbers` has an entry for each
/// triangle. For n triangles and b boundary edges, this takes O(n log b) time and O(b) memory.
void check_conformity(const TriangleMesh& mesh, const Surface& surface, std::span<const std::size_t> line_numbers,
                      const SourceMesh& source);

}  // namespace coastal::mesh
