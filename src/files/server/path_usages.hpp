#pragma once

#include <map>

#include "files/server/file_state.hpp"

namespace reprise::files {

/// What the results depend on. Each value includes the earlier ones.
enum class Dependence : std::uint8_t { none, existence, content };
/// How the tasks of this process have examined a path. Each value includes the earlier ones.
enum class TaskAccess : std::uint8_t { none, lookup, listing };
/// What the program has last changed without replacing the inode.
enum class Modification : std::uint8_t { none, attributes, directory_entries };

/// The launches that have declared a path as their output. All versions are 0 if there is none.
struct OutputLaunches {
  std::uint64_t first_version = 0;
  std::uint64_t last_version = 0;
  std::uint64_t task_position = 0;                        ///< Of the point of the last launch that writes the path.
  std::uint64_t first_predicated_version = max_position;  ///< From here on, skipped tasks may have left no file.
  bool is_predicated = false;                             ///< The task of the last launch may have been skipped.
  bool is_creation = false;  ///< Nothing had the path before the last launch, so a real file there is published.
};

/// What this process has learned about the original or the output at a path.
struct PathUsage {
  std::optional<FileAttributes> original_attributes{};
  std::optional<FileAttributes> confirmed_attributes{};  ///< Of the real file, when the journal last had no entry.
  Dependence dependence = Dependence::none;              ///< On the latest version.
  TaskAccess task_access = TaskAccess::none;
  Modification modification = Modification::none;
  OutputLaunches output{};
  std::uint64_t listing_count = 0;                 ///< By the program.
  std::uint64_t linked_version = 0;                ///< Of the latest output whose path follows this symbolic link.
  std::uint64_t creation_position = max_position;  ///< Where the program has first created the path.
  bool is_read_by_program = false;                 ///< Any version, so every fast-forward needs the content.
  bool is_above_output = false;                    ///< A task may have created this directory for its output.
  bool was_real_directory = false;

  [[nodiscard]] bool is_observed() const { return dependence != Dependence::none; }
  [[nodiscard]] bool is_read() const { return dependence == Dependence::content; }
};

/// The PathUsage of each path that this process has resolved. The writer decides from it which versions to keep.
class PathUsages {
 public:
  [[nodiscard]] const std::map<std::string, PathUsage>& get_entries() const { return entries_; }
  [[nodiscard]] bool contains(const std::string& path) const { return entries_.contains(path); }
  /// Adds `path` if it is new.
  const PathUsage& use_path(const std::string& path) { return entries_[path]; }
  /// Returns the default if `path` is new.
  [[nodiscard]] const PathUsage& get_usage(const std::string& path) const;
  [[nodiscard]] bool is_listed(const std::string& directory) const;
  /// Whether a launch with the output `path` has had a predicate, up to that of `version`.
  [[nodiscard]] bool has_predicated_output(const std::string& path, std::uint64_t version = max_position - 1) const {
    return get_usage(path).output.first_predicated_version <= version;
  }
  /// Whether a launch has since declared another version at or above the first path of `file`.
  [[nodiscard]] bool is_superseded(const FileState& file) const;

  // These add `path` if it is new.
  void set_original(const std::string& path, const FileAttributes& file) { entries_[path].original_attributes = file; }
  void confirm_attributes(const std::string& path, const FileAttributes& attributes);
  /// Code of `scope` depends on `file`, which is an original or an output.
  void add_dependence(const FileState& file, Dependence dependence, Scope scope);
  /// Returns the number of the program's earlier listings of `path`.
  std::uint64_t add_program_listing(const std::string& path) { return entries_[path].listing_count++; }
  /// Returns whether this is the first one.
  bool add_task_listing(const std::string& path);
  void add_program_read(const std::string& path) { entries_[path].is_read_by_program = true; }
  void set_modification(const std::string& path, Modification value) { entries_[path].modification = value; }
  void set_linked_version(const std::string& path, std::uint64_t version) { entries_[path].linked_version = version; }
  void set_creation_position(const std::string& path, std::uint64_t value) { entries_[path].creation_position = value; }
  void mark_directories_above_output(const std::string& path);
  /// `launch` replaces `file` and its members, whose usages start anew. `needs_original` keeps the attributes of the
  /// original at that path.
  void add_output(const FileState& file, OutputLaunches launch, bool needs_original);
  void forget_path(const std::string& path) { entries_.erase(path); }

 private:
  std::map<std::string, PathUsage> entries_;
};

}  // namespace reprise::files
