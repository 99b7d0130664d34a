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

enum class OpenBoundary { tide, river };

/// What a mesh file does not say.
struct FileOptions {
  Coordinates coordinates = Coordinates::automatic;
  bool should_close_flux_boundaries = false;
  std::vector<OpenBoundary> open_boundaries{};  ///< For each open segment. If empty, all have the tide.
};

/// Hashes the file in constant memory; only a pipe is kept whole. Throws InputError if `path` cannot be read. `load`
/// throws InputError if the file is malformed or has changed since, or has unsupported boundaries that may not be
/// closed.
MeshInput open_mesh_file(const std::string& path, const FileOptions& options);
MeshInput create_mesh_input(SourceMesh source);

}  // namespace coastal::mesh
