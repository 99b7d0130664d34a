#include "messaging/collectives.hpp"

#include <algorithm>

namespace reprise {
namespace {

constexpr std::size_t max_open_count = 256;
/// An all-gather gives every node all values, and up to 30 connections.
constexpr std::size_t max_all_gather_bytes = std::size_t{64} << 10;
constexpr std::uint32_t max_all_gather_node_count = 256;
/// A result is critical if its first consumer is at most this many stream positions after the reduction.
constexpr std::uint64_t max_critical_distance = 4;
constexpr std::size_t recent_result_count = 4;
/// From this size on, saving a copy of a value matters more than saving an allocation.
constexpr std::size_t min_large_value_bytes = std::size_t{1} << 20;

/// Unless the node count is a power of two, the last stage of an all-gather brings some entries again.
std::string remove_duplicate_entries(std::string_view entries) {
  std::string unique_entries;
  unique_entries.reserve(entries.size());
  std::optional<std::uint64_t> previous_key;
  for (const ValueEntry& entry : parse_entries(entries)) {
    if (std::exchange(previous_key, entry.key) != entry.key) append_entry(unique_entries, entry.key, entry.value);
  }
  return unique_entries;
}

}  // namespace

Collectives::Collectives(NodeLayout layout, Messenger& messenger, ExecutionState& execution)
    : layout_(layout),
      control_tree_(std::make_shared<NodeTree>(
          layout.node_index, choose_parents(std::vector<std::vector<std::uint32_t>>(layout.node_count)))),
      messenger_(messenger),
      execution_(execution) {}

Deadline Collectives::get_deadline(const Request& request, bool is_last_hop) const {
  const FutureState* result = request.result;
  // Each level of the tree would add its delay to a result for which a task waits.
  if (result == nullptr || (!result->waiters.empty() && !is_last_hop)) return {};
  const std::optional<Round> round = execution_.find_current_round();
  return round ? Deadline{result->is_used ? result->first_use_position : messenger_.get_outbox().get_mark().position,
                          *round}
               : Deadline{};
}

bool Collectives::predict_criticality(const Request& request) {
  if (request.reduction_bytes == 0 || request.reduction_bytes > max_all_gather_bytes || layout_.node_count == 1 ||
      layout_.node_count > max_all_gather_node_count) {
    return false;
  }
  const std::size_t critical_count = std::ranges::count_if(recent_results_, [](const FutureReference& result) {
    return result->is_used && result->first_use_position - result->position <= max_critical_distance;
  });
  if (recent_results_.size() == recent_result_count) recent_results_.pop_front();
  recent_results_.emplace_back(*request.result);
  return 2 * critical_count >= recent_result_count;
}

void Collectives::start(StreamMark mark, Request&& request) {
  if (request.purpose == Purpose::call) ++usage_.call_count;
  const bool is_critical = predict_criticality(request);
  if (is_critical) {
    ++usage_.critical_count;
    usage_.critical_bytes = request.reduction_bytes;
  }
  start_with_radix(mark, std::move(request), is_critical ? critical_radix_ : tree_radix);
}

void Collectives::start_with_radix(StreamMark mark, Request&& request, std::uint32_t radix) {
  execution_.block_until([this] { return open_.size() < max_open_count; });
  const Table::key_type key{mark.position - 1, {request.purpose, request.ordinal}};
  const auto collective = open_.try_emplace(key, std::move(request)).first;
  Collective& state = collective->second;
  state.radix = radix;
  state.digest = mark.digest;
  state.pending_count = 1 + state.request.futures.size() + (state.request.is_fence ? 1 : 0);
  const auto on_input = [this, collective] { complete_input(collective); };
  for (const auto& [entry_key, future] : state.request.futures) future->call_when_ready(on_input);
  if (state.request.is_fence) execution_.call_when_retired(on_input, 0);
  if (radix == tree_radix) {
    state.tree = tree_;
    for (const NodeTree::Child& child : tree_->children) expect_part(collective, child.node);
    if (tree_->parent) {
      messenger_.expect(*tree_->parent, get_key(collective, MessageKind::broadcast),
                        [this, collective](Payload result) { broadcast_result(collective, result.take_string()); });
    }
  } else {
    state.total.reserve(3 * state.request.reduction_bytes + sizeof state.digest);  // An entry of 8 bytes takes 24.
  }
  complete_input(collective);
}

/// A part ends with the digest of its source.
void Collectives::expect_part(Table::iterator collective, std::uint32_t source) {
  ++collective->second.pending_count;
  messenger_.expect(source, get_key(collective, MessageKind::gather), [this, collective](Payload payload) {
    const std::size_t size = payload.bytes.size() - std::min(payload.bytes.size(), sizeof(std::uint64_t));
    if (parse_payload<std::uint64_t>(payload.bytes.substr(size)) != collective->second.digest) {
      throw_divergence(layout_.node_index, payload.source, collective->first.first);
    }
    merge_part(collective->second, payload.bytes.substr(0, size));
    complete_input(collective);
  });
}

void Collectives::merge_part(Collective& collective, std::string_view part) {
  if (collective.request.merge && !collective.total.empty()) {
    collective.request.merge(collective.total, part);
  } else {
    // Untouched pages cost nothing, whereas growth holds two copies. The other parts are probably as large.
    if (collective.total.empty() && part.size() >= min_large_value_bytes)
      collective.total.reserve((collective.pending_count + 2) * part.size());
    collective.total += part;
  }
}

void Collectives::complete_input(Table::iterator collective) {
  Collective& state = collective->second;
  if (--state.pending_count != 0) return;
  const Request& request = state.request;
  if (state.covered_count == 0) {
    state.covered_count = 1;
    if (request.contribute) merge_part(state, request.contribute());
    std::string local_entries;
    for (const auto& [key, future] : request.futures)
      future->append_entries(request.is_finished_locally ? local_entries : state.total, key);
    if (!local_entries.empty()) merge_part(state, request.finish(std::move(local_entries)));
  }
  if (!state.tree) {
    if (state.covered_count < layout_.node_count) return start_all_gather_stage(collective);
    if (state.covered_count > layout_.node_count && !request.merge) state.total = remove_duplicate_entries(state.total);
  } else if (const auto parent = state.tree->parent) {
    return messenger_.send_shared(*parent, get_key(collective, MessageKind::gather),
                                  std::make_shared<std::string>(std::move(state.total += view_bytes(state.digest))),
                                  get_deadline(request, false));
  }
  if (request.finish && !request.is_finished_locally) state.total = request.finish(std::move(state.total));
  broadcast_result(collective, std::move(state.total));
}

/// Each stage multiplies the nodes whose values this node has by the radix. With a node count that is a power of two,
/// the nodes exchange in pairs, so that TCP acknowledgements travel with data.
void Collectives::start_all_gather_stage(Table::iterator collective) {
  Collective& state = collective->second;
  const auto [node, node_count] = layout_;
  const bool is_pairwise = std::has_single_bit(node_count);
  const std::uint32_t stride = state.covered_count;
  const std::uint32_t end = state.covered_count *= std::min(state.radix, (node_count + stride - 1) / stride);
  state.total += view_bytes(state.digest);
  for (std::uint32_t offset = stride; offset < end; offset += stride) {
    messenger_.send(is_pairwise ? node ^ offset : (node + offset) % node_count,
                    get_key(collective, MessageKind::gather), state.total);
  }
  // Cheap frames leave before the bookkeeping below. Others may still be joined by the sends of the last task.
  if (!messenger_.needs_socket_polls()) messenger_.flush_immediate_frames();
  state.total.resize(state.total.size() - sizeof state.digest);
  state.pending_count = 1;
  for (std::uint32_t offset = stride; offset < end; offset += stride) {
    expect_part(collective, is_pairwise ? node ^ offset : (node + node_count - offset) % node_count);
  }
  complete_input(collective);
}

void Collectives::broadcast_result(Table::iterator collective, std::string result) {
  const Collective& state = collective->second;
  if (!state.tree || state.tree->children.empty()) return deliver_result(collective, std::move(result));
  const auto tree = state.tree;
  const MessageKey key = get_key(collective, MessageKind::broadcast);
  if (state.request.result != nullptr && result.size() >= min_large_value_bytes) {
    const auto future = std::make_shared<FutureReference>(*state.request.result);
    deliver_result(collective, std::move(result));
    for (const NodeTree::Child child : tree->children)
      messenger_.send_shared(child.node, key, {future, &(*future)->value});
    return;
  }
  const auto shared_result = std::make_shared<std::string>(std::move(result));
  for (const NodeTree::Child child : tree->children)
    messenger_.send_shared(child.node, key, shared_result, get_deadline(state.request, child.is_leaf));
  deliver_result(collective, shared_result.use_count() == 1 ? std::move(*shared_result) : *shared_result);
}

void Collectives::deliver_result(Table::iterator collective, std::string result) {
  const auto on_result = std::move(collective->second.request.on_result);
  open_.erase(collective);
  if (on_result) on_result(std::move(result));
}

}  // namespace reprise
