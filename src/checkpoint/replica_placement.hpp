// Which nodes hold the copies of checkpoints and output files. A correlated loss takes one failure domain, or adjacent
// machines of the host list, up to a quarter of it. The list counts as a ring, since `--nodes` may go through it again.
#pragma once

#include <compare>
#include <cstdint>
#include <functional>
#include <span>
#include <vector>

#include "checkpoint/storage.hpp"

namespace reprise::storage {

inline constexpr std::size_t replication_factor = 3;

/// The most adjacent machines that a correlated loss takes from the host list of `peer`.
std::size_t count_max_adjacent_losses(const StoragePeer& peer);

/// Returns the number of machines that must hold a copy: replication_factor, or all those of `peers`.
std::size_t count_required_copies(std::span<const StoragePeer> peers);

/// How far apart some nodes are. Each member stops growing at the value from which one of the nodes survives.
struct Spread {
  std::size_t machine_count = 0;
  std::size_t domain_count = 0;
  std::size_t adjacent_count = 0;  ///< The fewest adjacent machines that include all of the nodes.
  auto operator<=>(const Spread&) const = default;
};
Spread measure_spread(std::span<const StoragePeer> peers);

/// The most of some nodes that each kind of loss can take at once.
struct CorrelatedLoss {
  std::size_t on_machine = 0;
  std::size_t in_domain = 0;
  std::size_t on_adjacent_machines = 0;
  auto operator<=>(const CorrelatedLoss&) const = default;
};
/// Takes quadratic time in the size of `peers`.
CorrelatedLoss measure_correlated_loss(std::span<const StoragePeer> peers);

/// The choices of one node. The members' machines form disjoint groups of three, and at most two groups are larger.
/// A node sends copies to its own group, so few combinations of lost machines destroy any, and it receives about as
/// much as it sends.
class ReplicaPlacement {
 public:
  enum class Availability : std::uint8_t {
    available,
    slow,  ///< It gets a copy only if the available machines are too few.
    failed
  };

  ReplicaPlacement(std::span<const StoragePeer> members, std::uint32_t node_index);

  /// Spares get the copies for which the members are too few or too close together.
  void set_spares(std::span<const StoragePeer> spares);
  /// In order of preference: this node, the other members, and the spares.
  [[nodiscard]] const std::vector<StoragePeer>& get_peers() const { return peers_; }
  /// Whether the members need no spare for any copy.
  [[nodiscard]] bool are_members_sufficient() const;
  [[nodiscard]] std::size_t get_required_copy_count() const { return peer_spread_.machine_count; }
  /// Whether a copy on `holders` survives each loss that some peer survives: correlated, or of any two machines.
  [[nodiscard]] bool is_satisfied(std::span<const StoragePeer> holders) const;
  /// Returns the peers to add to `holders`, which then satisfy the placement as far as `get_availability` allows.
  [[nodiscard]] std::vector<StoragePeer> choose_servers(
      std::vector<StoragePeer> holders, const std::function<Availability(NodeId)>& get_availability) const;

 private:
  /// Returns null if no peer that satisfies `is_eligible` adds to the Spread of `holders`.
  const StoragePeer* find_next_server(std::vector<StoragePeer> holders,
                                      const std::function<bool(NodeId)>& is_eligible) const;

  std::vector<StoragePeer> peers_;
  std::size_t member_count_;
  Spread member_spread_;
  Spread peer_spread_;
};

}  // namespace reprise::storage
