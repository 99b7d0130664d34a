#pragma once

#include "engine/identity_exchange.hpp"

namespace reprise {

/// Machines with their own copies of the forcing compare them before the program gets a result that may depend on one.
/// The nodes agree on the times that each comparison covers, so the next one follows the first use of another file.
class ForcingComparison {
 public:
  ForcingComparison(Stream& stream, IdentityExchange& identity_exchange)
      : stream_(stream), identity_exchange_(identity_exchange), start_position_(stream.position) {}

  /// Takes Stream::forcing_uses, and returns the collective that the program must wait for, if there is one.
  std::optional<Collectives::Request> take_request();
  /// `result` is that of the collective.
  void add_result(std::string_view result);

 private:
  Stream& stream_;
  IdentityExchange& identity_exchange_;
  const std::uint64_t start_position_;  ///< The nodes may have fast-forwarded differently up to here.
  std::map<std::uint64_t, TimeInterval> compared_intervals_;  ///< With the keys of ForcingUses.
  std::vector<std::uint64_t> requested_keys_;
};

}  // namespace reprise
