// What an agent needs beyond Platform: child processes, the metadata store and the user.
#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <stdexcept>

#include "cluster/agent_config.hpp"
#include "cluster/events.hpp"
#include "cluster/output_tracker.hpp"

namespace reprise::cluster {

struct OutputText {
  std::string text;
};
/// A call of AgentLink::mark_output, in order with OutputText.
struct OutputMark {
  std::uint64_t position = 0;
};
/// The last event of a program.
struct ProgramExit {
  int exit_status = 0;
  int signal_number = 0;  ///< Not 0 if a signal ended the process.
  std::uint64_t peak_rss_bytes = 0;
};
using ProgramEvent = std::variant<ProgramMessage, OutputText, OutputMark, ErrorText, ProgramExit>;

/// The destructor kills the process and releases its ports.
class Program {
 public:
  virtual ~Program() = default;
  virtual void send_command(const ProgramCommand& command) = 0;
  /// Answers the program's current or next StandbyReady.
  virtual void send_config(const ProgramConfig& config) = 0;
  /// Does not block. A ProgramFailure follows all text that the program wrote before it.
  virtual std::optional<ProgramEvent> take_event() = 0;
  virtual int get_pid() = 0;
  /// Whether a signal has stopped the process.
  virtual bool is_suspended() = 0;
  /// The last lines that take_event() has returned, numbered from the start of the process.
  virtual OutputTracker get_recent_output() { return OutputTracker(std::nullopt); }
  /// All lines and all ErrorText that take_event() has returned are printed.
  virtual void confirm_printed_text() {}
};

/// A thread of the agent or of its descendants that waits for a file system.
struct BlockedThread {
  std::string process_name;
  Duration duration{0};
};

/// A member of the metadata store. The destructor kills it and deletes its data.
class MetadataStoreProcess {
 public:
  virtual ~MetadataStoreProcess() = default;
  /// False once it has exited or while it is suspended.
  virtual bool is_running() = 0;
  /// What it has reported before it exited by itself. Empty otherwise.
  virtual std::string read_exit_error() { return ""; }
  /// Whether its disk has too little space for a member.
  virtual bool is_out_of_space() { return false; }
};

/// A request to the metadata store has failed or timed out. It may still take effect.
class MetadataStoreError : public std::runtime_error {
 public:
  using std::runtime_error::runtime_error;
};

/// The store has refused a request, and will do so until someone changes its configuration.
class MetadataStoreRefusal : public MetadataStoreError {
 public:
  using MetadataStoreError::MetadataStoreError;
};

/// A linearizable store of one epoch claim and one commit record. Calls block briefly, and throw MetadataStoreError.
class MetadataStore {
 public:
  struct Claim {
    std::uint64_t epoch = 0;
    std::string token;
    bool operator==(const Claim&) const = default;
  };
  struct Contents {
    Claim claim;
    std::string record;  ///< Empty if there is none.
  };
  struct MemberInfo {
    std::uint64_t id = 0;
    NodeId node = 0;
    std::string name;  ///< Empty until the member has started.
    bool is_learner = false;
  };

  virtual ~MetadataStore() = default;
  /// Stores `claim` unless the stored claim has the same or a higher epoch. Returns the contents afterwards.
  virtual Contents claim_epoch(const Claim& claim) = 0;
  /// Stores `record` if the contents equal `expected`, and returns whether it did. A request that takes effect after
  /// its timeout thus cannot replace a later record.
  virtual bool commit_record(const Contents& expected, const std::string& record) = 0;

  virtual std::vector<MemberInfo> list_members() = 0;
  virtual void add_learner(NodeId node) = 0;
  /// Returns false if the learner has not caught up yet.
  virtual bool promote_member(std::uint64_t id) = 0;
  virtual void remove_member(std::uint64_t id) = 0;
};

/// Calls come from the agent's thread and do not block, except where stated.
class Host {
 public:
  virtual ~Host() = default;
  /// The host calls `wake`, from any thread, after a program event, a termination request or a drained event queue.
  /// An empty function unregisters it.
  virtual void set_wake_function(std::function<void()> wake) = 0;
  virtual std::unique_ptr<Program> start_program(const ProgramConfig& config) = 0;
  /// Starts `member` with no data. A founder forms a new cluster; any other member joins the rest of `members`.
  /// Throws std::system_error.
  virtual std::unique_ptr<MetadataStoreProcess> start_metadata_store_member(
      const MetadataStoreMember& member, const std::vector<MetadataStoreMember>& members) = 0;
  /// Called on a background thread. The result sends requests to the members on `nodes`, or to the site's endpoints.
  virtual std::unique_ptr<MetadataStore> connect_metadata_store(const std::string& run_id,
                                                                const std::vector<NodeId>& nodes) = 0;
  virtual void emit_event(Event event) = 0;
  /// Emitted events that would be lost if the agent were killed now.
  virtual std::size_t get_pending_event_count() = 0;
  /// Whether one of those is OutputLines.
  virtual bool has_pending_lines() = 0;
  /// While a pipe or a terminal has taken only a part of the pending lines, the index that follows that part. Otherwise
  /// 0.
  virtual std::uint64_t get_written_line_count() { return 0; }
  /// The one that has waited longest, counted from the first call that has found it.
  virtual std::optional<BlockedThread> find_blocked_thread() { return std::nullopt; }
  /// The bytes that this machine has sent and received so far.
  virtual std::uint64_t read_link_traffic() { return 0; }
  /// The TCP segments that this machine has retransmitted so far.
  virtual std::uint64_t read_retransmission_count() { return 0; }
  /// Returns an output on this machine that only a branch which `forks` have left has written, or an empty string. The
  /// checkpoints of the present branch do not cover it. Blocks for the disk, and throws std::system_error.
  virtual std::string find_other_branch_output(const std::string& /*run_id*/,
                                               const std::vector<BranchFork>& /*forks*/) {
    return "";
  }
  /// Whether the agent has received SIGTERM.
  virtual bool is_termination_requested() = 0;
  /// Does nothing unless an agent without a launcher has received SIGINT. Then it waits for the emitted lines, calls
  /// `save_line_count` with the index of the first one that is left unprinted, if any, and ends the process.
  virtual void handle_interrupt(const std::function<void(std::optional<std::uint64_t>)>& /*save_line_count*/) {}
  /// Deletes the files of the run that `run` has overwritten from the node's directory, except for the agent's state.
  /// With `is_first`, no other node is in `run` yet, and the files that all nodes share are deleted too.
  virtual void delete_earlier_run(const RunHistory& /*run*/, bool /*is_first*/) {}
  /// Calls `send` with the encoded files::WriterNotes that this agent's program has published since the last call.
  virtual void send_file_notes(const std::function<void(std::string)>& /*send*/) {}
  /// Adds a message from the coordinator's send_file_notes().
  virtual void merge_file_notes(std::string_view /*notes*/) {}
  /// What the user has requested on this node since the last call.
  virtual std::optional<MembershipRequest> take_membership_request() { return std::nullopt; }
  /// The AgentConfig::added_nodes for the members and clients of the metadata store that start from now on.
  virtual void set_added_nodes(const std::vector<Address>& /*added_nodes*/) {}
  /// The machines of `nodes` may have new addresses under the same names. Blocks briefly for the name server.
  virtual void refresh_addresses(const std::vector<Address>& /*nodes*/) {}
};

}  // namespace reprise::cluster
