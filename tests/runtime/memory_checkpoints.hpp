// Checkpoint storage in memory. It keeps every checkpoint, and checks that the runtime follows the service's contract.
#pragma once

#include <deque>
#include <map>
#include <mutex>
#include <set>

#include "runtime/harness.hpp"

namespace reprise::testing {

struct MemoryCheckpoint {
  ResumePoint point;
  std::map<TileKey, std::string> tiles;
  std::set<TileKey> reused_tiles;  ///< Those of `tiles` that had no snapshot.
  std::string log;
};

/// Serves one run.
class MemoryCheckpointStore {
 public:
  using Request = CheckpointService::Request;

  /// `resumed_checkpoint`, if not null, must outlive the run.
  explicit MemoryCheckpointStore(const MemoryCheckpoint* resumed_checkpoint = nullptr);

  /// As run_cluster(), with this store as every node's CheckpointService.
  ClusterResult run(ClusterConfig config, const Program& program);
  /// Makes this store the CheckpointService of `context`. Thread-safe.
  void add_node(NodeContext& context);
  /// Every later poll returns `request`. Thread-safe.
  void set_request(Request request);
  /// Thread-safe.
  std::size_t count_acknowledged();
  /// Call it after the run.
  [[nodiscard]] const MemoryCheckpoint& get_checkpoint(std::size_t index) const { return checkpoints_.at(index); }

 private:
  class Service;

  const MemoryCheckpoint* resumed_checkpoint_;
  std::mutex mutex_;
  Request request_ = Request::none;
  std::string log_;
  std::deque<MemoryCheckpoint> checkpoints_;
  std::size_t acknowledged_count_ = 0;
  std::uint32_t finished_node_count_ = 0;  ///< Of the checkpoint in progress.
  std::vector<std::shared_ptr<Transport>> transports_;
};

}  // namespace reprise::testing
