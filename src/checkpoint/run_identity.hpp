// Which run a stored state belongs to. docs/checkpoint-format.md describes the rules.
#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "encoding/serialization.hpp"

namespace reprise {

/// One command of the user that has started or resumed a run.
struct RunCommand {
  std::uint64_t first_epoch = 0;
  std::string id;
  bool operator==(const RunCommand&) const = default;
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(RunCommand, first_epoch, id)

/// Oldest first. Only the latest ones are kept, and none from before version 0.4.1.
using RunCommands = std::vector<RunCommand>;
constexpr std::size_t max_command_count = 64;

void append_command(RunCommands& commands, RunCommand command);
bool has_command(const RunCommands& commands, const std::string& id);

/// The commands that have led to a commit record. A copy of a run directory has the run id of its original, but their
/// lineages fork at the next resume of either.
struct Lineage {
  std::uint64_t epoch = 0;  ///< Of the record.
  RunCommands commands;
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Lineage, epoch, commands)

/// Whether one record descends from the other. Only then may their epochs and positions order them.
bool is_same_lineage(const Lineage& lineage, const Lineage& other);

struct RunIdentity {
  std::string run_id;                            ///< Empty if there is no state.
  std::vector<std::string> overwritten_run_ids;  ///< The latest runs that `--overwrite` has replaced by this one.
  std::uint32_t node_count = 0;                  ///< Of the latest command, spares included. 0 up to version 0.4.0.

  [[nodiscard]] bool has_overwritten(const std::string& other_run_id) const;
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(RunIdentity, run_id, overwritten_run_ids, node_count)

/// Refers to the identity of one node's state.
struct StateIdentity {
  std::uint32_t node = 0;
  const RunIdentity* run = nullptr;
  const Lineage* lineage = nullptr;  ///< Null if the state has no commit record.
  std::uint64_t last_epoch = 0;
  bool is_current = false;  ///< A running agent has been in an epoch of that run.
};

/// Whether both are states of one run, whose records have one lineage.
bool is_same_run(const StateIdentity& state, const StateIdentity& other);

struct RunSelection {
  std::optional<StateIdentity> state;  ///< It has the run's record of the highest epoch. Empty if there is no run.
  std::string conflict;                ///< If the states do not tell which run is meant, a message that names two.

  [[nodiscard]] bool contains(const StateIdentity& other) const { return state && is_same_run(*state, other); }
};

/// Finds the run that a command means, if `states` include those of earlier runs or of a copy. `node_count` is that of
/// the command, if it starts nodes.
RunSelection select_run(std::span<const StateIdentity> states, std::uint32_t node_count = 0);

}  // namespace reprise
