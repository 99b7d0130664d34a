#pragma once

#include "runtime/harness.hpp"

namespace reprise::testing {

/// A stencil on a ring of tiles. A step is `2 * tile_count` launches: each field in turn is updated from the other.
class Ring {
 public:
  Ring(Node& node, std::size_t tile_count, std::size_t tile_size = 4)
      : tiles(node.runtime.create_partition(tile_count * tile_size, tile_count)),
        fields{node.runtime.create_field<Word>("even", tiles), node.runtime.create_field<Word>("odd", tiles)},
        node_(node) {}

  [[nodiscard]] std::size_t get_step_length() const { return 2 * tiles.get_tile_count(); }

  /// Issues launch `index` of a step.
  void issue_launch(std::size_t index) const {
    const std::size_t tile_count = tiles.get_tile_count();
    const std::size_t tile = index % tile_count;
    const Field<Word> input = fields[index / tile_count];
    const Field<Word> output = fields[1 - index / tile_count];
    node_.runtime.launch<apply_stencil>(input[tiles[(tile + tile_count - 1) % tile_count]],
                                        input[tiles[(tile + 1) % tile_count]], output[tiles[tile]], node_.create_id());
  }
  /// Issues the launches [begin, end) of a step.
  void issue_launches(std::size_t begin, std::size_t end) const {
    for (std::size_t index = begin; index < end; ++index) issue_launch(index);
  }
  void issue_steps(std::size_t step_count) const {
    for (std::size_t step = 0; step < step_count; ++step) issue_launches(0, get_step_length());
  }
  /// The sum of a measure of every tile of the first field.
  [[nodiscard]] Future<double> issue_sum() const {
    Runtime& runtime = node_.runtime;
    return runtime.reduce(Reduction::sum, runtime.launch_index<measure_tile>(tiles.get_tile_count(), fields[0][tiles],
                                                                             node_.create_id()));
  }

  Partition tiles;
  std::array<Field<Word>, 2> fields;

 private:
  Node& node_;
};

}  // namespace reprise::testing
