#include "checkpoint/storage_channel.hpp"

#include <fmt/format.h>

#include <algorithm>

namespace reprise::storage {
namespace {

constexpr std::size_t max_idle_connections = 32;
constexpr Duration reachability_check_interval = std::chrono::milliseconds(500);
/// A server whose machine ignores retransmissions at this many consecutive checks is not awaited any longer.
constexpr std::size_t max_unresponsive_checks = 4;
constexpr Duration avoidance_duration = std::chrono::minutes(1);
/// If this many servers are slow, the others are likely to be slow too, and each gets the full request timeout.
constexpr std::ptrdiff_t max_avoided_server_count = 2;

struct PendingRequest {
  std::size_t server_index = 0;
  Duration deadline{0};
  std::size_t unresponsive_check_count = 0;
};

/// These errors come from a cut link or a firewall, and not from a lack of local resources.
bool is_network_error(std::error_code error) {
  return error == std::errc::host_unreachable || error == std::errc::network_unreachable ||
         error == std::errc::connection_refused || error == std::errc::connection_reset ||
         error == std::errc::timed_out;
}

}  // namespace

StorageChannel::StorageChannel(Platform& platform, const Credentials& credentials, Duration request_timeout,
                               FailoverOptions failover)
    : clock_(platform.get_clock()),
      request_timeout_(request_timeout),
      failover_(std::move(failover)),
      endpoint_(platform, get_storage_credentials(credentials, any_node)) {}

std::vector<Reply> StorageChannel::call_all(std::span<const StoragePeer> servers, const Request& request,
                                            std::string_view data) {
  const bool is_about_copies =
      request.operation == Operation::write_chunk || request.operation == Operation::verify_packs;
  const auto is_forwarded = [&](const StoragePeer& server) {
    return is_about_copies && forwarders_.contains(server.id);
  };
  if (std::ranges::none_of(servers, is_forwarded)) return call_directly(servers, request, data);
  std::vector<Reply> replies;
  for (const StoragePeer& server : servers) {
    if (!is_forwarded(server)) {
      replies.push_back(call_directly({&server, 1}, request, data).front());
      continue;
    }
    const Request envelope{.operation = Operation::forward, .index = server.id};
    replies.push_back(
        call_directly({&forwarders_.at(server.id), 1}, envelope, encode_request(request).append(data)).front());
    if (!replies.back().is_success) forwarders_.erase(server.id);
  }
  return replies;
}

std::vector<Reply> StorageChannel::call_directly(std::span<const StoragePeer> servers, const Request& request,
                                                 std::string_view data) {
  sleep_for(Duration::zero());  // Forgets the connections that were closed while idle.
  close_idle_connections();

  const std::string header = encode_request(request);
  std::map<ConnectionId, PendingRequest> pending;
  for (std::size_t index = 0; index < servers.size(); ++index) {
    const ConnectionId connection = get_connection(servers[index]);
    endpoint_.send_parts(connection, std::array<std::string_view, 2>{header, data});
    pending[connection] = {index, clock_.get_time() + get_timeout(servers[index].id, request.operation) +
                                      std::chrono::milliseconds(request.max_delay_milliseconds)};
  }
  std::vector<Reply> replies(servers.size(), Reply{false, "no reply within the request timeout"});
  const auto fail_if_overdue = [&](ConnectionId connection, PendingRequest& entry) {
    const NodeId id = servers[entry.server_index].id;
    entry.unresponsive_check_count = endpoint_.is_unresponsive(connection) ? entry.unresponsive_check_count + 1 : 0;
    if (entry.unresponsive_check_count >= max_unresponsive_checks) {
      unreachable_servers_[id] = replies[entry.server_index].data = "its machine does not answer";
    } else if (failover_.is_live && !failover_.is_live(id)) {
      replies[entry.server_index].data = "not running";
    } else if (clock_.get_time() < entry.deadline) {
      return false;
    }
    avoid_server(id);
    close_connection(connection);
    return true;
  };
  const bool has_timeout = request.operation != Operation::receive_message;
  while (!pending.empty() && !is_interrupted_) {
    const auto event = receive_until(
        clock_.get_time() + (has_timeout ? std::min(reachability_check_interval, request_timeout_) : no_timeout));
    if (!event) {
      for (auto entry = pending.begin(); entry != pending.end();)
        entry = fail_if_overdue(entry->first, entry->second) ? pending.erase(entry) : std::next(entry);
    } else if (const auto entry = pending.extract(event->connection)) {
      const std::size_t index = entry.mapped().server_index;
      replies[index] = event->kind == ConnectionEvent::Kind::frame ? decode_reply(event->data)
                                                                   : Reply{false, std::string(event->data)};
      unreachable_servers_.erase(servers[index].id);
      if (is_network_error(event->error)) unreachable_servers_[servers[index].id] = event->data;
    }
  }
  for (const auto& [connection, entry] : pending) close_connection(connection);
  return replies;
}

Duration StorageChannel::get_timeout(NodeId server_id, Operation operation) const {
  if (operation == Operation::receive_message) return no_timeout;
  const bool is_transfer = operation == Operation::write_chunk || operation == Operation::read_chunk ||
                           operation == Operation::read_blocks || operation == Operation::remove_packs;
  const auto avoided_count =
      std::ranges::count_if(avoidance_end_times_, [this](const auto& entry) { return is_avoided(entry.first); });
  const bool may_fail_over =
      is_transfer && server_id != failover_.self && !is_avoided(server_id) && avoided_count < max_avoided_server_count;
  return may_fail_over ? std::min(failover_.transfer_timeout, request_timeout_) : request_timeout_;
}

void StorageChannel::avoid_server(NodeId id) {
  if (id != failover_.self) avoidance_end_times_[id] = clock_.get_time() + avoidance_duration;
}

bool StorageChannel::is_avoided(NodeId id) const {
  const auto entry = avoidance_end_times_.find(id);
  return entry != avoidance_end_times_.end() && clock_.get_time() < entry->second;
}

Reply StorageChannel::call(const StoragePeer& server, const Request& request, std::string_view data) {
  return std::move(call_all({&server, 1}, request, data).front());
}

Reply StorageChannel::call_source(const Request& request) {
  if (!source_route_.holder) return call(source_route_.server, request);
  return call(source_route_.server, {.operation = Operation::forward, .index = *source_route_.holder},
              encode_request(request));
}

Reply StorageChannel::read_copy(const Route& route, const Request& request, const ReplyValidator& is_valid) {
  source_route_ = route;
  Reply reply = call_source(request);
  if (reply.is_success && !is_valid(reply.data)) return {false, "checksum mismatch"};
  return reply;
}

std::vector<NodeId> StorageChannel::list_unreachable_holders(std::span<const StoragePeer> peers,
                                                             const Pack& pack) const {
  std::vector<NodeId> holders;
  std::ranges::copy_if(pack.holders, std::back_inserter(holders), [&](NodeId id) {
    return is_avoided(id) || std::ranges::count(peers, id, &StoragePeer::id) == 0;
  });
  return holders;
}

Reply StorageChannel::search_copies(std::span<const StoragePeer> peers, NodeId self, const Request& request,
                                    const ReplyValidator& is_valid, std::span<const StoragePeer> forwarders) {
  if (forwarded_route_ &&
      std::ranges::count(list_unreachable_holders(peers, request.pack), forwarded_route_->holder) != 0) {
    if (Reply reply = read_copy(*forwarded_route_, request, is_valid); reply.is_success) return reply;
    forwarded_route_.reset();
  }
  std::map<NodeId, std::string> holder_states;
  for (const NodeId holder : request.pack.holders) holder_states[holder] = "not running";
  const auto get_rank = [&](const StoragePeer& peer) {
    const NodeId id = peer.id;
    if (id == self && (last_source_.value_or(self) == self || holder_states.contains(id))) return 0;
    if (holder_states.contains(id)) return is_avoided(id) || peer.is_degraded ? 2 : 1;
    return id == last_source_ || id == self ? 2 : 3;
  };
  for (int rank = 0; rank < 4; ++rank) {
    for (std::size_t index = 0; index < peers.size(); ++index) {
      const StoragePeer& peer = peers[((is_search_reversed_ ? peers.size() - 1 - index : index) + self) % peers.size()];
      if (get_rank(peer) != rank) continue;
      Reply reply = read_copy({peer}, request, is_valid);
      if (reply.is_success) {
        last_source_ = peer.id;
        return reply;
      }
      if (holder_states.contains(peer.id)) holder_states[peer.id] = reply.data;
    }
  }
  const std::vector<NodeId> holders = list_unreachable_holders(peers, request.pack);
  if (const Duration start_time = clock_.get_time();
      !holders.empty() && !forwarders.empty() && start_time >= next_forwarding_time_) {
    Route route{forwarders[route_generator_() % forwarders.size()], holders[route_generator_() % holders.size()]};
    const auto coordinator = std::ranges::find(forwarders, failover_.coordinator, &StoragePeer::id);
    if (coordinator != forwarders.end() && coordinator->id != self && forwarding_count_++ % 2 == 0)
      route.server = *coordinator;
    if (Reply reply = read_copy(route, request, is_valid); reply.is_success) {
      forwarded_route_ = route;
      return reply;
    }
    // Timeouts for lost holders take at most half of the thread's time, so its other requests do not queue up.
    next_forwarding_time_ = 2 * clock_.get_time() - start_time;
  }
  std::string message = fmt::format("{} of checkpoint file {}", missing_copy_text, format_file_name(request.pack));
  for (const auto& [holder, state] : holder_states) message += fmt::format("; node {}: {}", holder, state);
  return {false, message};
}

void StorageChannel::sleep_for(Duration duration) {
  const Duration deadline = clock_.get_time() + duration;
  while (receive_until(deadline)) {
  }
}

void StorageChannel::cancel() {
  is_cancelled_ = true;
  endpoint_.wake();
}

void StorageChannel::set_interrupted(bool is_interrupted) {
  is_interrupted_ = is_interrupted;
  if (is_interrupted) endpoint_.wake();
}

std::optional<ConnectionEvent> StorageChannel::receive_until(Duration deadline) {
  while (true) {
    if (is_cancelled_) throw Cancelled{};
    if (is_interrupted_) return std::nullopt;
    const Duration timeout = std::max(deadline - clock_.get_time(), Duration::zero());
    const auto event = endpoint_.receive(timeout);
    if (!event) {
      if (timeout == Duration::zero()) return std::nullopt;
    } else if (event->kind == ConnectionEvent::Kind::frame) {
      return event;
    } else if (event->kind == ConnectionEvent::Kind::closed) {
      std::erase_if(connections_, [&](const auto& entry) { return entry.second.id == event->connection; });
      return event;
    }
  }
}

ConnectionId StorageChannel::get_connection(const StoragePeer& server) {
  const std::pair key(server.id, server.address);
  auto entry = connections_.find(key);
  if (entry == connections_.end())
    entry = connections_.emplace(key, OpenConnection{endpoint_.connect(server.address, server.id)}).first;
  entry->second.use_index = ++use_count_;
  return entry->second.id;
}

void StorageChannel::close_connection(ConnectionId connection) {
  endpoint_.close(connection);
  std::erase_if(connections_, [&](const auto& entry) { return entry.second.id == connection; });
}

// A server discards an incomplete upload when its connection closes, so the most recently used ones must stay.
void StorageChannel::close_idle_connections() {
  while (connections_.size() > max_idle_connections) {
    const auto get_use_index = [](const auto& entry) { return entry.second.use_index; };
    close_connection(std::ranges::min_element(connections_, {}, get_use_index)->second.id);
  }
}

}  // namespace reprise::storage
