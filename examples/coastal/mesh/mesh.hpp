// The mesh library: builds the distributed geometry and tracks which tiles are wet.
#pragma once

#include <cstddef>
#include <cstdint>
#include <vector>

#include "common/fields.hpp"
#include "mesh/mesh_input.hpp"
#include "mesh/options.hpp"

namespace coastal::mesh {

struct Mesh {
  MeshFields fields;
  std::vector<Probe> stations;
  std::vector<Probe> transect;  ///< Along the diagonal of the bounding box.
  std::vector<std::string> warnings;
};

/// A few nodes load and partition the coarse mesh, and send each tile's triangles to its home, where a task refines
/// them. Blocks. Throws InputError on every node.
Mesh create_mesh(reprise::Runtime& runtime, const MeshInput& input, const Options& options);

/// Advances MeshFields::dry_step_counts, which the solver resets where water enters. The other libraries skip the
/// arithmetic of dry tiles.
void update_wet_tiles(reprise::Runtime& runtime, const MeshFields& mesh, reprise::Field<Flow> flow);

}  // namespace coastal::mesh
