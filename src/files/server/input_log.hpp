#pragma once

#include <array>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "files/server/content_hashes.hpp"

namespace reprise::files {

/// After this many look-ups or listings without a launch in between, code may be waiting for a file.
inline constexpr std::uint64_t min_poll_count = 3;

/// What the epochs of one invocation have seen of their inputs. A recovery repeats code whose lines are already
/// printed, and whose inputs no checkpoint has yet. An epoch logs only what its node has not logged before. The log
/// is not synced, and a failed write throws Error.
class InputLog {
 public:
  using Names = std::set<std::string>;
  using Snapshot = std::map<std::string, Names>;  ///< By directory.

  struct Options {
    std::string directory{};                          ///< This node's, with one file for each epoch.
    std::vector<std::string> readable_directories{};  ///< Those of the nodes that see the same files, and this one's.
    std::uint64_t invocation_id = 0;
    std::int64_t start_time = 0;    ///< Of this node's agent, in the nanoseconds of file times.
    std::uint64_t first_epoch = 1;  ///< Of the invocation.
    /// Some directories at `start_time`. Null if all machines see the marks.
    std::shared_ptr<const Snapshot> start_snapshot{};
  };

  enum class Mark : std::uint8_t {
    excluded,    ///< A task has changed the path, or a directory above it.
    appeared,    ///< A process has found no file at the path, and later one.
    task_files,  ///< Tasks have created files in the directory that have no Mark::excluded.
    task_input,  ///< A task has read or found the file. The value identifies the version.
    awaited,     ///< A task may have waited for the file to appear or to go.
    listed,      ///< A task has listed the directory. The value identifies the names. See merge_task_listing().
    started,     ///< See share_start_time().
    created,     ///< The first change of the path by a task has created it. The value is the position of that task.
    read,        ///< A task has read the file. See TaskUpdates.
    missed       ///< A task has not found the file. With a final slash, any entry of that directory.
  };

  /// The first and the last position of the look-ups with one result.
  struct Interval {
    std::uint64_t first = max_position;
    std::uint64_t last = 0;
    bool is_wait = false;  ///< The code at `last` may have been waiting for another result.
    /// How often code outside tasks has missed the file at `last`. It is 0 for a wait that is too long to repeat.
    std::uint64_t miss_count = 0;

    [[nodiscard]] bool contains(std::uint64_t position) const { return first <= position && position <= last; }
  };

  /// What the earlier epochs have seen at a path.
  struct History {
    std::optional<Fingerprint> fingerprint;
    std::array<Interval, 2> lookups;  ///< Indexed by whether the file existed.
    bool has_both_results_in_one_log = false;
    std::string link_target;
    std::map<std::uint64_t, std::vector<std::shared_ptr<const Names>>> listings;  ///< By position, in their order.
    bool is_changed_by_run = false;
  };
  using Histories = std::map<std::string, History>;  ///< By path.

  InputLog(Options options, const ViewRole& role, VersionJournal& journal, std::string working_directory)
      : options_(std::move(options)),
        role_(role),
        journal_(journal),
        working_directory_(std::move(working_directory)) {}

