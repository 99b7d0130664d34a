#pragma once

#include <set>

#include "files/history_state.hpp"
#include "files/server/history_snapshots.hpp"
#include "files/server/overlay.hpp"

namespace reprise::files {

/// What a view does for the stores of append_fields beyond other outputs. An append changes its store instead of
/// replacing it, so the real store of a restart may have later records, and the program's own files stay in it.
class HistoryStores {
 public:
  HistoryStores(FileView& view, Counters& counters) : view_(view), counters_(counters) {}

  HistorySnapshots& get_snapshots() { return snapshots_; }
  /// Whether the view has a history at `path`, which the program has not renamed.
  [[nodiscard]] bool is_history(const std::string& path) const;
  /// Grows when the program removes, empties, renames or replaces what `path` has had before an append.
  [[nodiscard]] std::uint64_t get_generation(const std::string& path) const;
  [[nodiscard]] bool has_generations() const { return !generations_.empty(); }
  /// A launch other than an append replaces `path`.
  void replace_store(const std::string& path);

  /// A launch appends to `path`. Removes the entries of the overlay below it that the append outdates.
  void add_append(const std::string& path);
  /// Precedes any change of `path` by the program at `position`.
  void prepare_change(const std::string& path, std::uint64_t position);
  /// Precedes the use of the entries of `directory`, and returns whether the journal has them all. Throws RetryRequest
  /// until the real store has no later records, and until the writer has added its members to the journal.
  bool enter_directory(const FileState& directory, const Access& access);
  /// Whether the program has removed `path` with a history, and a later one has that path now.
  bool is_in_later_store(const std::string& path);
  /// For the writer, before it installs its changes. Drops the program's files in the stores that the user has moved.
  void forget_moved_stores();

  // For rank 0.

  /// Gives each real store the state that it had at the checkpoint, apart from later records. Once in an epoch.
  void restore_stores();
  HistoryState describe_state();
  /// Whether the real store at `path` may have records that follow the program's last append. An empty path
  /// stands for all stores, which stay as they are once the runtime has finished.
  void set_later_records(const std::string& path, bool has_later_records);
  /// Returns the stores with later records that have been requested since the last call.
  std::vector<std::string> take_requests();
  /// The program has ended. Puts back the records that the publisher has hidden, if that has failed before it did.
  void restore_hidden_records();

 private:
  struct ProgramFile {
    std::string path;
    OverlayEntry entry;
  };

  void request_hiding(const std::string& path);

  FileView& view_;
  Counters& counters_;
  HistorySnapshots snapshots_{view_};
  std::map<std::string, std::uint64_t> change_positions_;  ///< Of the program's last change of each history.
  /// By history, the version at which the program has last removed or renamed it.
  std::map<std::string, std::uint64_t> ended_versions_;
  std::map<std::string, std::uint64_t> generations_;
  std::map<std::string, std::vector<ProgramFile>> copied_files_;  ///< By history: see HistoryState::program_files.
  std::uint64_t restored_epoch_ = 0;
  std::vector<std::string> restored_paths_;
  std::map<std::string, bool> later_stores_;  ///< With whether the store has been requested.
  std::vector<std::string> requests_;
  std::set<std::string> requested_paths_;  ///< Of all requests so far.
};

}  // namespace reprise::files
