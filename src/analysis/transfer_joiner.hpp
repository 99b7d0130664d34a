#pragma once

#include <absl/container/flat_hash_map.h>

#include <vector>

#include "analysis/recording.hpp"

namespace reprise {

/// Collects the messages that share an operation because they have the same dependences on this node: the sends of one
/// version of a tile, and the receives of one access. Each keeps its own name, so the peer may group them otherwise.
class TransferJoiner {
 public:
  /// A send that reads the whole tile, so any slice can join it until the tile is written.
  struct OpenSend {
    std::size_t operation;
    std::uint32_t write_count;  ///< The Analyzer's logged writes before it.
  };

  /// A large message keeps its operation unfinished while the transport copies it.
  static bool may_join(const TileSlice& slice) { return slice.byte_count < min_large_payload_bytes; }
  /// The slice of all elements of the tile of `slice`, whose home is this node.
  static const TileSlice& get_whole_slice(const TileSlice& slice);

  void reset() {
    parts_.clear();
    if (!open_sends_.empty()) open_sends_.clear();
  }
  void add_part(std::size_t operation, TransferPart part) { parts_.emplace_back(operation, part); }
  void open_send(const Tile& tile, OpenSend send) { open_sends_[&tile] = send; }
  /// The last one of `tile`, or null.
  [[nodiscard]] const OpenSend* find_open_send(const Tile& tile) const {
    const auto entry = open_sends_.find(&tile);
    return entry != open_sends_.end() ? &entry->second : nullptr;
  }
  /// Stores the parts in `recording`, whose operations they refer to.
  void store_parts(Recording& recording) const;

 private:
  std::vector<std::pair<std::size_t, TransferPart>> parts_;
  absl::flat_hash_map<const Tile*, OpenSend> open_sends_;
};

}  // namespace reprise
