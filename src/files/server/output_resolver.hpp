#pragma once

#include <map>
#include <tuple>

#include "files/server/input_records.hpp"
#include "files/server/output_requests.hpp"
#include "files/server/overlay.hpp"
#include "files/server/path_usages.hpp"
#include "files/server/view_options.hpp"

namespace reprise::files {

class FileView;

/// The runtime orders its own tasks after the publication.
inline bool is_task_using_output(const FileState& file, const Access& access) {
  return file.source == FileSource::output && access.caller.scope == Scope::task && !access.caller.is_internal;
}

/// Resolves the outputs that the journal lacks. The real path may have no version yet, or a later one.
///
///  - The writer's program waits for the publication. The writer then adds the output to its journal and its notes.
///  - Another program that shares the journal waits for that entry.
///  - Any other program gets no content, and the attributes from those notes or from the checkpoint.
///  - A task needs synchronous outputs, and the file on its own machine.
///
/// The functions throw RetryRequest to wait, OutputConflictError for synchronous outputs, and otherwise Error.
class OutputResolver {
 public:
  /// The entries of a directory in a store that the run has saved, by name.
  using StoreMembers = std::map<std::string, FileAttributes>;

  /// The other parts of `view` must be constructed.
  OutputResolver(FileView& view, Counters& counters);

  /// The outputs up to this version are published.
  [[nodiscard]] std::uint64_t get_published_position() const { return published_position_; }
  void set_published_position(std::uint64_t position) { published_position_ = position; }
  OutputRequests& get_requests() { return requests_; }

  // For the program.
  void resolve_output_for_program(FileState& file, const Access& access);
  /// `file` is in `directory`, which may belong to a saved store, and has no entry in the overlay.
  void resolve_store_member(const FileState& directory, FileState& file, const Access& access);
  /// Adds the members of `directory` that the real directory may lack to `entries`.
  void add_store_members(const FileState& directory, const Access& access, std::map<std::string, FileKind>& entries);
  /// The members of the remote `directory`, or null in a fast-forward to a checkpoint that does not record them.
  const StoreMembers* find_store_members(const FileState& directory, const Access& access);
  /// Waits if the writer shares the journal, and may still add `file` to it.
  void wait_for_writer(const FileState& file, const Access& access);
  /// Whether another process than the writer knows from the real file that the output `path` exists.
  bool is_published_for_reader(const std::string& path, const Access& access);
  /// For the writer, whose program has looked at the output `file`.
  void publish_output_attributes(const FileState& file, const Access& access);
  /// If this is the writer and `directory` belongs to a saved store, passes its members to the other nodes and repeats.
  void publish_store_members(const FileState& directory, const Access& access);
  /// For the writer. Throws unless the program may use the real file of the output `file`.
  void require_publication(const FileState& file, const Access& access);
  /// Waits until the writer's machine has the published output `file`.
  void require_delivery(const FileState& file, const Access& access);

  // For a task.
  /// The earlier outputs must have been published when the task of `access` was launched.
  void require_synchronous_outputs(const FileState& file, const Access& access) const;
  /// The output `file` must be on this machine.
  void require_local_output(const FileState& file, const Access& access);
  /// Whether the journal shows that this process does not share its working directory with the writer of `version`.
  [[nodiscard]] bool has_separate_directory(std::uint64_t version) const;

  // A missing output is one that only the machine of a former rank 0 has. Its size may be `unknown_size`.
  void add_missing_output(const std::string& path, const FileAttributes& file) { missing_outputs_[path] = file; }
  void remove_missing_output(const std::string& path) { missing_outputs_.erase(path); }
  void clear_missing_outputs() { missing_outputs_.clear(); }
  /// Whether this is the writer, and `file` is such an output.
  [[nodiscard]] bool is_missing_output(const FileState& file) const;
  [[nodiscard]] bool has_missing_output(const std::string& path) const { return missing_outputs_.contains(path); }
  void resolve_missing_output(FileState& file) const;

 private:
  struct CachedMembers {
    std::tuple<std::uint64_t, std::uint64_t, bool> cache_key;  ///< The content key, the epoch and `is_executing`.
    StoreMembers members;
  };

  /// For a process without the writer's journal. Waits until the writer has looked at the output `file`.
  [[nodiscard]] std::optional<FileAttributes> find_output_attributes(const FileState& file, const Access& access) const;
  /// Throws RetryRequest, or Error once `access` has waited too long for the writer to use `file`.
  [[noreturn]] void retry_until_timeout(const FileState& file, const Access& access) const;

  FileView& view_;
  const ViewOptions& options_;
  const ViewRole& role_;
  VersionJournal& journal_;
  InputRecords& records_;
  const Overlay& overlay_;
  PathUsages& usages_;
  Counters& counters_;
  OutputRequests requests_;
  std::uint64_t published_position_ = 0;
  std::map<std::string, FileAttributes> missing_outputs_;  ///< By path.
  std::map<std::string, CachedMembers> store_members_;     ///< By the path of the directory.
  bool has_claim_timed_out_ = false;
};

}  // namespace reprise::files
