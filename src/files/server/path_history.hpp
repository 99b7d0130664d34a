#pragma once

#include <vector>

#include "files/server/file_state.hpp"

namespace reprise::files {

/// How a file has got its path. The values are part of the journal's format.
enum class PublicationKind : std::uint8_t {
  staged,     ///< Rank 0 has renamed the file that the task has written.
  delivered,  ///< Rank 0 has written it from copies, so a checkpoint after its task may precede it.
  restored,   ///< Rank 0 has put back the version of a checkpoint.
  local,      ///< The node of the task has renamed it, under `--output-location local`.
  program     ///< Code outside tasks has replaced the previous publication, whose position and epoch this one has.
};

struct Publication {
  /// No file is expected to match.
  static constexpr std::int64_t unknown_time = 1;

  PublicationKind kind = PublicationKind::staged;
  std::uint64_t position = 0;  ///< Of the task, or max_position for a node's part of a store.
  /// From hash_output(). A local one has the hash of its record instead, and 0 until it has its path.
  std::uint64_t hash = 0;
  std::uint64_t epoch = 0;
  std::int64_t modification_time = unknown_time;

  [[nodiscard]] bool is_confirmed_local() const { return kind == PublicationKind::local && hash != 0; }
  bool operator==(const Publication&) const = default;
};

/// What the run has put at one path of this machine. A file is identified by its modification time, so one that the
/// user has put there since has no publication. No function touches a file.
struct PathHistory {
  /// The latest first. It has the last one, that of the file which stays if the rename does not follow, and the last
  /// confirmed local one of each recent epoch.
  std::vector<Publication> publications{};
  /// Of the first task, if that has found no file and only files of the run have followed.
  std::optional<std::uint64_t> creation_position{};
  bool is_local_creation = false;  ///< That was under `local`.
  /// The tasks that have published the content of the last staged or delivered file. Empty if that is not current.
  std::optional<PositionRange> hashed_positions{};

  /// Returns the publication of a file with `modification_time`, or null. One of the program matches any time, unless
  /// `is_output`.
  [[nodiscard]] const Publication* find_publication(std::int64_t modification_time, bool is_output = false) const;
  /// Returns the last staged or delivered publication, or null unless `hashed_positions` is set.
  [[nodiscard]] const Publication* find_hashed_publication() const;

  /// `replaced_time` is the modification time of the real file, if there is one.
  void add_publication(const Publication& publication, std::optional<std::int64_t> replaced_time);
  /// The local `publication` has got its path.
  void confirm_publication(Publication publication);

  bool operator==(const PathHistory&) const = default;
};

/// The result fits in a symbolic link. docs/checkpoint-format.md describes it.
std::string encode_history(const PathHistory& history);
/// Returns an empty history for a damaged `text`.
PathHistory decode_history(std::string_view text);

}  // namespace reprise::files
