#include "cluster/succession.hpp"

#include <fmt/format.h>

#include <algorithm>

#include "cluster/failure_domains.hpp"
#include "cluster/member_tree.hpp"
#include "cluster/shared_options.hpp"

namespace reprise::cluster {
namespace {

/// If active nodes still do not answer after this many attempts, the root is the likelier one to be cut off.
constexpr std::uint32_t max_attempt_count = 4;

bool is_quorum(const AgentConfig& config, const Membership& membership, const std::vector<NodeId>& nodes) {
  return create_quorum(config, membership).is_reached_by({nodes.begin(), nodes.end()});
}

/// Gives the ranks of `suspects` to spares, or else to the last active nodes. Returns nothing if no quorum is left.
std::optional<SuccessionRequest> replace_active_nodes(const AgentConfig& config, const RunHistory& history,
                                                      SuccessionRequest request, const std::vector<NodeId>& suspects) {
  std::vector<Member>& candidates = request.available_spares;
  const auto take_candidate = [&] {
    const Member spare = candidates.front();
    std::erase(candidates, spare);
    std::erase(request.spares, spare);
    return spare;
  };
  for (const NodeId suspect : suspects) {
    const Member successor = candidates.empty() ? request.active_nodes.back() : take_candidate();
    const bool is_last_rank = successor == request.active_nodes.back();
    request.active_nodes.at(find_rank(request.active_nodes, suspect).value()) = successor;
    if (is_last_rank) request.active_nodes.pop_back();
  }
  const std::size_t target_count = history.get_target_active_count(config);
  while (request.active_nodes.size() < target_count && !candidates.empty())
    request.active_nodes.push_back(take_candidate());
  for (; request.active_nodes.size() > target_count; request.active_nodes.pop_back())
    request.spares.push_back(candidates.emplace_back(request.active_nodes.back()));
  if (request.active_nodes.empty()) return std::nullopt;

  std::vector<NodeId> nodes = get_node_ids(request.active_nodes);
  std::ranges::copy(get_node_ids(request.spares), std::back_inserter(nodes));
  return is_quorum(config, history.membership, nodes) ? std::optional(std::move(request)) : std::nullopt;
}

/// The ticks that an fsync or a request to etcd may take.
std::uint32_t get_storage_tick_count(const Node& node) {
  return std::max(node.timeout.get_tick_count(), node.config.get_heartbeats_per_timeout() / 2);
}

}  // namespace

std::optional<SuccessionRequest> plan_succession(const AgentConfig& config, const std::vector<Member>& active_nodes,
                                                 const EpochState& state, const Failure& failure) {
  using Kind = Failure::Kind;
  const bool is_node_lost = failure.kind <= Kind::node_silent;
  // The other kinds need every node's account.
  if (!is_node_lost && failure.kind != Kind::program_suspended && failure.kind != Kind::program_killed &&
      failure.kind != Kind::handover && failure.kind != Kind::evacuation && failure.kind != Kind::standby_outdated)
    return std::nullopt;
  // Ranks 1 and 2 both stand in for a lost coordinator, since either may be lost too. Their requests are equal, also
  // to that of a coordinator that suspects its own link, of which they may not have heard.
  const std::uint32_t rank = find_rank(active_nodes, config.id).value_or(UINT32_MAX);
  const bool is_leader = is_node_lost && failure.suspect == active_nodes[0].node
                             ? rank == 1 || rank == 2 || (rank == 0 && failure.kind == Kind::node_silent)
                             : rank == 0;
  if (!is_leader || !find_rank(active_nodes, failure.suspect)) return std::nullopt;
  std::vector<Member> candidates = list_available_spares(state);
  order_by_domain_load(state.history.failure_domains, active_nodes, candidates,
                       is_node_lost ? std::optional(failure.suspect) : std::nullopt);
  SuccessionRequest request{state.epoch + 1, 0, failure, active_nodes, state.spares, std::move(candidates)};
  const bool has_unreplicated_outputs = state.checkpoint && state.checkpoint->has_unreplicated_outputs;
  if (failure.kind == Kind::handover && state.output_holder && !has_unreplicated_outputs &&
      std::erase(request.spares, *state.output_holder) != 0) {
    std::erase(request.available_spares, *state.output_holder);
    request.active_nodes.push_back(std::exchange(request.active_nodes[0], *state.output_holder));
  }
  // Only rank 0 can give copies to the outputs on its disk.
  const bool must_keep_rank_zero = request.active_nodes[0] != active_nodes[0] || has_unreplicated_outputs;
  std::vector<NodeId> replaced_nodes;
  for (const Member& member : request.active_nodes) {
    const bool is_lost = is_node_lost && member.node == failure.suspect;
    const bool is_leaving = (state.history.is_leaving(member) || state.history.degraded_nodes.contains(member.node)) &&
                            !(member == request.active_nodes[0] && must_keep_rank_zero);
    if (is_lost || is_leaving) replaced_nodes.push_back(member.node);
    // A leaving or degraded node keeps its vote and provides its copies.
    if (!is_lost && is_leaving) request.spares.push_back(member);
  }
  auto result = replace_active_nodes(config, state.history, std::move(request), replaced_nodes);
  if (result && failure.kind == Kind::handover && !state.is_provisional() && result->active_nodes[0] == active_nodes[0])
    result->provisional_checkpoint = state.provisional_checkpoint;
  return result;
}

std::optional<SuccessionRequest> plan_next_attempt(const AgentConfig& config, const RunHistory& history,
                                                   SuccessionRequest request, const std::vector<NodeId>& suspects) {
  if (suspects.empty() || ++request.attempt == max_attempt_count) return std::nullopt;
  std::ranges::copy(suspects, std::back_inserter(request.removed_nodes));
  request.provisional_checkpoint.reset();  // They may have the only copies of its tiles.
  return replace_active_nodes(config, history, std::move(request), suspects);
}

SuccessionRequest plan_first_succession(const AgentConfig& config) {
  SuccessionRequest request;
  request.epoch = 1;
  for (NodeId node = 0; node < config.nodes.size(); ++node)
    (node < config.target_active_count ? request.active_nodes : request.spares).push_back({node});
  request.shared_options = list_shared_options(config);
  request.shared_argument_hash = config.shared_argument_hash;
  return request;
}

bool can_promise(const SuccessionRequest& request, NodeId self, const ProbeResponse& response) {
  const NodeState& state = response.state;
  if (state.last_epoch + 1 != request.epoch || state.promised_epoch >= request.epoch) return false;
  if (request.is_first()) {
    return !response.is_resume && !response.is_restart && !state.checkpoint &&
           response.shared_options == request.shared_options &&
           response.shared_argument_hash == request.shared_argument_hash;
  }
  const Member member{self, response.incarnation};
  return response.is_current &&
         std::ranges::count(request.active_nodes, member) + std::ranges::count(request.spares, member) != 0;
}

Succession::Succession(Node& node, SuccessionRequest request, const SilentTickCounts& former_neighbours)
    : node_(node), request_(std::move(request)) {
  const auto rank = find_rank(request_.active_nodes, node.config.id);
  parent_ = find_parent(request_.active_nodes, rank);
  std::vector<NodeId> children = list_active_children(request_.active_nodes, rank);
  if (is_root()) {
    // Only all nodes together prove that no disk holds an earlier run.
    for (const Member& spare : request_.spares)
      awaited_nodes_[children.emplace_back(spare.node)].is_required = request_.is_first();
  }
  node.peers.send(children, request_);
  send_heartbeat();
  total_.summary.failure = request_.failure;

  const std::uint32_t tick_count = node.timeout.get_tick_count();
  for (const NodeId child : children) {
    AwaitedNode& awaited = awaited_nodes_[child];
    if (request_.is_first()) {
      // The agents below an absent one hold elections after a failure timeout. Node 0 must precede them.
      awaited.max_tick_count = node.config.get_heartbeats_per_timeout() * 3 / 4;
    } else if (const auto neighbour = former_neighbours.find(child); neighbour != former_neighbours.end()) {
      awaited.max_tick_count = tick_count;
      if (request_.attempt == 0) awaited.silent_tick_count = neighbour->second;
    } else {
      awaited.max_tick_count = std::min(2 * tick_count, get_storage_tick_count(node));  // It needs a new connection.
    }
  }
  awaited_nodes_[node.config.id].max_tick_count = get_storage_tick_count(node);
  proposal_.epoch = request_.epoch;
  proposal_.claim_token = fmt::format("{:016x}", node.generate_random_number());
  proposal_.run_id = request_.is_first() ? proposal_.claim_token : node.state.history.run_id;
  proposal_.copy_id = node.state.history.copy_id;
  if (request_.is_first()) proposal_.overwritten_run_ids = node.config.overwritten_run_ids;
}

void Succession::handle_own_promise(const std::optional<ProbeResponse>& response) {
  SubtreePromise promise{request_.epoch, request_.attempt, !response};
  if (response) {
    promise.voters = {{node_.config.id, node_.incarnation}};
    promise.summary = summarize_response(*response);
    if (request_.is_first() && !response->failure_domain.empty())
      promise.summary.failure_domains = {{node_.config.id, response->failure_domain}};
  }
  handle_promise(node_.config.id, promise);
}

void Succession::handle_message(NodeId peer, const Message& message) {
  const auto awaited = awaited_nodes_.find(peer);
  if (awaited == awaited_nodes_.end()) return;
  const auto* heartbeat = std::get_if<Heartbeat>(&message);
  if (heartbeat != nullptr && heartbeat->epoch == request_.epoch) awaited->second.silent_tick_count = 0;
  // The child's agent has started after the request was sent.
  if (request_.is_first() && std::holds_alternative<Join>(message)) node_.peers.send(peer, request_);
  if (const auto* promise = std::get_if<SubtreePromise>(&message)) handle_promise(peer, *promise);
}

void Succession::handle_promise(NodeId peer, const SubtreePromise& promise) {
  if (promise.epoch != request_.epoch || promise.attempt != request_.attempt) return;
  const auto awaited = awaited_nodes_.extract(peer);
  if (!awaited) return;
  total_.is_refused |= awaited.mapped().is_required && promise.is_refused;
  std::ranges::copy(promise.voters, std::back_inserter(total_.voters));
  std::ranges::copy(promise.suspects, std::back_inserter(total_.suspects));
  merge_summaries(total_.summary, promise.summary);
}

void Succession::handle_absent_node(NodeId node) {
  const auto awaited = awaited_nodes_.extract(node);
  if (!awaited || !awaited.mapped().is_required) return;
  total_.is_refused |= request_.is_first() || node == node_.config.id;
  total_.suspects.push_back(node);
}

void Succession::handle_lost_peer(NodeId peer) {
  if (!request_.is_first()) handle_absent_node(peer);
}

// It lets the parent tell a failed child from one that waits for its subtree. The first epoch needs both anyway.
void Succession::send_heartbeat() {
  if (parent_ && !request_.is_first()) node_.peers.send(*parent_, Heartbeat{request_.epoch});
}

void Succession::handle_tick() {
  send_heartbeat();
  std::vector<NodeId> absent_nodes;
  for (auto& [node, awaited] : awaited_nodes_) {
    if (++awaited.silent_tick_count > awaited.max_tick_count) absent_nodes.push_back(node);
  }
  for (const NodeId node : absent_nodes) handle_absent_node(node);
  if (claim_tick_count_ != 0) total_.is_refused |= claim_tick_count_++ > get_storage_tick_count(node_);
}

bool Succession::has_quorum() const {
  return is_quorum(node_.config, total_.summary.membership, get_node_ids(total_.voters));
}

// Restarted nodes trust the site's etcd in place of a quorum's promises. The agents' own etcd can learn of the epoch
// later.
bool Succession::claim_epoch() {
  if (!node_.config.is_metadata_store_external) return true;
  claim_tick_count_ = std::max(claim_tick_count_, 1U);
  const MetadataStore::Claim claim{proposal_.epoch, proposal_.claim_token};
  node_.metadata_store_driver.set_goal({get_metadata_id(proposal_.run_id, proposal_.copy_id), claim, "", {}, {}}, {});
  const auto contents = node_.metadata_store_driver.get_result().contents;
  if (!contents) return false;
  total_.is_refused = is_finished_ = contents->claim != claim;
  return !total_.is_refused;
}

EpochPlan Succession::create_plan() const {
  QuorumState quorum{node_.state.history, request_.epoch - 1, total_.summary};
  quorum.has_current_node = !request_.is_first();
  if (auto& failure = quorum.summary.failure) {
    quorum.is_suspect_current = find_rank(total_.voters, failure->suspect).has_value();
    for (const NodeId node : request_.removed_nodes) {
      // Each node reports the first failure that it has heard of.
      const NodeId other_node = node == failure->suspect ? request_.failure.value().suspect : node;
      if (other_node != failure->suspect) failure->message += ", and " + node_.describe(other_node) + " has failed too";
    }
  }
  EpochProposal proposal = proposal_;
  proposal.metadata_store = total_.summary.metadata_store;
  EpochPlan plan = plan_epoch_state(node_.config, proposal, quorum);
  auto* start = std::get_if<EpochStart>(&plan);
  if (start == nullptr) return plan;
  start->active_nodes = request_.active_nodes;
  start->state.spares = request_.spares;
  if (request_.provisional_checkpoint && quorum.summary.failure.value().kind == Failure::Kind::handover)
    start->state.provisional_checkpoint = request_.provisional_checkpoint;
  if (request_.is_first()) {
    const std::size_t active_count = start->active_nodes.size();
    for (const Member& voter : total_.voters)
      (voter.node < active_count ? start->active_nodes[voter.node] : start->state.spares[voter.node - active_count]) =
          voter;
  }
  return plan;
}

std::optional<EpochPlan> Succession::process_events(Duration idle_time) {
  const auto is_required = [](const auto& entry) { return entry.second.is_required; };
  if (!total_.is_refused && std::ranges::any_of(awaited_nodes_, is_required)) return std::nullopt;
  if (parent_) node_.peers.send(*parent_, total_);
  is_finished_ = parent_ || total_.is_refused || !total_.suspects.empty() || (awaited_nodes_.empty() && !has_quorum());
  if (is_finished_ || !has_quorum() || !claim_epoch()) return std::nullopt;
  is_finished_ = true;
  proposal_.election_time = node_.get_time() - idle_time;
  return create_plan();
}

std::optional<SuccessionRequest> Succession::find_next_attempt() const {
  return total_.is_refused ? std::nullopt
                           : plan_next_attempt(node_.config, node_.state.history, request_, total_.suspects);
}

}  // namespace reprise::cluster
