#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "engine/engine.hpp"
#include "stream/size_estimate.hpp"

namespace reprise {

/// Moves the values of futures between the nodes of one epoch.
class FutureRouter {
 public:
  FutureRouter(Stream& stream, Engine& engine) : stream_(stream), engine_(engine) {}

  /// Sends the value of `future` from its owner to the node `destination`, at most once.
  void route_future(FutureState& future, std::uint32_t destination, MessageKey key);
  /// Starts to send the value of `future` to all nodes.
  void start_replication(FutureState& future);
  /// Compares the digests of all nodes, as a replication of no value.
  void start_verification();
  /// Starts to reduce `futures` into `result` on all nodes, or to gather them if there is no `reduction`.
  void start_combination(std::optional<Reduction> reduction, std::span<detail::FutureHeader* const> futures,
                         FutureState& result);
  /// An owner has its value early, but the program may see it only after the nodes have compared their digests.
  [[nodiscard]] bool has_open_replications() const { return open_replication_count_ != 0; }

 private:
  /// Blocks until `request` fits into the window of bytes beside the open gathers.
  void limit_open_gathers(Collectives::Request& request);

  Stream& stream_;
  Engine& engine_;
  std::shared_ptr<SizeEstimate> gather_size_ = std::make_shared<SizeEstimate>();  ///< Each open gather shares it.
  std::uint64_t open_replication_count_ = 0;
};

}  // namespace reprise
