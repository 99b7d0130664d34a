#pragma once

#include <functional>

#include "engine/stream_barrier.hpp"

namespace reprise {

/// One completed migration. It is equal on all nodes.
struct MigrationRecord {
  std::uint64_t version = 0;        ///< Of the new tile map.
  std::uint64_t task_position = 0;  ///< Tasks launched before the map took effect.
  std::uint64_t tile_count = 0;     ///< A tile counts once, however many fields have it.
  std::uint64_t bytes = 0;
  /// The longest that a node took to apply the map, plus the time from the end of all nodes' earlier operations to the
  /// end of the transfers. It leaves out the analysis of later launches.
  Duration duration{0};
};

/// Changes the tile map during a run. The nodes agree on a candidate, at which the tiles that move become ordinary
/// transfers: no node drains its operations. A migration takes no stream position, and changes no digest.
class Migrator {
 public:
  using CompletionHandler = std::function<void(const MigrationRecord&)>;

  Migrator(Stream& stream, Engine& engine);

  /// On node 0, unless a migration is in progress or the program is ending.
  [[nodiscard]] bool can_propose() const {
    return stream_.layout.node_index == 0 && !barrier_.is_pending() && open_count_ == 0 && !is_closed_;
  }
  /// Starts a migration from Stream::tile_map to `target`, whose version is ignored. Does not block, so a tick may call
  /// it. Returns false, and does nothing, unless can_propose() and some tile has another home in `target`.
  bool propose_tile_map(const TileMap& target);
  /// `handler` is called on every node once all tiles have arrived.
  void set_completion_handler(CompletionHandler handler) { on_completion_ = std::move(handler); }

  /// See StreamBarrier.
  void pass_candidate() {
    if (stream_.context.choose_tile_map) [[unlikely]] {
      apply_scripted_placement();
    }
    if (barrier_.pass_candidate()) [[unlikely]] {
      start_migration();
    }
  }
  /// Refuses further proposals, and blocks until no other node waits for this one to agree on a candidate.
  void close();

 private:
  void apply_scripted_placement();
  void start_migration();
  void finish_migration(const MigrationRecord& record);

  Stream& stream_;
  Engine& engine_;
  StreamBarrier barrier_;
  CompletionHandler on_completion_;
  std::uint32_t open_count_ = 0;  ///< Migrations that have started here, and whose completion has not arrived.
  bool is_closed_ = false;
};

}  // namespace reprise
