// The nodes and faces of the whole mesh, with each node once. The inner nodes of each tile come first, and then the
// nodes on the borders of tiles, which one task merges.
#pragma once

#include <vector>

#include "io/ugrid.hpp"

namespace coastal::io {

class ConnectedTopology {
 public:
  /// Blocks.
  ConnectedTopology(reprise::Runtime& runtime, const MeshFields& mesh, std::vector<CornerIndices> patch_corners);

  /// The inner nodes of each tile, and one tile for all border nodes.
  [[nodiscard]] const reprise::Partition& get_node_tiles() const { return node_tiles_; }
  /// `node_x` and `node_y` have the tiles of get_node_tiles().
  void write_topology(reprise::Field<FaceNodes> face_nodes, reprise::Field<double> node_x,
                      reprise::Field<double> node_y);

 private:
  /// Returns a new field with the border nodes of each tile.
  reprise::Field<Location> list_border_nodes();

  reprise::Runtime& runtime_;
  const MeshFields& mesh_;
  std::vector<CornerIndices> patch_corners_;
  reprise::Partition border_tiles_;
  reprise::Partition node_tiles_;
  reprise::SubsetList inner_tiles_;
  std::vector<int> first_nodes_;  ///< Of each tile of `node_tiles_`.
};

}  // namespace coastal::io
