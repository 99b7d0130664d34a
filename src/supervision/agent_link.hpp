// The protocol between a program and the agent that started it, and the program's end of it.
#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <variant>
#include <vector>

#include "checkpoint/storage.hpp"
#include "identity/code_file.hpp"
#include "platform/version.hpp"
#include "stream/node_context.hpp"

namespace reprise {

/// The position of the mark that a program behind a filter writes when it joins the run.
inline constexpr std::uint64_t start_mark_position = ~std::uint64_t{0};
/// Follows the position in a mark if other processes pass the program's standard output on.
inline constexpr std::string_view filtered_mark_suffix = " filtered";
/// Replaces it if those hold lines back, so that counting the lines is more exact than the mark.
inline constexpr std::string_view inexact_mark_suffix = " filtered inexact";
/// Follows either if standard output is a file that another process follows.
inline constexpr std::string_view followed_mark_suffix = " followed";
/// Comes last, and precedes FilteredOutput::message_count.
inline constexpr std::string_view message_count_prefix = " messages ";

/// Precedes a mark whose text has come through other processes, which may hold some of it back. The agent's side of the
/// link adds it.
struct FilteredOutput {
  bool is_mark_inexact = false;
  std::optional<std::uint64_t> message_count{};  ///< From files::count_messages(), if standard error is filtered too.
  bool is_followed = false;                      ///< See `followed_mark_suffix`.
};

/// The first message from the agent, and the answer to a StandbyReady.
struct ProgramConfig {
  RuntimeOptions options;
  std::string secret;
  std::string run_id;
  std::uint64_t epoch = 1;
  Address listen_address;
  std::vector<Address> addresses;  ///< The transport listeners, by node index.
  std::vector<StoragePeer> storage_peers;
  std::uint32_t agent_count = 0;
  bool is_sharing_verified = false;        ///< See StorageClientOptions.
  std::uint64_t held_output_position = 0;  ///< The same.
  bool is_shared_memory_enabled = false;
  bool is_directory_shared = false;
  std::string staging_directory;
  OutputLocation output_location = OutputLocation::automatic;
  std::string history_id;                     ///< Unlike `run_id`, it is unchanged by a resume on other nodes.
  std::vector<std::string> command_ids;       ///< Of the commands that have started and resumed the run, oldest first.
  std::uint64_t epoch_token = 0;              ///< Random, and equal on the nodes of the epoch.
  std::string resume_record;                  ///< From encode_commit_record(), or empty.
  bool is_resume_record_provisional = false;  ///< See CheckpointId::is_provisional.
  Duration checkpoint_interval{0};
  Duration start_time{0};       ///< Of the process, on its machine's clock. Set only in its first ProgramConfig.
  Duration run_time_origin{0};  ///< See TimeMarks.
  Duration peer_timeout = std::chrono::seconds(5);
  std::string output_mark_prefix;   ///< Random text that identifies a mark within standard output.
  std::uint64_t invocation_id = 0;  ///< See ProgramIdentity::Options.
  bool is_changed_program_accepted = false;
  bool is_math_portable = false;  ///< The math library must not use FMA.
  std::string pin_directory;
  std::uint32_t kept_checkpoint_count = 1;
  bool has_resume_name = false;                  ///< The command is a `--resume-from`, or continues one.
  bool can_reject_checkpoint = false;            ///< The agents accept a CheckpointMismatch.
  bool is_checkpoint_interval_adaptive = false;  ///< The agent requests all automatic checkpoints.
  bool is_follower = false;  ///< The program has no rank. It follows the stream up to `resume_record`, and stands by.
  int command_pid = 0;       ///< The process that the agent has started: the program, or its wrapper script.
  // These describe standard output at the checkpoint, and are set only for rank 0.
  FilteredOutput checkpoint_filter{};
  bool has_earlier_lines = false;
  std::uint64_t first_epoch = 1;  ///< See RunHistory::first_epoch.
  std::string version;            ///< The agent's.
};

/// The messages from the agent to a program with a rank.
struct ProgramCommand {
  std::uint64_t acknowledged_position = 0;
  bool is_stop_requested = false;
  /// Node 0 proposes one checkpoint for each command with a request.
  CheckpointService::Request checkpoint_request = CheckpointService::Request::none;
  bool is_demoted = false;                 ///< See Supervisor::is_demoted.
  std::uint64_t provisional_position = 0;  ///< The program stands by at this CheckpointId::is_provisional checkpoint.
  std::vector<NodeId> slow_disk_nodes{};   ///< See storage::SlowDisks.
  bool operator==(const ProgramCommand&) const = default;
};

/// What a program's process sends to its agent before any ProgramMessage.
inline std::string format_version_line() { return "reprise " + get_version() + '\n'; }

using AgentMessage = std::variant<ProgramConfig, ProgramCommand>;

struct ProgramFailure {
  std::string message;
  bool is_from_own_task = false;  ///< A task of this node has thrown. The other nodes only repeat its message.
};
/// From the file server. The program can continue only with RuntimeOptions::are_outputs_synchronous.
struct OutputConflict {
  std::string message;
  bool needs_synchronous_launches = false;  ///< It needs RuntimeOptions::are_launches_synchronous instead.
  bool needs_single_worker = false;         ///< It needs a RuntimeOptions::worker_count of 1 instead.
};
/// From the file server. The directory of this node has no space for the program's private copies.
struct FullDisk {
  std::string message;
};
struct CommitRequest {
  std::string record;           ///< From encode_commit_record().
  bool is_provisional = false;  ///< See CheckpointId.
};
struct StorageStatus {
  std::string message;
  std::string activity{};  ///< If not empty, `message` is its progress, and not the cause of a wait.
};
struct Diagnostics {
  std::uint32_t node_index = 0;
  std::string name;
  std::string content;
};
/// The final checkpoint of a requested stop is acknowledged, and the program exits.
struct ProgramStop {
  bool is_stopped = true;
};
/// A connection of the transport is lost, although both agents may be healthy.
struct UnreachablePeer {
  std::uint32_t node_index = 0;
  bool is_timed_out = false;  ///< Its machine has not answered for `peer_timeout`. Otherwise the connection was closed.
  std::string reason;
};
/// The time spent loading tiles.
struct RestoreTime {
  Duration duration{0};
};
/// Sent before the checkpoint's first disk access.
struct CheckpointStart {
  std::uint64_t position = 0;
};
/// Every task before a checkpoint has finished on all nodes. Node 0 sends it.
struct SnapshotEnd {
  bool is_ended = true;
};
/// The task that has run longest, if that is unusually long, or code outside tasks that delays a stop. An empty
/// description withdraws the previous one.
struct LongTask {
  std::string description;
  bool is_blocking_stop = false;  ///< The requested stop has waited too long for it.
  bool operator==(const LongTask&) const = default;
};
/// The program does not match the checkpoint of a `--resume`, and exits.
struct CheckpointMismatch {
  std::string message;
  std::uint64_t position = 0;               ///< No checkpoint after this stream position matches.
  std::uint64_t last_request_position = 0;  ///< The program makes no request_checkpoint() from here to `position`.
};
/// A file of the program's loaded code may be overwritten, so the program ends itself with SIGKILL.
struct CodeChange {
  std::string path;
};
/// The loaded files whose writers the program cannot hold back. The agent checks them before it accepts output.
struct UnleasedCode {
  std::vector<CodeFile> files;
};
/// Stands for the program's own exit, after which its wrapper script may continue. The agent's side of the link adds
/// it.
struct OwnExit {
  int exit_status = 0;
};
/// The program waits for a ProgramConfig, whose checkpoint must not be before stream `position`.
struct StandbyReady {
  std::uint64_t position = 0;
  std::uint64_t epoch = 0;       ///< In which this process has executed up to `position`, or 0.
  bool is_at_checkpoint = true;  ///< False if the checkpoint of a follower was already deleted.
};
/// A line for the run's log.
struct LogText {
  std::string text;
  bool needs_restart = false;  ///< The agent's file server ends the process, and a new one will succeed.
};
/// A task has called exit(), so the other nodes wait in vain for its results.
struct TaskExit {
  bool has_exited = true;
};
struct SharingReport {
  Sharing sharing = Sharing::unknown;
};
using ProgramMessage = std::variant<NodeReport, ProgramFailure, CommitRequest, StorageStatus, Diagnostics, ProgramStop,
                                    UnreachablePeer, RestoreTime, CheckpointStart, SnapshotEnd, LongTask,
                                    CheckpointMismatch, StandbyReady, CheckpointCost, CodeChange, UnleasedCode, OwnExit,
                                    FilteredOutput, LogText, OutputConflict, FullDisk, TaskExit, SharingReport>;

class AgentLink {
 public:
  virtual ~AgentLink() = default;
  /// Thread-safe.
  virtual void send_message(const ProgramMessage& message) = 0;
  /// Tells the agent which part of standard output precedes the checkpoint at stream position `position`.
  virtual void mark_output(std::uint64_t position) = 0;
  /// Ends the program and its wrapper script without unwinding, after a ProgramStop or a CheckpointMismatch.
  [[noreturn]] virtual void exit_program() = 0;
  /// Blocks. It ends the delivery of commands.
  virtual ProgramConfig wait_for_config() = 0;
  /// Calls `handle_command` on another thread for each command up to the next ProgramConfig.
  virtual void deliver_commands(std::function<void(const ProgramCommand&)> handle_command) = 0;
  /// See Supervisor::has_other_output_stream.
  virtual bool has_other_output_stream() { return false; }
  /// Receives each context that has a rank. The simulator adds its checks here.
  virtual void adapt_context(NodeContext& /*context*/) {}
};

/// If `config` is that of a follower whose checkpoint has been deleted, this blocks for another one.
NodeContext create_supervised_context(Platform& platform, const ProgramConfig& config,
                                      const std::shared_ptr<AgentLink>& link);

/// The number of cores in this process's affinity mask, or its container's CPU quota if that is less.
std::uint32_t get_allowed_core_count();

}  // namespace reprise
