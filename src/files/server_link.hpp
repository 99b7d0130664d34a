// What the runtime tells the FileServer of its agent. Without an agent, these functions do nothing. They are for the
// issuing thread. If an input has changed, the agent ends the process during the call.
#pragma once

#include <functional>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "files/history_state.hpp"
#include "files/input_part.hpp"
#include "files/output_change.hpp"
#include "files/path_declarations.hpp"
#include "files/protocol.hpp"

namespace reprise::files {

bool has_server();
/// The runtime of this process is no node of the run, as in a command of `main`. It has no server from now on, so its
/// file calls are those of any code outside tasks.
void detach_runtime();
/// Also true after detach_runtime().
bool are_file_calls_intercepted();
/// The working directory in which the agent has started the program. Empty without a server.
const std::string& get_agent_directory();
/// After expect_input_records(): whether every file that the run has read still exists. False without a server.
bool has_all_inputs();
/// See Operation::report_base_directory.
void report_base_directory();
/// Returns false if the process has no server.
bool set_runtime_hooks(const RuntimeHooks& hooks);

/// The running task writes to `descriptor`.
void report_task_write(int descriptor);

/// The next launch writes `path`. `point_count` is 0 unless it is an index launch. Returns the absolute path that the
/// task must use instead, or an empty text.
std::string declare_output(std::string_view path, std::uint64_t point_count, PathDeclaration::Kind kind);
/// See HistoryStores::get_generation().
std::uint64_t get_history_generation(const std::string& absolute_path);
/// Precedes the release of the launches before `end_position`. Cheap unless the program has polled for a file.
void report_release(std::uint64_t end_position);
/// The outputs of all launches so far are published.
void report_published_outputs();
/// For any thread. `task` waits for a lock while the issuing thread waits for outputs, so the run needs a recovery.
void report_stalled_task(const std::string& task);
/// The same while the issuing thread waits for tasks.
void report_stalled_launch(const std::string& task);
/// Restarts the run with synchronous launches.
void report_stalled_command(const std::string& task);
/// For any thread. Increases while a file call of the program or of a child has been waiting for rank 0 for seconds.
std::uint64_t count_long_waits();

/// For any thread. See PathHistories::confirm_local_output().
void report_local_output(const std::string& path, std::uint64_t position, std::uint64_t hash);
// See the Operations with these names.
void prepare_local_publication(const std::string& path, const std::string& staging_path, std::uint64_t position,
                               bool is_file);
void prepare_output_directory(const std::string& path);
bool take_staged_mode(const std::string& staging_path);
/// See TaskOutputs::find_output_time().
std::uint64_t find_output_time(const std::string& staging_path, std::uint64_t position);
/// Returns the output `path` of the point at `position`, without the symbolic links that the program had at its launch.
std::string resolve_point_path(std::string path, std::uint64_t position);
/// Returns `resolved_path` relative to the base directory if `path` is relative, since machines may have different
/// ones.
std::string shorten_resolved_path(std::string_view path, const std::string& resolved_path);

// For any thread of rank 0.
/// What code outside tasks has done to outputs: the latest change of each path, or all changes since the last call.
std::vector<OutputChange> take_output_changes(bool is_first_call);
/// Calls wait for the delivery of outputs only between the start and the end of a service.
void report_output_service(bool is_started);
/// The path of an output that a call needs on this machine. The call waits for report_delivered_output().
std::optional<std::string> get_requested_output();
void report_delivered_output(bool has_version);
/// All launches have finished. Returns the path at or below which the caller must deliver the outputs, if there is one.
std::optional<std::string> finish_output_service();
// See HistoryStores.
/// Whether an earlier epoch has called open_histories() with this journal.
bool has_history_log();
HistoryState open_histories();
void report_later_records(const std::string& path, bool has_later_records);
bool has_history_request();
std::vector<std::string> take_history_requests();
/// Every node calls this before it releases the tasks from `position` on.
void record_checkpoint_start(std::uint64_t position);
// See CheckpointOutputs.
void report_checkpoint(std::uint64_t position);
void report_resumed_checkpoint(std::uint64_t position, std::uint64_t origin_epoch);
/// `hash` is the hash_output() of a file that its task has staged. A delivered one has none.
void prepare_publication(const std::string& path, const std::string& staging_path, std::uint64_t position,
                         std::optional<std::uint64_t> hash);
void keep_overtaken_output(const std::string& path, const std::string& staging_path, std::uint64_t position,
                           std::uint64_t end_position);
std::vector<OutputChange> list_outdated_outputs();
void report_forgotten_outputs();
void report_missing_output(const std::string& path, std::uint64_t size, std::uint32_t mode);
bool restore_output(const std::string& path);

/// `records` are those of the checkpoint at `position`, which an earlier invocation has saved if `is_resume`.
void expect_input_records(std::string_view records, std::uint64_t position, bool is_resume, bool is_legacy_branch,
                          const std::string& other_base_directory);
/// Ends the fast-forward. On rank 0, the process's copies replace the real files.
void start_execution();
/// The inputs that this node has seen since the last call. Usually empty.
std::string take_new_input_records();
/// For rank 0. Adds a result of take_new_input_records().
void merge_input_records(std::string_view records);
/// For rank 0. The records for the checkpoint at `position`. Call it once for each.
const std::string& get_input_records(std::uint64_t position);
/// Blocks for a few seconds at most, while large inputs are being hashed.
void finish_input_hashing();

/// The state that the next launch sees. Cheap unless the process has made a file call since the last call.
PatternState get_pattern_state(std::string_view pattern);
/// For a task. `members` names the file with the values within the store `part.path`. See also PartScope.
bool record_input_part(const InputPart& part, PartScope scope, const std::string& members = "");
/// Follows expect_input_records(). Calls `visit` for each part that must be compared now.
void visit_unverified_parts(const std::function<void(InputPart)>& visit);
/// `part` is one of those, with its present hash and stamp.
void verify_input_part(const InputPart& part);
/// For any thread. A directory that lasts for this invocation, and that the nodes may share.
std::string get_index_directory();

/// Finds out whether the program may have changed a file since a point. It may have if a file is open for writing or a
/// child process exists there.
class LoopWriteDetector {
 public:
  LoopWriteDetector();
  /// Cheap unless the program has opened a file for writing since the last call.
  bool has_written();
  /// Whether the program had changed a file before the construction.
  [[nodiscard]] bool has_earlier_changes() const { return initial_change_count_ != 0; }

 private:
  std::uint64_t write_access_count_ = 0;
  std::uint64_t initial_change_count_ = 0;
  bool has_written_ = false;
};
bool has_child_process();

/// See Counters::path_call_count.
std::uint64_t get_path_call_count();
/// The path of the latest of those calls.
std::string get_last_used_path();
/// Whether the agent reads the pipe `descriptor`, or has itself inherited it.
bool is_agent_pipe(int descriptor);
/// `listener` receives each later declaration of the issuing thread. It may be empty.
void set_declaration_listener(std::function<void(const PathDeclaration&)> listener);
/// The program has jumped to its present position, over iterations that have made `declarations`.
void report_skipped_launches(const SkippedDeclarations& declarations);
/// Whether this process has ever jumped.
bool has_skipped_launches();

/// The number of writes to standard error, plus those of tasks to standard output.
std::uint64_t count_messages();

}  // namespace reprise::files
