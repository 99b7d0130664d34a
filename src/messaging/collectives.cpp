#include "messaging/collectives.hpp"

#include <algorithm>

namespace reprise {
namespace {

constexpr std::size_t max_open_count = 256;
/// The tree is updated at this call, and again whenever the number of calls has grown by this factor.
constexpr std::uint64_t tree_rebuild_factor = 16;

using Nodes = std::vector<std::uint32_t>;

/// The nodes that get at least a quarter as many messages as the one that gets most.
Nodes list_frequent_peers(const std::vector<std::uint64_t>& send_counts) {
  const std::uint64_t min_count = std::ranges::max(send_counts) / 4 + 1;
  Nodes peers;
  for (std::uint32_t node = 0; node < send_counts.size() && peers.size() < max_fan_out; ++node) {
    if (send_counts[node] >= min_count) peers.push_back(node);
  }
  return peers;
}

}  // namespace

Collectives::Collectives(NodeLayout layout, Messenger& messenger, ExecutionState& execution)
    : layout_(layout),
      control_tree_(
          std::make_shared<NodeTree>(layout.node_index, choose_parents(std::vector<Nodes>(layout.node_count)))),
      next_tree_rebuild_count_(tree_rebuild_factor),
      messenger_(messenger),
      execution_(execution) {}

void Collectives::update_tree(StreamMark mark) {
  Request request{.purpose = Purpose::tree_rebuild};
  request.contribute = [this, peers = list_frequent_peers(messenger_.take_transfer_counts())] {
    std::string entry;
    append_entry(entry, layout_.node_index, view_elements(peers));
    return entry;
  };
  request.finish = [](const std::string& entries) {
    std::vector<Nodes> peers;
    for (const ValueEntry& entry : parse_entries(entries)) peers.push_back(detail::decode_result<Nodes>(entry.value));
    return std::string(view_elements(choose_parents(peers)));
  };
  request.on_result = [this](const std::string& parents) {
    tree_ = std::make_shared<NodeTree>(layout_.node_index, detail::decode_result<Nodes>(parents));
  };
  const std::shared_ptr<const NodeTree> previous_tree = tree_;
  start(mark, std::move(request));
  execution_.block_until([&] { return tree_ != previous_tree; });
  messenger_.flush();
}

Priority Collectives::get_priority(const Request& request, bool is_last_hop) const {
  if (request.result == nullptr) return {};
  // A result for which no task waits can travel with any other message.
  if (request.result->waiters.empty()) return {Urgency::none};
  return is_last_hop ? execution_.get_future_priority(*request.result) : Priority{};
}

void Collectives::start(StreamMark mark, Request request) {
  if (request.purpose == Purpose::call && ++call_count_ == next_tree_rebuild_count_) {
    next_tree_rebuild_count_ *= tree_rebuild_factor;
    update_tree(mark);
  }
  execution_.block_until([this] { return open_.size() < max_open_count; });
  const Table::key_type key{mark.position - 1, {request.purpose, request.ordinal}};
  const auto collective = open_.try_emplace(key, Collective{std::move(request), tree_, mark.digest}).first;
  const Request& stored = collective->second.request;
  collective->second.pending_count = 1 + tree_->children.size() + stored.futures.size() + (stored.is_fence ? 1 : 0);
  const auto on_input = [this, collective] { complete_input(collective); };
  for (const auto& [entry_key, future] : stored.futures) future->call_when_ready(on_input);
  if (stored.is_fence) execution_.call_when_retired(on_input, 0);
  for (const NodeTree::Child& entry : tree_->children) {
    messenger_.expect(
        entry.node, get_key(collective, MessageKind::gather), [this, collective, child = entry.node](Payload payload) {
          const std::size_t size = payload.bytes.size() - std::min(payload.bytes.size(), sizeof(std::uint64_t));
          if (parse_payload<std::uint64_t>(payload.bytes.substr(size)) != collective->second.digest) {
            throw_divergence(layout_.node_index, child, collective->first.first);
          }
          merge_part(collective->second, payload.bytes.substr(0, size));
          complete_input(collective);
        });
  }
  if (tree_->parent) {
    messenger_.expect(*tree_->parent, get_key(collective, MessageKind::broadcast),
                      [this, collective](Payload result) { broadcast(collective, result.take_string()); });
  }
  complete_input(collective);
}

void Collectives::merge_part(Collective& collective, std::string_view part) {
  if (collective.request.merge && !collective.total.empty()) {
    collective.request.merge(collective.total, part);
  } else {
    collective.total += part;
  }
}

void Collectives::complete_input(Table::iterator collective) {
  Collective& state = collective->second;
  if (--state.pending_count != 0) return;
  if (state.request.contribute) merge_part(state, state.request.contribute());
  for (const auto& [key, future] : state.request.futures) future->append_entries(state.total, key);
  if (const auto parent = state.tree->parent) {
    messenger_.send_shared(*parent, get_key(collective, MessageKind::gather),
                           std::make_shared<std::string>(std::move(state.total += view_bytes(state.digest))),
                           get_priority(state.request, false));
  } else {
    broadcast(collective, state.request.finish ? state.request.finish(std::move(state.total)) : std::move(state.total));
  }
}

void Collectives::broadcast(Table::iterator collective, std::string value) {
  const auto result = std::make_shared<std::string>(std::move(value));
  for (const NodeTree::Child child : collective->second.tree->children) {
    messenger_.send_shared(child.node, get_key(collective, MessageKind::broadcast), result,
                           get_priority(collective->second.request, child.is_leaf));
  }
  const auto on_result = std::move(collective->second.request.on_result);
  open_.erase(collective);
  if (on_result) on_result(result.use_count() == 1 ? std::move(*result) : *result);
}

}  // namespace reprise
