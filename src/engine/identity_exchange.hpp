#pragma once

#include "engine/engine.hpp"

namespace reprise {

/// Compares the code and the math library of each node with those of its parent in the control tree, without blocking.
class IdentityExchange {
 public:
  /// Either all nodes have a NodeContext::identity, or none has.
  IdentityExchange(const Stream& stream, Engine& engine);

  /// Whether all nodes of this node's subtree are known to be equal. A difference throws Error when it arrives.
  [[nodiscard]] bool is_verified() const { return missing_child_count_ == 0; }

  /// Returns the libraries and input files that this node has added since the last call, as entries for a collective.
  /// Their keys follow all stream positions.
  std::string take_new_entries();
  /// Adds the components among `entries`, and returns the other entries. Throws Error if nodes differ.
  std::string merge_entries(std::string entries);

 private:
  void report_if_verified();

  ProgramIdentity* identity_;
  std::uint32_t node_index_;
  Messenger& messenger_;
  std::optional<std::uint32_t> parent_;
  std::size_t missing_child_count_ = 0;
};

}  // namespace reprise
