// The mesh library: builds the distributed geometry and tracks which tiles are wet.
#pragma once

#include <cstddef>
#include <cstdint>
#include <vector>

#include "common/fields.hpp"
#include "mesh/source_mesh.hpp"

namespace coastal::mesh {

struct Options {
  std::uint32_t refinement_level = 0;  ///< Each level splits every triangle into four.
  std::size_t tile_count = 0;          ///< 0 derives it from the triangle count.
  std::vector<Location> stations{};    ///< If empty, three points of the transect are used.
};

struct Mesh {
  MeshFields fields;
  std::vector<Probe> stations;
  std::vector<Probe> transect;  ///< Along the diagonal of the bounding box.
};

/// Every node partitions the coarse mesh; tasks build the refined geometry of each tile at its home.
Mesh create_mesh(reprise::Runtime& runtime, const SourceMesh& source, const Options& options);

/// Recomputes MeshFields::is_tile_wet. The other libraries skip the arithmetic of dry tiles.
void update_wet_tiles(reprise::Runtime& runtime, const MeshFields& mesh, reprise::Field<Flow> flow);

struct Summary {
  std::size_t node_count = 0;
  std::size_t triangle_count = 0;
  double maximum_depth = 0;
};

/// Validates `source` and describes its refinement. The coordinate system may be ambiguous.
Summary check_mesh(SourceMesh source, std::uint32_t refinement_level);

}  // namespace coastal::mesh
