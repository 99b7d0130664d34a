#pragma once

#include <algorithm>

#include "checkpoint/storage_channel.hpp"

namespace reprise::storage {

/// Executes Operation::forward. For one thread, except as in StorageChannel.
class RequestForwarder {
 public:
  /// `options` must outlive this object. See FailoverOptions for `is_live`.
  RequestForwarder(Platform& platform, const StorageServerOptions& options, std::function<bool(NodeId)> is_live)
      : clock_(platform.get_clock()),
        all_nodes_(options.all_nodes),
        channel_(platform, options.credentials, request_timeout,
                 {.is_live = [this, is_live = std::move(is_live)](
                                 NodeId id) { return is_live(id) || clock_.get_time() < non_member_deadline_; },
                  .self = options.id}) {}

  /// `peers` are the live agents, which need not include `server_id`.
  Reply forward_request(std::span<const StoragePeer> peers, NodeId server_id, std::string_view frame,
                        Duration arrival_time) {
    const Request request = decode_request(frame);
    if (const auto server = std::ranges::find(peers, server_id, &StoragePeer::id); server != peers.end())
      return channel_.call(*server, request, frame);
    // A copy on a node outside the epoch must not count for a checkpoint.
    if (server_id >= all_nodes_.size() || request.operation >= Operation::check_epoch) return {false, "not running"};
    non_member_deadline_ = arrival_time + non_member_timeout;
    if (clock_.get_time() >= non_member_deadline_) return {false, "not running"};
    return channel_.call(all_nodes_[server_id], request, frame);
  }
  void cancel() { channel_.cancel(); }

 private:
  static constexpr Duration request_timeout = std::chrono::seconds(10);
  /// A node outside the epoch has usually failed.
  static constexpr Duration non_member_timeout = std::chrono::seconds(2);

  Clock& clock_;
  std::span<const StoragePeer> all_nodes_;
  Duration non_member_deadline_{0};
  StorageChannel channel_;
};

}  // namespace reprise::storage
