#pragma once

#include <vector>

#include "files/output_change.hpp"
#include "files/server/file_storage.hpp"
#include "files/server/file_view.hpp"
#include "files/server/publication_log.hpp"

namespace reprise::files {

/// For rank 0. A resume may go back to any kept checkpoint, and later return to a newer one, so each has a directory in
/// the journal with hard links of its outputs that the run has replaced since. Its other outputs are the real files.
class CheckpointOutputs {
 public:
  CheckpointOutputs(FileView& view, RealFiles& real_files);
  CheckpointOutputs(const CheckpointOutputs&) = delete;
  CheckpointOutputs& operator=(const CheckpointOutputs&) = delete;

  /// `checkpoint` begins, or with `is_resumed`, an earlier epoch has saved it.
  void add_checkpoint(CheckpointKey checkpoint, bool is_resumed);
  /// Whether the resumed `checkpoint` precedes this epoch's, and a rank 0 with another journal has begun it.
  /// add_checkpoint() then needs the declared outputs in the view.
  bool is_from_other_machine(CheckpointKey checkpoint);
  /// Whether this epoch keeps such a checkpoint, and the real `path` precedes the run.
  bool is_original_of_takeover(const std::string& path);
  /// The copies of the output `path` are released, and only the machine of a former rank 0 has it.
  void add_missing_output(const std::string& path, std::uint64_t size, std::uint32_t mode);
  /// See FileServer::release_versions().
  void release_checkpoints(std::span<const CheckpointKey> kept_checkpoints);
  /// The file or store at `staging_path` is about to get `path`.
  void prepare_publication(const std::string& path, const std::string& staging_path, const Publication& publication);
  /// The task at `end_position` writes `path` again, and the version of the task at `position` may never get that path.
  /// The checkpoints between them get the file at `staging_path`, or with an empty text count that version as lost.
  void keep_overtaken_output(const std::string& path, const std::string& staging_path, std::uint64_t position,
                             std::uint64_t end_position);

  /// Whether list_outdated_outputs() may find any, and so needs the declared outputs in the view.
  bool may_have_outdated_outputs();
  /// Whether restore_output() or a delivery may replace a file that the program can use without waiting, since the
  /// journal has it.
  bool may_race_with_program();
  /// The outputs of the epoch's checkpoint whose real files are other versions, with the positions of their launches.
  /// Those that another branch has replaced have the location of their content.
  std::vector<OutputChange> list_outdated_outputs();
  /// For a machine to which the outputs were not delivered. If the epoch returns to an older checkpoint, the catalog
  /// may have forgotten some of its outputs. Adds each absent one as missing, until it is published.
  void add_forgotten_outputs();
  /// Gives one of those paths its version back. Returns false if that is not kept, so that a read must stop the run.
  bool restore_output(const std::string& path);
  /// Throws Error if a call of open(2) with `flags` would read or continue the content of another version, or
  /// create a file in a directory of another branch.
  void check_open(const std::string& path, int flags, const Access& access);

 private:
  [[nodiscard]] Path get_directory(CheckpointKey checkpoint);
  [[nodiscard]] Path get_entry(CheckpointKey checkpoint, const std::string& path);
  std::vector<CheckpointKey> list_checkpoints();
  [[nodiscard]] CheckpointKey get_start() const { return {role_.start_position, role_.start_epoch}; }
  /// Whether `checkpoint` is outside this epoch's history: later than its start, or in another branch.
  bool is_ahead(CheckpointKey checkpoint);
  /// A symbolic link to the last epoch that has found `path` missing, and published it while a checkpoint was ahead.
  Path get_creation_link(const std::string& path);
  /// Whether the real `path` cannot be the output of `checkpoint`, since the user had removed that.
  bool is_created_after(CheckpointKey checkpoint, const std::string& path);
  /// Call this first in each epoch.
  void examine_checkpoints();
  /// The program or an installation removes or replaces `path`, which the checkpoints ahead may need.
  void prepare_removal(std::string path);
  /// Keeps the program's file at `path` from being taken for the output that earlier checkpoints have there.
  void mark_program_change(std::string path);
  /// If the task of the latest output at `path` was skipped, no publication has kept the real file for the checkpoints
  /// before that launch.
  void keep_skipped_output(const std::string& path);
  /// The journal may have only the attributes of the restored `file`.
  void add_content_to_journal(FileState file);
  /// This machine does not have the version of `path` that `checkpoint` needs, unless it has an entry already.
  void add_empty_entry(CheckpointKey checkpoint, const std::string& path);
  bool is_published_by_run(const std::string& path);
  /// Adds the real `path` to the checkpoints that `is_concerned` selects, unless it equals `replacement`.
  void keep_output(const std::string& path, const std::string& replacement,
                   const std::function<bool(CheckpointKey)>& is_concerned);
  /// Whether another machine has published `version` of `path` since this one has had rank 0.
  bool is_left_over(const std::string& path, std::uint64_t version);

  FileView& view_;
  const ViewOptions& options_ = view_.get_options();
  const ViewRole& role_ = view_.get_role();
  VersionJournal& journal_ = view_.get_journal();
  const Overlay& overlay_ = view_.get_overlay();
  PathUsages& usages_ = view_.get_usages();
  OutputResolver& output_resolver_ = view_.get_output_resolver();
  RealFiles& real_files_;
  PublicationLog publication_log_{journal_, view_.get_path_notes(), options_.working_directory,
                                  [this] { return list_checkpoints(); }};
  std::uint64_t first_checkpoint_position_ = max_position;
  std::uint64_t begun_position_ = 0;
  std::uint64_t examined_epoch_ = 0;  ///< In which the next two members were set.
  std::set<CheckpointKey> checkpoints_ahead_;
  std::int64_t examination_time_ = 0;
  std::set<std::string> lost_paths_;
  bool has_published_ = false;
  bool has_checkpoint_of_other_machine_ = false;
};

}  // namespace reprise::files
