#pragma once

#include <cstdint>
#include <map>
#include <optional>

namespace reprise::files {

/// Identifies a checkpoint among all branches of a run.
struct CheckpointKey {
  std::uint64_t position = 0;
  std::uint64_t epoch = 0;  ///< See CheckpointId::origin_epoch.

  auto operator<=>(const CheckpointKey&) const = default;
};

/// One history of the stream: which epoch has executed each position.
class Branch {
 public:
  /// `epoch` has executed the positions above `start_position`, up to the start of an epoch that was added before.
  void add_earlier_epoch(std::uint64_t epoch, std::uint64_t start_position);
  /// Returns 0 before the first known epoch.
  [[nodiscard]] std::uint64_t get_epoch(std::uint64_t position) const;

 private:
  std::map<std::uint64_t, std::uint64_t> epochs_;  ///< By start position.
};

/// The epochs that have written to a journal. Each continues a checkpoint of an earlier one, which after
/// `--resume-from` need not be the latest.
class EpochTree {
 public:
  /// `origin_epoch` is that of the checkpoint at `start_position`. The claims of version 0.4 have none.
  void add_epoch(std::uint64_t epoch, std::uint64_t start_position, std::optional<std::uint64_t> origin_epoch);
  /// The history of the checkpoints with `origin_epoch`.
  [[nodiscard]] Branch get_branch(std::uint64_t origin_epoch) const;
  /// Whether `checkpoint` is `descendant`, or precedes it in its history.
  [[nodiscard]] bool is_ancestor(CheckpointKey checkpoint, CheckpointKey descendant) const;

 private:
  struct Start {
    std::uint64_t position = 0;
    std::uint64_t parent_epoch = 0;
  };

  /// The known epoch that stands for `origin_epoch`, whose writer may have had another journal, or 0.
  [[nodiscard]] std::uint64_t find_epoch(std::uint64_t origin_epoch) const;

  std::map<std::uint64_t, Start> starts_;  ///< By epoch.
  std::uint64_t last_epoch_without_origin_ = 0;
};

}  // namespace reprise::files
