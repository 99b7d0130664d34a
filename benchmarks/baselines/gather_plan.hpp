#pragma once

#include <functional>
#include <map>
#include <span>
#include <vector>

#include "baselines/communicator.hpp"
#include "dunmere/grid.hpp"

namespace bench::dunmere {

/// One node's tiles of a field.
struct LocalField {
  reprise::IndexRange tiles{};
  std::size_t tile_size = 0;
  std::vector<double> values;

  std::span<double> get_tile(std::size_t tile) { return {&values[(tile - tiles.begin) * tile_size], tile_size}; }
};

/// A field, and the buffer that receives its gathered cells.
struct Gather {
  LocalField* field = nullptr;
  std::vector<double>* buffer = nullptr;
};

/// Copies cells of any tile to the nodes of the tasks that read them, with one message for each peer.
class GatherPlan {
 public:
  /// Reader `i` runs at the home of tile `i` of `reader_count`, and reads `get_segments(i)`.
  GatherPlan(Communicator& communicator, Channel channel, std::uint32_t tile_count, std::uint32_t reader_count,
             const std::function<Segments(std::uint32_t)>& get_segments);

  [[nodiscard]] reprise::IndexRange get_local_readers() const { return readers_; }
  [[nodiscard]] bool has_remote_cells(std::size_t reader) const { return has_remote_cells_[reader - readers_.begin]; }
  [[nodiscard]] std::vector<double> create_buffer() const { return std::vector<double>(offsets_.back()); }
  [[nodiscard]] std::span<const double> get_cells(const std::vector<double>& buffer, std::size_t reader) const;

  /// Sends and copies this node's cells. The fields may change afterwards.
  void start_gathers(std::vector<Gather> gathers);
  /// Waits for the other nodes' cells. Does nothing if no gather is in progress.
  void finish_gathers();

 private:
  struct Copy {
    Segment segment;
    std::size_t offset;  ///< In the buffer.
  };

  Communicator& communicator_;
  Channel channel_;
  reprise::IndexRange readers_;
  std::vector<std::size_t> offsets_{0};
  std::vector<bool> has_remote_cells_;
  std::vector<Copy> local_copies_;
  std::map<std::uint32_t, Segments> sends_;
  std::map<std::uint32_t, std::vector<Copy>> receives_;
  std::vector<Gather> active_gathers_;
  Message message_;
};

}  // namespace bench::dunmere
