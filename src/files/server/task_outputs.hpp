#pragma once

#include "files/path_declarations.hpp"
#include "files/server/attribute_changes.hpp"

namespace reprise::files {

/// Puts the output files of launches into a view, in program order with the changes of code outside tasks.
class TaskOutputs {
 public:
  /// A journal that has no writer after this time is on another file system than the writer's.
  static constexpr std::uint64_t claim_timeout_milliseconds = 2000;
  static constexpr std::uint64_t progress_timeout_milliseconds = 60'000;

  TaskOutputs(FileView& view, ViewEditor& editor, AttributeChanges& attributes, Counters& counters)
      : view_(view), editor_(editor), attributes_(attributes), counters_(counters) {}

  /// The next launch writes `path`. In an index launch, each of the `point_count` points replaces "{}" in it.
  /// Returns the text of the reply: see Operation::declare_output.
  std::string declare_output(const std::string& path, std::uint64_t point_count, PathDeclaration::Kind kind,
                             const Access& access);
  /// The absolute path of the point at `position`, if it has a symbolic link of the program. The result of
  /// declare_output() covers only the links before "{}". Otherwise an empty text.
  [[nodiscard]] std::string get_point_path(std::uint64_t position) const;
  /// Gives the staged output of the task at `position` the time of its launch, so that the modification times of files
  /// are in program order. A time that the task has set stays, unless it lies between the launch and now.
  void set_launch_time(const std::string& staging_path, std::uint64_t position) const;
  /// The modification time that the task at `position` has given to `staging_path`, which may be empty. Otherwise the
  /// time of its launch on the writer, and 0 on any other node.
  [[nodiscard]] std::int64_t find_output_time(const std::string& staging_path, std::uint64_t position) const;
  /// For rank 0, before the output of the task at `position` gets `path`. Keeps an original store there if a task of
  /// any node or epoch has read it, which is not known at the launch, or if a task of another machine may have.
  void keep_store_of_tasks(const std::string& path, std::uint64_t position, bool may_have_readers_elsewhere);
  /// For the same moment. If the program has created the directory `path`, this records that it lacked the members of
  /// the store at `staging_path`, which a repeat would take for originals.
  void keep_absent_members(const std::string& path, const std::string& staging_path, std::uint64_t position);
  /// Whether a launch has appended to a history.
  [[nodiscard]] bool has_histories() const { return has_histories_; }
  /// Adds the declared outputs to the view. Most programs never look at them, so call this once one uses a file.
  /// Except on rank 0, the points of an index launch may stay in DeferredOutputs.
  void add_declared_outputs();
  /// Call this when FileView::published_position has advanced. See publish_predicated_kind().
  void publish_predicated_kinds(bool is_epoch_start);
  /// For rank 0, before its epoch restores outputs. Adds the declared ones, and adds the inputs that they replace to
  /// the journal, which lacks those if another machine had rank 0.
  void keep_replaced_inputs();
  /// For the writer, once all nodes have ended. Replaces the journal's hard links of the files that skipped tasks have
  /// left in place by copies, since compressors refuse a file that has a second link.
  void separate_skipped_outputs();
  /// The same for the smallest of the files that the program has renamed. Copies of all could double a run's outputs.
  void separate_renamed_files();

 private:
  struct OutputDeclaration {
    std::string path;
    std::uint64_t point_count;
    std::uint64_t position;
    bool is_store;
    bool is_new_path;              ///< The writer has found no file there.
    std::uint64_t first_position;  ///< Of the consecutive launches with this path, of which this is the last.
    bool is_predicated;
    bool is_history;
    VisibleTime visible_time{};
  };
  struct LaunchTime {
    std::uint64_t position;
    std::uint64_t end_position;
    std::int64_t min_time;  ///< From get_coarse_file_time().
    std::int64_t time;      ///< From get_file_time().
  };

  /// A task stages its file beside the real path, so that must lead where it does in the view. The writer ensures that,
  /// and any other process throws RetryRequest until it has.
  void prepare_real_path(const std::string& path, const std::string& resolved_path, bool is_store,
                         const Access& access);
  /// Returns an empty text unless `path` follows a symbolic link of the program.
  std::string resolve_program_links(const std::string& path, std::uint64_t point_count);
  /// For PublicationLog. Any node's task may be the first to change `directory`.
  void keep_directory_time(const std::string& directory);
  void add_point_paths(const OutputDeclaration& output);
  /// Throws OutputConflictError if `output` is inside a store, which may be yet to be published.
  void check_enclosing_stores(const OutputDeclaration& output);
  /// Under `--output-location local`, throws RetryRequest until the writer's machine has the stores above `path`. A
  /// later delivery would replace the directory in which the task stages its file.
  void fetch_enclosing_stores(const std::string& path);
  void add_launch_time(const OutputDeclaration& output);
  /// Whether the view may know the path of any point of an index launch.
  bool has_used_point(const OutputDeclaration& output);
  /// Adds the missing directories above `path`, which the task of `output` creates, to the view.
  void add_parent_directories(const std::string& path, const OutputDeclaration& output);
  /// `output` replaces `file`. Without `needs_original`, the view forgets the attributes of the original.
  void add_usage(const FileState& file, const OutputDeclaration& output, std::uint64_t task_position,
                 bool needs_original);
  /// `output` is about to replace `file`, and to inherit its mode.
  void prepare_replaced_file(const FileState& file, const OutputDeclaration& output, bool should_keep_versions);
  /// The path of `output` without symbolic links, if the view may defer its points. Otherwise an empty text.
  std::string resolve_deferrable_pattern(const OutputDeclaration& output);
  void add_output(const OutputDeclaration& output, bool should_keep_versions);
  void note_replaced_input(const FileState& file, bool is_noticeable, std::uint64_t position);
  void add_points(const OutputDeclaration& output, std::uint64_t first_point, std::uint64_t end_point,
                  bool should_keep_versions);

  FileView& view_;
  const ViewRole& role_ = view_.get_role();
  VersionJournal& journal_ = view_.get_journal();
  Overlay& overlay_ = view_.get_overlay();
  PathUsages& usages_ = view_.get_usages();
  ViewEditor& editor_;
  AttributeChanges& attributes_;
  Counters& counters_;
  std::map<std::uint64_t, std::string> point_paths_;  ///< By the position of the task.
  std::vector<OutputDeclaration> declared_outputs_;
  /// The originals that the program has read before it became the writer, each with the position of its output.
  std::vector<std::pair<FileState, std::uint64_t>> replaced_inputs_;
  std::set<std::string> store_paths_;        ///< Of the stores that this process has declared while it executed.
  std::deque<LaunchTime> launch_times_;      ///< Of the writer's latest launches with outputs, by position.
  std::set<std::string> unpublished_kinds_;  ///< The paths for publish_predicated_kinds().
  std::string last_directory_;               ///< Of keep_directory_time().
  bool has_histories_ = false;
  bool is_journal_private_ = false;
};

}  // namespace reprise::files
