#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "checkpoint/checkpoint_service.hpp"

namespace reprise {

/// An epoch that has resumed from another checkpoint than the newest. Later epochs continue it, up to the next fork.
struct BranchFork {
  std::uint64_t epoch = 0;
  std::uint64_t parent_epoch = 0;     ///< The CheckpointId::origin_epoch of that checkpoint.
  std::uint64_t parent_position = 0;  ///< Its stream position.
};

/// Names one complete checkpoint. Records are ordered by (epoch, id.position): see is_newer().
struct CommitRecord {
  std::uint64_t epoch = 0;  ///< The epoch that wrote the checkpoint.
  CheckpointId id;
  std::string manifest_location;         ///< Opaque: the manifest's checksums and holders, a few hundred bytes.
  std::vector<CheckpointId> retained{};  ///< Earlier checkpoints that are kept too, the last committed one first.
  std::uint32_t selected_index = 0;      ///< See select_checkpoint(). It is 0 in every stored record.
  std::vector<BranchFork> forks{};       ///< The last `max_fork_count`, by ascending epoch.
};

inline constexpr std::uint32_t max_kept_checkpoint_count = 1000;
inline constexpr std::uint32_t max_named_checkpoint_count = 1000;
inline constexpr std::uint32_t max_fork_count = 1000;

struct CheckpointChoice {
  std::uint32_t index = 0;      ///< In list_checkpoints().
  bool is_before_call = false;  ///< Resume it as CheckpointKind::before_request or before_finish.
};

/// `record.id`, and then the retained ones.
std::vector<CheckpointId> list_checkpoints(const CommitRecord& record);
/// The name that the program gave it, or else "final" or "task-COUNT".
std::string get_checkpoint_name(const CheckpointId& id);
/// The names for list_checkpoints(). Only the newest final checkpoint is called "final". A repeated name gets a suffix.
std::vector<std::string> list_checkpoint_names(const CommitRecord& record);
/// Returns the index of the first checkpoint called `name`, or 0 if that is empty. Throws Error if there is none.
std::uint32_t find_checkpoint(const CommitRecord& record, std::string_view name);
/// Returns a record to resume from, in which `choice` is the checkpoint and all others are retained.
CommitRecord select_checkpoint(CommitRecord record, CheckpointChoice choice);

/// Whether the checkpoint `id` has evolved from `other`, or is that one.
bool is_descendant(const CheckpointId& id, const CheckpointId& other, const std::vector<BranchFork>& forks);

/// Acknowledging a record deletes the data of every record that is older in this order, even at a higher position.
bool is_newer(const CommitRecord& record, const CommitRecord& other);

/// Returns one line of ASCII JSON with a format version and a checksum.
std::string encode_commit_record(const CommitRecord& record);
/// Returns nothing if `text` is truncated or corrupt. Throws Error if it is intact and has an unknown format version.
std::optional<CommitRecord> decode_commit_record(std::string_view text);

}  // namespace reprise
