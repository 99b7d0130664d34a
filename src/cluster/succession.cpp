#include "cluster/succession.hpp"

#include <fmt/format.h>

#include <algorithm>

#include "cluster/codec.hpp"
#include "cluster/member_tree.hpp"

namespace reprise::cluster {
namespace {

bool is_quorum(const AgentConfig& config, const std::vector<NodeId>& nodes) {
  return config.is_quorum(nodes.size(), std::ranges::count(nodes, 0U) != 0);
}

/// Returns the first of `promises`, with the newest of everything that plan_epoch() takes from the others.
ProbeResponse merge_promises(const std::vector<ProbeResponse>& promises) {
  ProbeResponse total = promises.front();
  NodeState& state = total.state;
  for (const ProbeResponse& promise : promises) {
    keep_newer(state.checkpoint, promise.state.checkpoint);
    state.history.acknowledged_task_count =
        std::max(state.history.acknowledged_task_count, promise.state.history.acknowledged_task_count);
    state.printed_line_count = std::max(state.printed_line_count, promise.state.printed_line_count);
    state.task_position = std::max(state.task_position, promise.state.task_position);
    if (is_newer_store(promise.store, total.store)) total.store = promise.store;
    if (promise.failure && (!total.failure || promise.failure->kind > total.failure->kind))
      total.failure = promise.failure;
  }
  return total;
}

}  // namespace

std::optional<SuccessionRequest> plan_succession(const AgentConfig& config, const std::vector<Member>& workers,
                                                 const EpochState& state, const Failure& failure) {
  using Kind = Failure::Kind;
  const bool is_node_lost = failure.kind <= Kind::node_silent;
  // The other kinds need every node's account.
  if (!is_node_lost && failure.kind != Kind::program_suspended && failure.kind != Kind::program_killed &&
      failure.kind != Kind::handover)
    return std::nullopt;
  const std::size_t leader_rank = is_node_lost && failure.suspect == workers[0].node ? 1 : 0;
  if (leader_rank >= workers.size() || workers[leader_rank].node != config.id) return std::nullopt;

  SuccessionRequest request{state.epoch + 1, failure, workers, state.spares};
  std::vector<Member> candidates = list_available_spares(state);
  const auto take_candidate = [&] {
    const Member spare = candidates.front();
    std::erase(candidates, spare);
    std::erase(request.spares, spare);
    return spare;
  };
  const auto suspect = std::ranges::find(request.workers, failure.suspect, &Member::node);
  if (suspect == request.workers.end()) return std::nullopt;
  if (is_node_lost && candidates.empty()) {
    *suspect = request.workers.back();
    request.workers.pop_back();
  } else if (is_node_lost) {
    *suspect = take_candidate();
  }
  while (request.workers.size() < config.target_worker_count && !candidates.empty())
    request.workers.push_back(take_candidate());

  std::vector<NodeId> nodes = get_node_ids(request.workers);
  std::ranges::copy(get_node_ids(request.spares), std::back_inserter(nodes));
  return is_quorum(config, nodes) ? std::optional(std::move(request)) : std::nullopt;
}

Succession::Succession(Node& node, SuccessionRequest request)
    : node_(node), request_(std::move(request)), voters_(get_node_ids(request_.workers)) {
  const auto rank = find_rank(request_.workers, node.config.id);
  parent_ = find_parent(request_.workers, rank);
  std::vector<NodeId> children = list_worker_children(request_.workers, rank);
  awaited_workers_.insert(children.begin(), children.end());
  awaited_workers_.insert(node.config.id);
  if (is_root()) {
    for (const Member& spare : request_.spares) awaited_spares_.insert(children.emplace_back(spare.node));
  }
  node.peers.send(children, request_);
  proposal_.epoch = request_.epoch;
  proposal_.claim_token = fmt::format("{:016x}", node.generate_random_number());
  proposal_.run_id = node.state.history.run_id;
}

void Succession::handle_promise(NodeId peer, const Promise& promise) {
  if (promise.epoch != request_.epoch) return;
  const bool is_worker = awaited_workers_.erase(peer) != 0;
  if (!is_worker && awaited_spares_.erase(peer) == 0) return;
  has_failed_ |= is_worker && !promise.presence;
  if (!promise.presence) return;
  promises_.insert(peer == node_.config.id ? promises_.begin() : promises_.end(), *promise.presence);
  if (!is_worker) voters_.push_back(peer);
}

void Succession::handle_tick() {
  // The connections of a new worker may be slow to open.
  has_failed_ |=
      ++tick_count_ > std::max(node_.timeout.get_tick_count(), node_.config.get_heartbeats_per_timeout() / 2);
}

bool Succession::has_quorum() const { return is_quorum(node_.config, voters_); }

// Restarted nodes trust the site's etcd in place of a quorum's promises. The agents' own etcd can learn of the epoch
// later.
bool Succession::claim_epoch() {
  if (!node_.config.is_store_external) return true;
  const MetadataStore::Claim claim{proposal_.epoch, proposal_.claim_token};
  node_.store_driver.set_goal({proposal_.run_id, claim, "", {}, {}}, {});
  const auto contents = node_.store_driver.get_result().contents;
  if (!contents) return false;
  has_failed_ = is_finished_ = contents->claim != claim;
  if (!contents->record.empty()) proposal_.stored_checkpoint = decode<Checkpoint>(contents->record);
  return !has_failed_;
}

std::variant<EpochStart, Outcome> Succession::create_plan() const {
  ProbeResponse witness = promises_.front();
  witness.failure.reset();
  witness.store = {};
  witness.state = {};
  witness.state.last_epoch = request_.epoch - 1;
  witness.state.history.run_id = proposal_.run_id;
  Presences promises;
  for (const NodeId voter : voters_) promises[voter] = witness;
  ProbeResponse& total = promises[node_.config.id] = merge_promises(promises_);
  total.state.rank = 0;
  EpochProposal proposal = proposal_;
  proposal.store = total.store;
  auto plan = plan_epoch(node_.config, proposal, promises);
  if (auto* start = std::get_if<EpochStart>(&plan)) {
    start->workers = request_.workers;
    start->state.spares = request_.spares;
  }
  return plan;
}

std::optional<std::variant<EpochStart, Outcome>> Succession::process_events(Duration idle_time) {
  has_failed_ |= is_root() && awaited_spares_.empty() && !has_quorum();
  if (!has_failed_ && (!awaited_workers_.empty() || (is_root() && !(has_quorum() && claim_epoch()))))
    return std::nullopt;
  is_finished_ = true;
  if (parent_)
    node_.peers.send(*parent_,
                     Promise{request_.epoch, has_failed_ ? std::nullopt : std::optional(merge_promises(promises_))});
  if (parent_ || has_failed_) return std::nullopt;
  proposal_.election_time = node_.get_time() - idle_time;
  return create_plan();
}

}  // namespace reprise::cluster
