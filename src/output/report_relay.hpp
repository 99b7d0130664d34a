#pragma once

#include <span>
#include <vector>

#include "checkpoint/replicated_store.hpp"
#include "output/output_context.hpp"
#include "output/output_record.hpp"

namespace reprise::output {

class OutputPublisher;

/// Passes the reports of a node's subtree on to its parent, or on node 0 to the publisher. Reports that arrive at about
/// the same time share a message, so no node handles a message for every other one. Thread-safe.
class ReportRelay {
 public:
  /// `publisher` is null except on node 0. `on_flushed` runs on a background thread, once for each start_flush().
  ReportRelay(OutputContext& context, OutputPublisher* publisher, std::function<void()> on_flushed);

  /// Reports are only queued before this call.
  void start_forwarding();
  /// Blocks while the queue is full.
  void add_reports(std::vector<storage::OutputReport> reports);
  /// Blocks until the publisher has processed the reports that were added here.
  void wait_for_publisher();
  /// Blocks until the reports that were added here or posted by a child are passed on. `store` is the caller's.
  void drain_reports(storage::ReplicatedStore& store);
  /// Once all nodes have called this, node 0 publishes all that they have reported.
  void start_flush();
  void cancel();

 private:
  struct Message {
    enum class Kind : std::uint8_t { reports, flush, drain };
    Kind kind = Kind::reports;
    std::vector<storage::OutputReport> reports{};
    std::uint32_t waiting_node_index = 0;  ///< The sender, if it waits for an acknowledgement. Otherwise 0.
    static auto get_fields(auto& self) { return std::tie(self.kind, self.reports, self.waiting_node_index); }
  };

  void handle_message(Message message);
  void forward_reports();
  /// Waits for the parent's message of `topic`, unless this is node 0, and passes it on to `children`.
  void relay_downward(const char* topic, std::span<const std::uint32_t> children);
  void complete_flush();
  /// Requires the lock.
  void wait_until(const std::function<bool()>& is_ready);

  OutputContext& context_;
  OutputPublisher* publisher_;
  std::function<void()> on_flushed_;
  const std::vector<std::uint32_t> children_;
  storage::ReplicatedStore store_;
  std::optional<storage::ReplicatedStore> receiving_store_;

  // Guarded by monitor_.
  std::unique_ptr<Monitor> monitor_;
  std::vector<storage::OutputReport> reports_;
  std::size_t queued_weight_ = 0;  ///< Of reports_.
  std::uint64_t added_count_ = 0;
  std::uint64_t forwarded_count_ = 0;
  std::uint64_t awaited_count_ = 0;  ///< The added_count_ at the last wait_for_publisher().
  std::uint64_t acknowledged_count_ = 0;
  std::vector<std::uint32_t> waiting_children_;
  std::size_t flush_count_ = 0;  ///< Among this node and its children.
  bool is_draining_ = false;
  bool is_cancelled_ = false;

  storage::JobQueue forwarding_thread_;
  std::optional<storage::JobQueue> receiving_thread_;
};

}  // namespace reprise::output
