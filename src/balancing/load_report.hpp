// What the nodes measure in one window, which is an interval of stream positions.
#pragma once

#include <cstdint>
#include <functional>
#include <vector>

namespace reprise {

/// A tile of all partitions with one tile count.
using TileId = std::uint64_t;

constexpr TileId get_tile_id(std::uint64_t tile, std::uint64_t tile_count) { return tile_count << 32 | tile; }
constexpr std::uint32_t get_tile_index(TileId id) { return static_cast<std::uint32_t>(id); }
constexpr std::uint32_t get_tile_count(TileId id) { return static_cast<std::uint32_t>(id >> 32); }

/// A transfer costs as much as this many further bytes. The sum of both is its volume.
inline constexpr float transfer_overhead_bytes = 2048;

/// The tasks that ran at the home of `tile` in one phase. A phase is a part of the stream between two blocking waits.
struct TileLoad {
  TileId tile = 0;
  std::uint32_t phase = 0;
  std::uint32_t sample_count = 0;
  float task_count = 0;
  float seconds = 0;  ///< Of all `task_count` tasks. Unknown if `sample_count` is 0.
};

/// The accesses of the tasks of `tile` to the elements of `other_tile`.
struct TileTraffic {
  TileId tile = 0;
  TileId other_tile = 0;
  float access_count = 0;
  float volume = 0;
};

struct NodeTotals {
  std::uint32_t node = 0;
  std::uint32_t worker_count = 1;
  float elapsed_seconds = 0;
  float overhead_seconds = 0;    ///< Neither idle nor in a task, summed over the workers.
  float message_seconds = 0;     ///< The part of that which is spent on messages.
  float busy_seconds = 0;        ///< Not idle, summed over the workers.
  float round_trip_seconds = 0;  ///< The mean over its frames; 0 unless the network has a high latency.
  // See MachineTimes. 0 unless the node uses sockets.
  float machine_busy_seconds = 0;
  float machine_steal_seconds = 0;
};

struct NodeLoad : NodeTotals {
  std::vector<TileLoad> tiles{};
  std::vector<TileTraffic> traffic{};  ///< Measured in some windows only.
};

struct LoadWindow {
  std::uint64_t position_count = 0;
  double elapsed_seconds = 0;
  std::vector<NodeLoad> nodes{};  ///< By node index.
  std::uint64_t critical_reduction_count = 0;
};

/// Removes the tiles whose tile count satisfies `is_removed`. Their tasks become overhead of their nodes.
void remove_tile_counts(LoadWindow& window, const std::function<bool(std::uint32_t)>& is_removed);

}  // namespace reprise
