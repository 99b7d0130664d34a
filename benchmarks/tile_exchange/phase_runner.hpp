#pragma once

#include <atomic>
#include <condition_variable>
#include <queue>
#include <tuple>

#include "tile_exchange/peer_sockets.hpp"
#include "tile_exchange/variant.hpp"

namespace reprise::tile_exchange {

/// Runs the steps of one variant at a time. A tile's step needs the previous one of its local neighbours, the frames
/// of `lag` steps earlier, and the previous step's reduction if the variant has one.
class PhaseRunner {
 public:
  PhaseRunner(PeerSockets& sockets, ReductionPattern barrier_pattern)
      : sockets_(sockets), barrier_pattern_(std::move(barrier_pattern)) {}

  /// Returns after a barrier among all nodes. The calling thread receives the frames.
  void run_phase(const Variant& variant);
  /// Returns all nodes, by ascending `score`.
  std::vector<std::uint32_t> rank_nodes(NodeLayout layout, std::uint32_t score);

 private:
  using Lock = std::unique_lock<std::mutex>;
  using ReadyTask = std::tuple<std::uint32_t, bool, std::uint32_t>;  ///< The step, whether it is interior, the tile.

  void run_worker(bool should_spin);
  void finish_task(std::uint32_t tile);
  void receive_frame(std::uint32_t source, FrameHeader header);
  void queue_if_ready(std::uint32_t tile);
  void advance_reductions();
  /// Releases `lock` meanwhile.
  void send_frames(Lock& lock);

  PeerSockets& sockets_;
  ReductionPattern barrier_pattern_;

  std::mutex mutex_;
  std::condition_variable has_task_;
  const Variant* variant_ = nullptr;
  std::uint32_t phase_ = 0;
  std::vector<std::uint32_t> finished_counts_;  ///< Steps, by tile.
  std::vector<bool> is_queued_;                 ///< By tile. It includes a running task.
  std::priority_queue<ReadyTask, std::vector<ReadyTask>, std::greater<>> ready_tasks_;
  std::atomic<std::size_t> ready_count_ = 0;
  std::atomic<bool> is_finished_ = false;
  std::map<std::uint32_t, std::uint32_t> sent_counts_;                                ///< Halos, by peer.
  std::map<std::pair<std::uint32_t, std::uint32_t>, std::uint32_t> received_counts_;  ///< By phase and peer.
  std::map<std::tuple<std::uint32_t, std::uint32_t, std::uint32_t>, std::size_t>
      arrival_counts_;                                           ///< Phase, step, stage.
  std::vector<std::pair<std::uint32_t, std::uint32_t>> scores_;  ///< With their nodes.
  std::uint32_t reduced_count_ = 0;  ///< Steps. The barrier is the reduction of the step `step_count`.
  std::uint32_t stage_ = 0;
  bool has_sent_stage_ = false;
  std::vector<std::pair<std::uint32_t, FrameHeader>> outgoing_frames_;
};

}  // namespace reprise::tile_exchange
