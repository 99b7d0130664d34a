#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "files/server/content_hashes.hpp"

namespace reprise::files {

/// The inputs that the epochs of one invocation have read. A recovery repeats code whose lines are already printed, and
/// whose inputs no checkpoint has yet. The log is not synced, and ends at the first error of its disk.
class InputLog {
 public:
  struct Options {
    std::string directory{};                          ///< This node's, with one file for each epoch.
    std::vector<std::string> readable_directories{};  ///< Those of the nodes that see the same files, and this one's.
    std::uint64_t invocation_id = 0;
  };

  enum class Mark : std::uint8_t {
    excluded,  ///< The run has changed the path, or has seen a file appear there.
    polled,    ///< The program has looked for an absent file repeatedly, with no launch in between.
    passed     ///< It has then made a launch.
  };

  InputLog(Options options, const ViewRole& role, VersionJournal& journal, std::string working_directory)
      : options_(std::move(options)),
        role_(role),
        journal_(journal),
        working_directory_(std::move(working_directory)) {}

  void add_read(const std::string& path, const Fingerprint& fingerprint) { append_entry(path, fingerprint); }
  /// The program has found no file at `path`. The entry is pending until write_pending_absences().
  void add_absence(const std::string& path);
  void cancel_absence(const std::string& path) { pending_absences_.erase(path); }
  /// Thread-safe.
  [[nodiscard]] bool has_pending_absences() const { return has_pending_absences_; }
  void write_pending_absences();
  /// All nodes that share the journal see the marks.
  void add_mark(Mark mark, const std::string& path);
  /// Whether `path` or a directory above it has Mark::excluded.
  bool is_excluded(const std::string& path);
  /// Whether an earlier epoch has found no file at `path`, and none has read one there or has ended while it waited.
  bool has_absence(const std::string& path);
  /// What an earlier epoch has read at `path`.
  std::optional<Fingerprint> find_read(const std::string& path);
  /// The paths for which find_read() has a result.
  std::vector<std::string> list_read_paths();

 private:
  void load_earlier_epochs();
  [[nodiscard]] std::string get_note_name(Mark mark, const std::string& path) const;
  bool has_mark(Mark mark, const std::string& path) {
    return journal_.read_note(get_note_name(mark, path)).has_value();
  }
  /// An entry without a `fingerprint` is an absence.
  void append_entry(const std::string& path, const std::optional<Fingerprint>& fingerprint);
  void load_entries(const std::string& log_path);

  const Options options_;
  const ViewRole& role_;
  VersionJournal& journal_;
  const std::string working_directory_;
  Descriptor file_;
  std::uint64_t file_epoch_ = 0;
  std::set<std::string> pending_absences_;
  std::atomic<bool> has_pending_absences_ = false;
  std::map<std::string, Fingerprint> earlier_reads_;
  std::set<std::string> earlier_absences_;
  std::uint64_t end_epoch_ = 0;  ///< These two cover the epochs before this one.
};

}  // namespace reprise::files
