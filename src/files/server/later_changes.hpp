#pragma once

#include <chrono>
#include <functional>
#include <map>
#include <optional>
#include <set>

#include "files/server/content_hashes.hpp"
#include "files/server/system_files.hpp"

namespace reprise::files {

class FileView;

/// Hides from a fast-forward the data, files and entries that were added after the first run had examined its inputs.
/// A program examines most of them before it creates its runtime, and so before it has the records of the checkpoint.
/// Rank 0 therefore passes an Evidence to all agents at each checkpoint. It ends with the invocation, since a resume
/// accepts such changes.
class LaterChanges {
 public:
  using ListOpenFiles = std::function<std::vector<OpenFile>()>;

  /// An input of which the program has used no more than its first size.
  struct Input {
    std::uint64_t size = 0;
    std::uint64_t hash = 0;
    std::int64_t modification_time = 0;
    // If the program has it open: its size, and the first checkpoint at which it had that.
    std::uint64_t last_size = 0;
    std::uint64_t last_position = 0;
  };
  /// The position of a listing, and the number of earlier ones of its directory there.
  using ListingKey = std::pair<std::uint64_t, std::uint64_t>;
  /// The first listing that has had each name, by the hash of the name.
  using Names = std::map<std::uint64_t, ListingKey>;
  /// What code outside tasks has seen up to a checkpoint. The keys are results of hash_path().
  struct Evidence {
    std::uint64_t invocation_id = 0;
    std::uint64_t position = 0;
    std::int64_t start_time = 0;  ///< Of the invocation.
    std::uint64_t token = 0;      ///< Of rank 0's journal.
    std::map<std::uint64_t, Input> inputs;
    std::set<std::uint64_t> missed_paths;  ///< Before the first launch.
    std::map<std::uint64_t, Names> directories;
  };

  LaterChanges(FileView& view, const Counters& counters) : view_(view), counters_(counters) {}

  // For code outside tasks.

  /// It opens the input `file`, which has `fingerprint`.
  void record_opening(const FileState& file, const Fingerprint& fingerprint);
  void record_lookup(const FileState& file, std::uint64_t position);
  /// It lists `directory`, which has the originals `names`. In a fast-forward, returns those that the first run lacked
  /// and that `may_hide` accepts.
  std::set<std::string> repeat_listing(const std::string& directory, std::uint64_t position,
                                       const std::set<std::string>& names,
                                       const std::function<bool(const std::string& name)>& may_hide);
  /// If the original `file` has grown, returns the part that a fast-forward reads.
  std::optional<Fingerprint> find_read_prefix(const FileState& file);
  /// Whether a fast-forward must miss the existing original `path` before its first launch.
  bool is_added_file(const std::string& path);
  /// A fast-forward ends with `file` open, and has read a prefix of it. Throws ChangedInputError unless every run of
  /// the code after the checkpoint has had the present content.
  void continue_reading(const FileState& file, bool can_reopen);

  /// For a follower that is about to execute. Throws RestartError if it may have read data that the first run has not.
  void check_follower();

  /// Whether record_closures() has any work.
  [[nodiscard]] bool has_open_inputs() const { return !open_times_.empty(); }
  /// Call this about once a second. An input that is closed before it grows needs no further evidence.
  void record_closures(const ListOpenFiles& list_open_files);
  /// For rank 0, once it has reached the checkpoint at `position`.
  void publish_evidence(std::uint64_t position, const ListOpenFiles& list_open_files);

 private:
  [[nodiscard]] std::uint64_t hash_path(const std::string& path) const;
  /// Returns null unless this is a fast-forward, and the evidence covers its checkpoint.
  const Evidence* find_evidence();
  /// Forgets the input `path`, which has changed, unless the program has it open and has not passed its first size.
  void check_changed_input(const std::string& path, const std::vector<OpenFile>& open_files);

  FileView& view_;
  const Counters& counters_;
  Evidence own_evidence_;
  std::optional<Evidence> evidence_;       ///< From rank 0.
  std::set<std::uint64_t> excluded_keys_;  ///< Of the inputs and directories whose evidence is incomplete.
  std::map<std::uint64_t, ListingKey> next_listings_;
  std::set<std::string> changed_paths_;  ///< The inputs whose changes the fast-forward may have seen.
  std::size_t name_count_ = 0;
  /// The inputs that the program may have open, with the time of the last opening.
  std::map<std::string, std::chrono::steady_clock::time_point> open_times_;
  std::chrono::steady_clock::time_point last_closure_time_;  ///< Of record_closures().
  std::chrono::seconds closure_interval_{1};
  std::ptrdiff_t open_file_count_ = 0;  ///< At `last_closure_time_`.
};

}  // namespace reprise::files
