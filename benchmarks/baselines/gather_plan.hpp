#pragma once

#include <functional>
#include <map>
#include <span>
#include <vector>

#include "baselines/communicator.hpp"
#include "baselines/static_placement.hpp"

namespace bench::dunmere {

/// The cells of each tile of a field. The tiles of other nodes are empty.
using LocalField = std::vector<std::vector<double>>;

/// A field, and the buffer that receives its gathered cells.
struct Gather {
  LocalField* field = nullptr;
  std::vector<double>* buffer = nullptr;
  /// If set, only the tiles in `min_state` or above have changed since the buffer was last filled.
  std::shared_ptr<const TileStates> states{};
  TileState min_state = TileState::wet;

  [[nodiscard]] bool has_changed(const Segment& segment) const {
    return !states || (*states)[segment.tile] >= min_state;
  }
};

/// Copies cells of any tile to the nodes of the tasks that read them, with at most one message for each peer.
class GatherPlan {
 public:
  /// Reader `i` runs on node `reader_homes[i]`, and reads `get_segments(i)`.
  GatherPlan(Communicator& communicator, Channel channel, const Homes& tile_homes, const Homes& reader_homes,
             const std::function<Segments(std::uint32_t)>& get_segments);

  [[nodiscard]] const std::vector<std::uint32_t>& get_local_readers() const { return readers_; }
  [[nodiscard]] bool has_remote_cells(std::size_t reader) const { return has_remote_cells_[reader]; }
  [[nodiscard]] std::vector<double> create_buffer() const { return std::vector<double>(offsets_.back()); }
  [[nodiscard]] std::span<const double> get_cells(const std::vector<double>& buffer, std::size_t reader) const {
    return std::span(buffer).subspan(offsets_[reader], offsets_[reader + 1] - offsets_[reader]);
  }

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
  std::vector<std::uint32_t> readers_;
  std::vector<std::size_t> offsets_{0};
  std::vector<bool> has_remote_cells_;
  std::vector<Copy> local_copies_;
  std::map<std::uint32_t, Segments> sends_;
  std::map<std::uint32_t, std::vector<Copy>> receives_;
  std::vector<Gather> active_gathers_;
  Message message_;
};

}  // namespace bench::dunmere
