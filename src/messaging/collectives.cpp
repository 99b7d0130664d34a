#include "messaging/collectives.hpp"

#include <algorithm>

namespace reprise {
namespace {

constexpr std::size_t max_open_count = 256;
/// A result is critical if its first consumer is at most this many stream positions after the reduction.
constexpr std::uint64_t max_critical_distance = 4;
/// From this size on, saving a copy of a value matters more than saving an allocation.
constexpr std::size_t min_large_value_bytes = std::size_t{1} << 20;

std::size_t measure_values(const Collectives::Request& request) {
  std::size_t size = 0;
  for (const auto& [key, future] : request.futures) size += future->value.size();
  return size;
}

/// Growth would hold two copies of the values. The further eighth is for the headers and the rest of the metadata.
void reserve_entries(std::string& entries, const Collectives::Request& request) {
  const std::size_t size = entries.size() + measure_values(request);
  entries.reserve(size + size / 8);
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

bool Collectives::start_if_critical(StreamMark mark, Reduction reduction,
                                    std::span<detail::FutureHeader* const> futures, FutureState& result,
                                    absl::FunctionRef<bool()> may_omit_empty_nodes) {
  // A list is the only future of its reduction.
  const std::size_t value_count = reduction == Reduction::sum ? futures.size() * get_state(futures[0]).point_count : 1;
  const std::size_t total_bytes = value_count * result.type.size;
  if (total_bytes == 0 || total_bytes > AllReducer::max_total_bytes) return false;
  const std::size_t critical_count = std::ranges::count_if(recent_results_, [](const auto& future) {
    return future && (*future)->is_used && (*future)->first_use_position - (*future)->position <= max_critical_distance;
  });
  // A wait needs the digests of all nodes, and a full reduction compares them sooner than a further collective. If the
  // program waits for few of its reductions, that collective runs beside those that precede the wait, at the cost of
  // its frames.
  const std::size_t awaited_count =
      std::ranges::count_if(recent_results_, [](const auto& future) { return future && (*future)->is_logged; });
  const bool is_awaited = awaited_count > (are_frames_cheap_ ? recent_results_.size() / 2 : 0);
  recent_results_[recent_result_count_++ % recent_results_.size()].emplace(result);
  if (2 * critical_count < recent_results_.size()) return false;
  ++call_count_;
  all_reducer_.start_reduction(mark, reduction, futures, result, may_omit_empty_nodes() && !is_awaited);
  return true;
}

std::map<std::uint32_t, std::uint64_t> Collectives::list_expectations() const {
  std::map<std::uint32_t, std::uint64_t> positions = messenger_.list_expectations();
  all_reducer_.add_expectations(positions);
  return positions;
}

void Collectives::start(StreamMark mark, Request&& request) {
  if (request.purpose == Purpose::call) ++call_count_;
  execution_.block_until([this] { return open_.size() < max_open_count; });
  const Table::key_type key{mark.position - 1, {request.purpose, request.ordinal}};
  const auto collective = open_.try_emplace(key, std::move(request)).first;
  Collective& state = collective->second;
  state.tree = tree_;
  state.digest = mark.digest;
  state.pending_count = 1 + state.request.futures.size() + (state.request.is_fence ? 1 : 0);
  const auto on_input = [this, collective] { complete_input(collective); };
  for (const auto& [entry_key, future] : state.request.futures) future->call_when_ready(on_input);
  if (state.request.is_fence) execution_.call_when_retired(on_input, 0);
  for (const NodeTree::Child& child : tree_->children) expect_part(collective, child.node);
  if (tree_->parent) {
    messenger_.expect(*tree_->parent, get_key(collective, MessageKind::broadcast),
                      [this, collective](Payload result) { broadcast_result(collective, result.take_string()); });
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
  if (request.contribute) merge_part(state, request.contribute());
  const bool is_withheld =
      request.withhold_entries && state.tree->parent && measure_values(request) >= min_large_value_bytes;
  std::string local_entries;
  std::string& entries = request.is_finished_locally || is_withheld ? local_entries : state.total;
  if (request.purpose == Purpose::checkpoint) reserve_entries(entries, request);
  for (const auto& [key, future] : request.futures) future->append_entries(entries, key);
  if (is_withheld) {
    request.withhold_entries(std::move(local_entries));
  } else if (!local_entries.empty()) {
    merge_part(state, request.finish(std::move(local_entries)));
  }
  if (const auto parent = state.tree->parent) {
    return messenger_.send_shared(*parent, get_key(collective, MessageKind::gather),
                                  std::make_shared<std::string>(std::move(state.total += view_bytes(state.digest))),
                                  get_deadline(request, false));
  }
  if (request.finish && !request.is_finished_locally) state.total = request.finish(std::move(state.total));
  broadcast_result(collective, std::move(state.total));
}

void Collectives::broadcast_result(Table::iterator collective, std::string result) {
  const Collective& state = collective->second;
  if (state.tree->children.empty()) return deliver_result(collective, std::move(result));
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
