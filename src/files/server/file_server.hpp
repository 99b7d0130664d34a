#pragma once

#include <chrono>
#include <functional>
#include <memory>
#include <mutex>
#include <thread>

#include "files/server/base_directory.hpp"
#include "files/server/checkpoint_outputs.hpp"
#include "files/server/file_calls.hpp"
#include "files/server/file_channels.hpp"
#include "files/server/repeated_epochs.hpp"
#include "files/server/task_outputs.hpp"

namespace reprise::files {

/// Serves the file calls of one program and its descendants, on a thread of its agent. Thread-safe.
///
/// A path call, such as an `open`, takes these steps:
///
///  1. The preloaded library sends it as an Operation with its Caller, unless is_system_path() applies.
///  2. This class makes the path absolute, and checks that a task still has the context of its launch.
///  3. FileView resolves the path to a FileState, as of the caller's position.
///  4. FileCalls carries out the call. For an `open`, see OpenRoute.
///  5. ViewEditor applies a change: to the real files if ViewRole::is_writer(), and otherwise to private copies.
///
/// The other requests come from the runtime, for TaskOutputs, CheckpointOutputs and InputRecords.
class FileServer {
 public:
  struct Failure {
    std::string message;
    std::optional<std::uint64_t> position{};  ///< Set if an input has changed that the fast-forward first uses there.
    bool is_output_conflict = false;          ///< See OutputConflictError.
    bool is_launch_conflict = false;          ///< See LaunchConflictError.
    bool needs_restart = false;               ///< See RestartError.
    bool is_worker_conflict = false;          ///< See WorkerConflictError.
    bool is_node_disk_full = false;           ///< Another node may not have this failure.
  };
  /// Must end the program.
  using FailureHandler = std::function<void(const Failure& failure)>;
  /// Called before the program sees EIO or EROFS from a real file. Must end the program if the node's disk has failed.
  using DiskCheck = std::function<void()>;
  /// Returns whether text that the program has printed is still on its way to ViewOptions::standard_output_path.
  using PendingTextCheck = std::function<bool()>;

  explicit FileServer(ViewOptions options);
  ~FileServer() { stop_serving(); }

  /// NAME=VALUE, for the environment of the program.
  [[nodiscard]] std::vector<std::string> get_variables(const Path& library_directory);
  /// Call this for each configuration of the program.
  void set_role(ViewRole role);
  void start_serving(pid_t program_pid, FailureHandler handle_failure, DiskCheck check_disk,
                     PendingTextCheck has_pending_text);
  /// The program must have ended.
  void stop_serving();
  /// The role in which the program has ended. Call this after stop_serving().
  [[nodiscard]] const ViewRole& get_final_role() const { return role_; }
  /// See FileView::get_uncertain_path(). Call this after stop_serving().
  [[nodiscard]] std::string get_uncertain_path() const { return view_.format_path(view_.get_uncertain_path()); }
  /// Call this after stop_serving(), once the run has ended in `final_epoch`. Throws Error.
  void finish_run(std::uint64_t final_epoch, bool has_succeeded);
  /// Must precede the commit of a checkpoint. Returns false, after a call of the FailureHandler, if that must not
  /// happen.
  [[nodiscard]] bool sync_journal();
  /// `kept_checkpoints` are the acknowledged checkpoint, and then the earlier kept ones.
  void release_versions(std::vector<CheckpointKey> kept_checkpoints);

 private:
  struct Request : RequestHeader {
    pid_t pid = 0;
    std::array<std::string, 2> paths{};
  };

