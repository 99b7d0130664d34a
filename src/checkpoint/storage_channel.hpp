#pragma once

#include <atomic>
#include <functional>
#include <map>
#include <random>
#include <span>
#include <string_view>
#include <utility>
#include <vector>

#include "checkpoint/protocol.hpp"
#include "network/endpoint.hpp"

namespace reprise::storage {

/// Thrown by a blocking call after cancel(), to unwind a background thread.
struct Cancelled {};

/// When a request ends before the request timeout.
struct FailoverOptions {
  /// Whether a node is still a live agent. Called about twice a second for each overdue reply.
  std::function<bool(NodeId)> is_live;
  /// A transfer of copies that takes this long fails, and its server is avoided.
  Duration transfer_timeout = no_timeout;
  NodeId self = any_node;         ///< Exempt from `transfer_timeout`.
  NodeId coordinator = any_node;  ///< It reaches every spare, so it is the likeliest node to reach across a cut.
};

/// Blocking requests to storage servers, for one thread. Only cancel() and set_interrupted() are thread-safe.
class StorageChannel {
 public:
  using ReplyValidator = std::function<bool(std::string_view data)>;

  StorageChannel(Platform& platform, const Credentials& credentials, Duration request_timeout,
                 FailoverOptions failover = {});

  /// Sends one request to distinct `servers` concurrently. A timeout, a lost connection, an unreachable machine or a
  /// node that has left the run is a failed reply. Operation::receive_message has no timeout.
  std::vector<Reply> call_all(std::span<const StoragePeer> servers, const Request& request, std::string_view data = {});
  Reply call(const StoragePeer& server, const Request& request, std::string_view data = {});
  /// Sends a read of `request.pack` to one of `peers` after another, until a reply passes `is_valid`: first the node
  /// `self` if it is a likely source, then the pack's holders, then all others, since directories may have moved
  /// between nodes. Last, one of `forwarders` asks one holder that is not among `peers` or does not answer; repeated
  /// calls try all such routes. A failed reply names the pack and the state of each holder.
  Reply search_copies(std::span<const StoragePeer> peers, NodeId self, const Request& request,
                      const ReplyValidator& is_valid, std::span<const StoragePeer> forwarders = {});
  /// Makes search_copies() begin with the holder that it would otherwise ask last.
  void reverse_search_order() { is_search_reversed_ = true; }
  /// Sends a further read to the server whose reply a ReplyValidator is given, on the same route.
  Reply call_source(const Request& request);
  /// Whether the server was recently slow or unreachable. Use it only if no other one will do.
  [[nodiscard]] bool is_avoided(NodeId id) const;

  /// The servers whose machines did not answer or refused their latest request since the previous call, and the causes.
  std::map<NodeId, std::string> take_unreachable_servers() { return std::exchange(unreachable_servers_, {}); }

  void sleep_for(Duration duration);
  void cancel();
  /// While set, the current call and later ones time out at once.
  void set_interrupted(bool is_interrupted);

  /// Sends the uploads and verifications for node `server_id` through `forwarder`, until one of them fails.
  void set_forwarder(NodeId server_id, const StoragePeer& forwarder) { forwarders_[server_id] = forwarder; }

 private:
  struct Route {
    StoragePeer server;
    std::optional<NodeId> holder{};  ///< Set if `server` forwards the request to this node.
  };

  struct OpenConnection {
    ConnectionId id = 0;
    std::uint64_t use_index = 0;  ///< `use_count_` at its latest request.
  };

  /// Fails unless the reply passes `is_valid`.
  Reply read_copy(const Route& route, const Request& request, const ReplyValidator& is_valid);
  /// The holders of `pack` that are not among `peers`, or are avoided.
  [[nodiscard]] std::vector<NodeId> list_unreachable_holders(std::span<const StoragePeer> peers,
                                                             const Pack& pack) const;
  std::vector<Reply> call_directly(std::span<const StoragePeer> servers, const Request& request, std::string_view data);
  [[nodiscard]] Duration get_timeout(NodeId server_id, Operation operation) const;
  void avoid_server(NodeId id);
  /// Returns the next reply or loss of a connection, or nothing at `deadline`.
  std::optional<ConnectionEvent> receive_until(Duration deadline);
  ConnectionId get_connection(const StoragePeer& server);
  void close_connection(ConnectionId connection);
  void close_idle_connections();

  Clock& clock_;
  Duration request_timeout_;
  FailoverOptions failover_;
  Endpoint endpoint_;
  std::map<NodeId, Duration> avoidance_end_times_;
  std::map<NodeId, std::string> unreachable_servers_;
  std::map<NodeId, StoragePeer> forwarders_;
  std::map<std::pair<NodeId, Address>, OpenConnection> connections_;
  std::uint64_t use_count_ = 0;
  std::optional<NodeId> last_source_;     ///< The node at which search_copies() last succeeded.
  Route source_route_;                    ///< Of the latest read_copy().
  std::optional<Route> forwarded_route_;  ///< Set if the latest forwarded read has succeeded.
  bool is_search_reversed_ = false;
  Duration next_forwarding_time_{0};
  std::uint64_t forwarding_count_ = 0;
  std::minstd_rand route_generator_{failover_.self + 1};
  std::atomic<bool> is_cancelled_ = false;
  std::atomic<bool> is_interrupted_ = false;
};

}  // namespace reprise::storage
