#include "checkpoint/replica_placement.hpp"

#include <algorithm>
#include <map>
#include <set>
#include <string_view>
#include <utility>

namespace reprise::storage {
namespace {

using Machine = std::vector<const StoragePeer*>;

/// The number of different values of `key` among `peers`, up to `max_count`.
std::size_t count_distinct(std::span<const StoragePeer> peers, std::string StoragePeer::*key, std::size_t max_count) {
  std::set<std::string_view> values;
  for (auto peer = peers.begin(); peer != peers.end() && values.size() < max_count; ++peer) values.insert((*peer).*key);
  return values.size();
}

/// Groups `items` by the result of `get_key`, in order of first appearance.
template <class Item, class KeyGetter>
std::vector<std::vector<Item>> group_by_key(const std::vector<Item>& items, const KeyGetter& get_key) {
  std::map<std::string_view, std::size_t> group_indices;
  std::vector<std::vector<Item>> groups;
  for (const Item& item : items) {
    const auto [entry, is_new] = group_indices.emplace(get_key(item), groups.size());
    if (is_new) groups.emplace_back();
    groups[entry->second].push_back(item);
  }
  return groups;
}

/// Returns the machines of `members` domain by domain, and within each in the order of the host list.
std::vector<Machine> list_machines(std::span<const StoragePeer> members) {
  std::vector<const StoragePeer*> nodes;
  for (const StoragePeer& member : members) nodes.push_back(&member);
  std::ranges::sort(nodes, {}, [](const StoragePeer* node) { return std::pair(node->machine_index, node->id); });
  const auto get_machine = [](const StoragePeer* node) { return std::string_view(node->machine); };
  const auto get_domain = [](const Machine& machine) { return std::string_view(machine.front()->domain); };
  std::vector<Machine> machines;
  for (auto& domain : group_by_key(group_by_key(nodes, get_machine), get_domain))
    std::ranges::move(domain, std::back_inserter(machines));
  return machines;
}

/// Returns all indices below `machine_count`: `own_index`, the next two of its group, and the others from there on.
std::vector<std::size_t> order_machine_indices(std::size_t machine_count, std::size_t own_index) {
  const std::size_t group_count = std::max<std::size_t>(1, machine_count / replication_factor);
  std::vector<std::size_t> indices{own_index};
  while (indices.size() < std::min(replication_factor, machine_count)) {
    const std::size_t next_index = indices.back() + group_count;
    indices.push_back(next_index < machine_count ? next_index : own_index % group_count);
  }
  const std::vector<std::size_t> group = indices;
  for (std::size_t distance = 1; distance < machine_count; ++distance) {
    const std::size_t index = (group.back() + distance) % machine_count;
    if (std::ranges::count(group, index) == 0) indices.push_back(index);
  }
  return indices;
}

}  // namespace

std::size_t count_max_adjacent_losses(const StoragePeer& peer) {
  return std::max<std::size_t>(1, peer.machine_count / 4);
}

std::size_t count_required_copies(std::span<const StoragePeer> peers) {
  return count_distinct(peers, &StoragePeer::machine, replication_factor);
}

Spread measure_spread(std::span<const StoragePeer> peers) {
  if (peers.empty()) return {};
  std::vector<std::size_t> indices;
  for (const StoragePeer& peer : peers) indices.push_back(peer.machine_index);
  std::ranges::sort(indices);
  const std::size_t machine_count = peers.front().machine_count;
  std::size_t adjacent_count = indices.back() - indices.front() + 1;
  for (std::size_t index = 1; index < indices.size(); ++index)
    adjacent_count = std::min(adjacent_count, machine_count - (indices[index] - indices[index - 1]) + 1);
  return {count_required_copies(peers),
          count_distinct(peers, &StoragePeer::domain, peers.front().required_domain_count),
          std::min(adjacent_count, count_max_adjacent_losses(peers.front()) + 1)};
}

CorrelatedLoss measure_correlated_loss(std::span<const StoragePeer> peers) {
  CorrelatedLoss loss;
  for (const StoragePeer& first : peers) {
    const auto is_adjacent = [&](const StoragePeer& peer) {
      return (peer.machine_index + peer.machine_count - first.machine_index) % peer.machine_count <
             count_max_adjacent_losses(peer);
    };
    loss = {std::max<std::size_t>(loss.on_machine, std::ranges::count(peers, first.machine, &StoragePeer::machine)),
            std::max<std::size_t>(loss.in_domain, std::ranges::count(peers, first.domain, &StoragePeer::domain)),
            std::max<std::size_t>(loss.on_adjacent_machines, std::ranges::count_if(peers, is_adjacent))};
  }
  return loss;
}

ReplicaPlacement::ReplicaPlacement(std::span<const StoragePeer> members, std::uint32_t node_index)
    : member_count_(members.size()), member_spread_(measure_spread(members)), peer_spread_(member_spread_) {
  const StoragePeer& self = members[node_index];
  const std::vector<Machine> machines = list_machines(members);
  const auto own_machine =
      std::ranges::find_if(machines, [&](const Machine& machine) { return machine.front()->machine == self.machine; });
  const auto local_index = static_cast<std::size_t>(std::ranges::find(*own_machine, &self) - own_machine->begin());
  const std::vector<std::size_t> indices = order_machine_indices(machines.size(), own_machine - machines.begin());
  for (std::size_t distance = 0; peers_.size() < members.size(); ++distance) {
    for (const std::size_t index : indices) {
      const Machine& nodes = machines[index];
      if (distance < nodes.size()) peers_.push_back(*nodes[(local_index + distance) % nodes.size()]);
    }
  }
}

void ReplicaPlacement::set_spares(std::span<const StoragePeer> spares) {
  peers_.resize(member_count_);
  peers_.insert(peers_.end(), spares.begin(), spares.end());
  // The membership may have changed since the members were listed.
  for (StoragePeer& spare : std::span(peers_).subspan(member_count_)) {
    spare.machine_count = peers_.front().machine_count;
    spare.required_domain_count = peers_.front().required_domain_count;
    spare.machine_index %= spare.machine_count;
  }
  peer_spread_ = measure_spread(peers_);
}

bool ReplicaPlacement::are_members_sufficient() const {
  const StoragePeer& self = peers_.front();
  return member_spread_.machine_count == replication_factor &&
         (member_spread_.domain_count == self.required_domain_count || self.domain.empty()) &&
         (member_spread_.adjacent_count > count_max_adjacent_losses(self) || self.machine_count == 1);
}

bool ReplicaPlacement::is_satisfied(std::span<const StoragePeer> holders) const {
  return measure_spread(holders) == peer_spread_;
}

const StoragePeer* ReplicaPlacement::find_next_server(std::vector<StoragePeer> holders,
                                                      const std::function<bool(NodeId)>& is_eligible) const {
  const Spread holder_spread = measure_spread(holders);
  // A further copy follows, which can still make up for this choice. So the order of the groups decides.
  const bool is_any_machine_enough = holder_spread.machine_count + 1 < peer_spread_.machine_count;
  const StoragePeer* best_peer = nullptr;
  Spread best_spread = holder_spread;
  for (auto peer = peers_.begin(); peer != peers_.end() && best_spread != peer_spread_; ++peer) {
    if (std::ranges::count(holders, peer->machine, &StoragePeer::machine) != 0 || !is_eligible(peer->id)) continue;
    holders.push_back(*peer);
    const Spread spread = measure_spread(holders);
    // Each further copy adds at most one domain.
    if (is_any_machine_enough &&
        spread.domain_count + peer_spread_.machine_count >= peer_spread_.domain_count + spread.machine_count)
      return &*peer;
    if (spread > best_spread) {
      best_peer = &*peer;
      best_spread = spread;
    }
    holders.pop_back();
  }
  return best_peer;
}

std::vector<StoragePeer> ReplicaPlacement::choose_servers(
    std::vector<StoragePeer> holders, const std::function<Availability(NodeId)>& get_availability) const {
  const auto holder_count = std::ssize(holders);
  for (const Availability availability : {Availability::available, Availability::slow}) {
    while (availability == Availability::available || count_required_copies(holders) < get_required_copy_count()) {
      const StoragePeer* server =
          find_next_server(holders, [&](NodeId id) { return get_availability(id) == availability; });
      if (server == nullptr) break;
      holders.push_back(*server);
    }
  }
  return {holders.begin() + holder_count, holders.end()};
}

}  // namespace reprise::storage