  void serve_requests();
  void serve_connection(const Descriptor& connection);
  /// Whether a failed request lacked space in the node's directory. A full working directory is the program's error.
  [[nodiscard]] bool is_node_disk_full(bool has_space_error) const;
  void record_program_call(const RequestHeader& request, const char* path, const FileReply& reply);
  /// Throws Error if Counters::has_unserved_program is set.
  void check_unserved_program() const;
  /// Call this once the process with the runtime is known. The libraries of all other ones are inputs.
  void record_early_libraries();
  [[nodiscard]] std::vector<OpenFile> list_program_files() const;
  /// See LaterChanges.
  void publish_evidence(std::uint64_t position);
  void perform_maintenance();
  void apply_next_role();
  /// See Operation::report_task_message.
  void record_task_message(const Request& request);
  /// See FileChannels. `path` is the request's first one.
  void record_channel_use(const Request& request, const std::string& path);
  /// Throws LaunchConflictError if `request` is a task's, and find_context_change() follows its launch.
  void check_task_context(const Request& request) const;
  FileReply handle_request(Request request);
  FileReply handle_runtime_request(const Request& request);
  /// Whether `request` would see the file of the run's standard output without the last printed lines.
  bool is_ahead_of_printed_text(const Request& request);
  FileReply handle_path_request(const Request& request, const Access& access);
  FileReply declare_output(const Request& request, const Access& access);
  /// See Operation::count_changes.
  [[nodiscard]] std::uint64_t count_changes(pid_t pid) const;
  /// For the working directory or a variable.
  FileReply handle_context_request(const Request& request, const Access& access);
  FileReply handle_descriptor_request(const Request& request, const Access& access);
  /// Returns the position for Outcome::ambiguous, or 0.
  std::uint64_t find_ambiguous_position(const Request& request, const std::string& path, const Access& access);
  /// Returns the position of the last change up to `last_position` that affects the reply to `request`, or 0.
  std::uint64_t find_change_position(const Request& request, const std::string& path, const Access& access,
                                     std::uint64_t last_position);
  /// See Operation::report_protection.
  void record_protection(const Request& request, const Access& access);
  // See the Operations, and UntrackedPaths.
  FileReply watch_pattern(const Request& request);
  FileReply record_input_part(const Request& request);
  std::string create_index_directory();
  void forget_untracked_paths();
  FileReply handle_output_request(const Request& request);
  /// For CheckpointOutputs.
  FileReply handle_publication_request(const Request& request);
  FileReply locate_file(const Request& request, const std::string& path, const Access& access);
  FileReply start_execution(const Request& request);
  /// Completes `caller` from the issuing thread's latest request, or else records it as that.
  void update_position(Caller& caller);
  /// See Operation::prepare_context_change.
  void prepare_context_change(ContextPart part, const Access& access);
  /// Returns the position of the last change of the variable, the working directory or the umask on which `request`
  /// depends, or 0.
  [[nodiscard]] std::uint64_t find_context_change(const Request& request) const;
  /// The directory in the view for which `descriptor` of the process stands.
  std::string read_directory_path(pid_t pid, int descriptor);
  /// Makes path `index` of the request absolute.
  std::string get_absolute_path(const Request& request, std::size_t index);

  std::string address_;
  Descriptor listener_;
  Descriptor notifier_;
  Descriptor library_directory_;
  Descriptor counter_file_;
  std::unique_ptr<Counters, void (*)(Counters*)> counters_;
  pid_t program_pid_ = 0;
  FailureHandler handle_failure_;
  DiskCheck check_disk_;
  PendingTextCheck has_pending_text_;

  // A request may block on a disk for long, so the agent's other threads use only these.
  std::mutex command_mutex_;
  std::optional<ViewRole> next_role_;
  std::vector<CheckpointKey> kept_checkpoints_;
  std::atomic<bool> is_stopping_ = false;

  std::mutex view_mutex_;
  FileView view_;
  const ViewOptions& options_ = view_.get_options();
  const ViewRole& role_ = view_.get_role();
  VersionJournal& journal_ = view_.get_journal();
  InputRecords& records_ = view_.get_records();
  OutputResolver& output_resolver_ = view_.get_output_resolver();
  ViewEditor editor_{view_, *counters_};
  CopiedFiles copies_{view_, editor_, *counters_};
  AttributeChanges attributes_{view_, editor_};
  TaskOutputs outputs_{view_, editor_, attributes_, *counters_};
  FileCalls calls_{view_, editor_, copies_, attributes_, *counters_};
  CheckpointOutputs checkpoint_outputs_{view_, editor_.get_real_files()};
  LaterChanges& later_changes_ = view_.get_later_changes();
  std::map<std::string, std::set<pid_t>> early_libraries_;  ///< Each with the processes that have started with it.
  RepeatedEpochs repeated_epochs_{view_};
  BaseDirectory base_directory_{view_};
  FileChannels channels_;
  // The latest positions at which the program has changed these while tasks were unfinished.
  std::uint64_t directory_change_position_ = 0;
  std::uint64_t umask_change_position_ = 0;
  Caller issuing_thread_{.position = 0};  ///< At its latest request.
  bool has_followed_ = false;             ///< The process is or was a follower.
  bool has_real_files_ = false;           ///< It was the writer of an earlier epoch.
  bool is_installing_ = false;            ///< It stays set if the installation fails.
  bool has_awaited_outputs_ = false;      ///< At the start of its execution in this epoch.
  std::string last_used_path_;
  std::uint64_t task_message_position_ = 0;  ///< Of the latest task that has written to a pipe or a socket.
  std::chrono::steady_clock::time_point next_prefix_update_time_;
  std::jthread thread_;
};

}  // namespace reprise::files