  void add_read(const std::string& path, const Fingerprint& fingerprint);
  /// Returns how often this epoch has had that result at the caller's position, or 0 if it has had it at a later one.
  std::uint64_t add_lookup(const std::string& path, bool exists, const Caller& caller);
  /// Whether code outside tasks at `position` has missed `path` more often in an earlier epoch than in this one, and
  /// has not found it. That code may have stopped waiting, so its repeat must miss the file as often. Without
  /// `has_all_logs`, that applies only to a wait, since a node without a log would find the file.
  bool has_unrepeated_miss(const std::string& path, std::uint64_t position, bool has_all_logs);
  /// Whether record_release() may end a wait: one look-up of a task, or several of the program.
  [[nodiscard]] bool has_polled_paths() const { return !polled_paths_.empty(); }
  /// The program has made the launches before `end_position`, so it has not waited for the files before them.
  void record_release(std::uint64_t end_position);
  void add_link(const std::string& path, const std::string& target);
  void add_listing(const std::string& directory, std::uint64_t position, const Names& names);
  /// The program changes `path`, or declares an output there.
  void add_change(const std::string& path);
  /// All nodes that share the journal see the marks.
  void add_mark(Mark mark, const std::string& path, std::uint64_t value = 1);
  std::optional<std::uint64_t> read_mark(Mark mark, const std::string& path);
  bool has_mark(Mark mark, const std::string& path) { return read_mark(mark, path).has_value(); }
  /// Whether `path` or a directory above it has Mark::excluded.
  bool is_excluded(const std::string& path);
  Histories& get_histories();
  /// Returns an empty History for a path that no earlier epoch has used.
  const History& get_history(const std::string& path);
  /// Adds `names` to the journal. Returns all that the tasks of the nodes that share it have listed in `directory`.
  const Names& merge_task_listing(const std::string& directory, const Names& names);
  /// Returns the start time of the first agent that has called this and shares the journal, unless this one is earlier.
  std::int64_t share_start_time();
  /// Every run of a task after the checkpoint has seen the changes up to this time. It is at least the start time.
  std::int64_t get_settled_time();
  /// The tasks before it had finished before any task after the checkpoint started.
  [[nodiscard]] std::uint64_t get_settled_position() const { return settled_position_; }
  void set_settled_point(std::int64_t time, std::uint64_t position) {
    settled_time_ = time;
    settled_position_ = position;
  }
  [[nodiscard]] const Options& get_options() const { return options_; }

 private:
  enum class EntryType : char { read = 'r', lookup = 'u', link = 'k', listing = 'l', change = 'c' };
  /// An entry's numbers have a fixed width, so that a repeated look-up can overwrite its entry.
  using Numbers = std::array<std::uint64_t, 4>;
  struct Lookup {
    Interval positions;
    std::uint64_t repeat_count = 0;  ///< At `positions.last`.
    std::optional<off_t> offset;
    std::chrono::steady_clock::time_point start_time;  ///< Of the first look-up at `positions.last`.
  };

  struct Listings {
    std::optional<Names> last_names;                ///< In this epoch's file.
    std::map<std::uint64_t, std::uint64_t> counts;  ///< By position.
  };

  [[nodiscard]] std::string get_note_name(Mark mark, const std::string& path) const;
  /// Has no effect unless the epoch has changed.
  void start_epoch();
  void open_file();
  [[nodiscard]] const History& get_own_history(const std::string& path) const;
  /// Returns the offset of the entry, which by default is appended.
  off_t write_entry(EntryType type, const Numbers& numbers, const std::string& path, const std::string& text = "",
                    std::optional<off_t> offset = std::nullopt);
  void write_lookup(const std::string& path, bool exists);
  static void load_entries(const std::string& log_path, Histories& histories);
  static void load_directory(const std::string& directory, std::uint64_t end_epoch, Histories& histories);

  const Options options_;
  const ViewRole& role_;
  VersionJournal& journal_;
  const std::string working_directory_;
  Descriptor file_;
  std::uint64_t file_epoch_ = 0;
  off_t file_size_ = 0;
  off_t reserved_size_ = 0;
  Histories own_histories_;  ///< From the earlier files of this node.
  // What that file has, by path.
  std::map<std::string, std::array<Lookup, 2>> lookups_;
  std::set<std::pair<std::string, bool>> polled_paths_;  ///< With whether the file exists.
  std::set<std::string> links_;
  std::map<std::string, Listings> listings_;

  std::map<std::string, std::pair<Names, std::size_t>> task_listings_;  ///< Each with the number of its notes.
  std::int64_t start_time_ = 0;
  std::int64_t settled_time_ = 0;
  std::uint64_t settled_position_ = 0;
  Histories histories_;
  std::uint64_t end_epoch_ = 0;  ///< `histories_` covers the epochs before this one.
};

}  // namespace reprise::files
