#pragma once

#include <cstdint>
#include <functional>
#include <string>

#include "mesh/source_mesh.hpp"

namespace coastal::mesh {

/// A mesh that every node identifies and few nodes load.
struct MeshInput {
  std::string name;
  std::uint64_t digest = 0;  ///< Differs if `load` would return a different mesh.
  std::function<SourceMesh()> load;
  bool is_small = true;  ///< Whether several nodes may load it.
};

/// Hashes the file in constant memory; only a pipe is kept whole. Throws InputError if `path` cannot be read. `load`
/// throws InputError if the file is malformed or has changed since, or has unsupported boundaries that may not be
/// closed.
MeshInput open_mesh_file(const std::string& path, Coordinates coordinates, bool should_close_flux_boundaries);
MeshInput create_mesh_input(SourceMesh source);

}  // namespace coastal::mesh
