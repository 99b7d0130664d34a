// What commands without an agent read of the agents' state files.
#pragma once

#include "checkpoint/commit_record.hpp"
#include "checkpoint/run_identity.hpp"
#include "platform/disk.hpp"

namespace reprise::storage {

struct StoredState {
  std::uint32_t node = 0;
  bool is_shared = false;  ///< It is from a shared checkpoint directory.
  RunIdentity run;
  std::optional<Lineage> lineage;
  std::string record;  ///< From encode_commit_record(), or empty.
  std::uint64_t last_epoch = 0;
  std::uint64_t promised_epoch = 0;
  std::uint64_t superseding_epoch = 0;  ///< The record of a state with an earlier `last_epoch` is abandoned.
  RunCommands commands;                 ///< Up to `last_epoch`.
  bool has_rank_zero = false;           ///< In `last_epoch`.
  bool are_outputs_local = false;       ///< In `last_epoch`. Also false in a state of 0.4.0, which does not record it.

  [[nodiscard]] StateIdentity get_identity() const { return {node, &run, lineage ? &*lineage : nullptr, last_epoch}; }
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(StoredState, node, is_shared, run, lineage, record, last_epoch, promised_epoch,
                                   superseding_epoch, commands, has_rank_zero, are_outputs_local)

/// The state in the directory of `node`. Its run id is empty if there is none. Throws Error if it is unreadable.
StoredState read_stored_state(Disk& disk, const Path& node_directory, std::uint32_t node = 0);
/// The states in the directories of `nodes`, without the unreadable ones. Throws Error if one of those may hold the
/// only commit record.
std::vector<StoredState> read_stored_states(Disk& disk, const Path& run_directory,
                                            std::span<const std::uint32_t> nodes);
/// The latest state in a shared checkpoint directory, in the same way.
StoredState read_shared_state(Disk& disk, const Path& shared_directory);

/// Returns the state with the newest commit record of the run that `states` mean. A shared checkpoint directory decides
/// alone. Throws Error if it is not clear which run is meant.
StoredState select_stored_state(std::span<const StoredState> states);

}  // namespace reprise::storage
