#pragma once

#include "common/fields.hpp"
#include "mesh/surface.hpp"
#include "mesh/tiling.hpp"

namespace coastal::mesh {

/// Creates the mesh fields and issues the tasks that fill them.
MeshFields create_mesh_fields(reprise::Runtime& runtime, const Tiling& tiling, const Surface& surface);

}  // namespace coastal::mesh
