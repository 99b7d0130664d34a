// The types that the parts of the file server share.
#pragma once

#include <boost/range/iterator_range_core.hpp>
#include <chrono>
#include <cstdint>
#include <map>
#include <optional>
#include <string>
#include <system_error>

#include "files/protocol.hpp"
#include "reprise/error.hpp"

namespace reprise::files {

/// The values are part of the journal's format.
enum class FileKind : std::uint8_t { absent, regular, directory, symlink, special, fifo };

inline std::uint32_t get_default_mode(FileKind kind) { return kind == FileKind::directory ? 0755 : 0644; }

struct FileAttributes {
  FileKind kind = FileKind::absent;
  std::uint32_t mode = 0;
  std::uint64_t size = 0;
  std::int64_t modification_time = 0;  ///< In nanoseconds.
  // These two do not count in a comparison.
  std::uint64_t inode = 0;
  std::uint64_t link_count = 0;

  [[nodiscard]] bool exists() const { return kind != FileKind::absent; }
  [[nodiscard]] bool is_directory() const { return kind == FileKind::directory; }
  bool operator==(const FileAttributes& other) const {
    return kind == other.kind && mode == other.mode && size == other.size &&
           modification_time == other.modification_time;
  }
};

/// Who has produced a file, or its absence.
enum class FileSource : std::uint8_t {
  original,  ///< Not this run.
  output,    ///< A task that declares it.
  program,   ///< Code outside tasks.
  task,      ///< A task of this node that does not declare it.
  direct     ///< Unknown: the path is not part of the view.
};

/// What a process sees at a path.
struct FileState : FileAttributes {
  std::string path{};  ///< Absolute, and without symbolic links.
  FileSource source = FileSource::original;
  std::string location{};  ///< Where its content is. Empty if this node does not have it.

  // Of an original or an output.
  std::string first_path{};   ///< Its path before the program renamed it.
  std::uint64_t version = 0;  ///< The stream position after the launch of an output, or 0.
  bool is_complete = false;   ///< The directory has no entries but those in the journal.
  bool is_kept = false;       ///< The attributes come from the journal.
  bool is_remote = false;     ///< An output that this process knows only from the notes and records of the writer.
  bool may_exist_elsewhere = false;  ///< It seems absent, but may be an output that only another machine has.

  bool is_outdated = false;   ///< The caller sees the path as it was at its position, but that content is gone.
  std::string linked_path{};  ///< The path of the call, if it has followed symbolic links, and only original ones.
  VisibleTime visible_time{};

  [[nodiscard]] bool is_versioned() const { return source == FileSource::original || source == FileSource::output; }
};

/// Some archives and file systems round a time down to an even count of seconds.
inline constexpr std::int64_t coarse_time_error = 2 * nanoseconds_per_second;

/// Whether the modification time `copied_time` is `time`, or the result of such a rounding.
inline bool matches_time(std::int64_t copied_time, std::int64_t time) {
  return copied_time == time ||
         (copied_time % nanoseconds_per_second == 0 && copied_time < time && time < copied_time + coarse_time_error);
}

inline std::int64_t get_file_time() {
  return std::chrono::nanoseconds(std::chrono::system_clock::now().time_since_epoch()).count();
}

/// The part that a process plays in its epoch.
struct ViewRole {
  std::uint64_t epoch = 0;
  bool has_rank_zero = false;
  bool is_executing = false;         ///< False during a fast-forward.
  std::uint64_t start_position = 0;  ///< Of the checkpoint that the epoch starts from.
  bool is_changed_input_accepted = false;
  bool is_sequential = false;
  bool are_outputs_synchronous = false;   ///< A launch with an output returns when that is published.
  bool are_launches_synchronous = false;  ///< The issuing thread is in the launch of each running task.
  std::uint64_t start_epoch = 0;          ///< See CheckpointId::origin_epoch.
  bool has_single_worker = false;         ///< Only the issuing thread runs tasks.
  bool is_follower = false;               ///< It has no rank, so the run does not depend on it.
  /// When the agent configured the epoch, in the nanoseconds of file times.
  std::int64_t start_time = get_file_time();

  /// Whether the process changes the real files.
  [[nodiscard]] bool is_writer() const { return has_rank_zero && is_executing; }
};

/// The request that is being served.
struct Access {
  Caller caller{};  ///< With a position. Scope::runtime looks at files without recording or waiting.
  pid_t pid = 0;
  std::uint64_t waited_milliseconds = 0;
};

inline constexpr Access internal_access{{Scope::runtime}};

/// Ends a request with Outcome::retry.
struct RetryRequest {};

/// An input differs from what the run has seen. An earlier checkpoint may still match.
struct ChangedInputError : Error {
  using Error::Error;
};

/// Code needs an output in a way that is exact only with ViewRole::are_outputs_synchronous.
struct OutputConflictError : Error {
  using Error::Error;
};

/// A task needs a file in a way that is exact only with ViewRole::are_launches_synchronous.
struct LaunchConflictError : Error {
  using Error::Error;
};

/// A task uses the state of its process or thread in a way that is exact only with ViewRole::has_single_worker.
struct WorkerConflictError : Error {
  using Error::Error;
};

/// The process has seen a file that has since been corrected, so a recovery must replace the process.
struct RestartError : Error {
  using Error::Error;
};

/// A file system or a quota has too little space for a copy.
struct FullDiskError : Error {
  using Error::Error;
};

inline bool is_space_error(int error) { return error == ENOSPC || error == EDQUOT; }

/// Throws FullDiskError if the errno value `error` is a space error, and otherwise Error.
[[noreturn]] inline void throw_disk_error(int error, const std::string& message) {
  if (is_space_error(error)) throw FullDiskError(message);
  throw Error(message);
}

/// Ends a request with an errno value.
[[noreturn]] inline void throw_errno(int error) { throw std::system_error(error, std::generic_category()); }

inline std::string get_parent_path(const std::string& path) { return path.substr(0, path.rfind('/')); }
inline std::string get_file_name(const std::string& path) { return path.substr(path.rfind('/') + 1); }

/// Stored paths are relative to the working directory, which may differ between nodes and move between invocations.
inline std::string shorten_path(const std::string& path, const std::string& working_directory) {
  return path.starts_with(working_directory + '/') ? path.substr(working_directory.size() + 1) : path;
}
inline std::string expand_path(const std::string& path, const std::string& working_directory) {
  return path.starts_with('/') ? path : working_directory + '/' + path;
}

/// The entries of a map by path that lie below `directory`.
template <class Map>
auto get_descendants(Map& entries, const std::string& directory) {
  // Clang 14 cannot compile the boost::make_iterator_range of libstdc++.
  using Iterator = decltype(entries.begin());
  struct Range {
    Iterator first, last;
    [[nodiscard]] Iterator begin() const { return first; }
    [[nodiscard]] Iterator end() const { return last; }
  };
  return Range{entries.lower_bound(directory + '/'), entries.lower_bound(directory + char{'/' + 1})};
}

/// Adds the names of those entries that are directly in `directory` to `listing`, with kinds that are yet to be
/// resolved.
template <class Map>
void add_entry_names(const Map& entries, const std::string& directory, std::map<std::string, FileKind>& listing) {
  for (const auto& entry : get_descendants(entries, directory)) {
    if (entry.first.rfind('/') == directory.size()) listing[get_file_name(entry.first)] = FileKind::absent;
  }
}

}  // namespace reprise::files
