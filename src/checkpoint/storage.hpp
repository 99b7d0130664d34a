// The boundary between checkpoint storage and the agents. Each agent hosts a StorageServer, whether or not its node is
// in the epoch. The program's process hosts a StorageClient. docs/checkpoint-format.md describes the protocol.
#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "checkpoint/checkpoint_service.hpp"
#include "checkpoint/commit_record.hpp"
#include "checkpoint/quorum.hpp"
#include "checkpoint/slow_disks.hpp"
#include "network/credentials.hpp"
#include "platform/platform.hpp"

namespace reprise {

namespace storage {
class CheckpointParticipant;
}

struct StoragePeer {
  NodeId id = 0;
  std::string machine;              ///< In a local run, every node has a different value.
  Address address;                  ///< The listener of its StorageServer.
  std::uint32_t machine_index = 0;  ///< Among the machines of the whole host list, in order of first appearance.
  std::uint32_t machine_count = 1;  ///< Of the whole host list.
  std::string domain{};             ///< Its failure domain. Empty unless the run has several.
  std::uint32_t required_domain_count = 2;  ///< The copies of a file lie in so many, as far as the live nodes allow.
  bool is_leaving = false;        ///< As a spare, it only provides the copies that it has, until they are rebuilt.
  std::uint64_t incarnation = 0;  ///< Of its agent. A new agent may have another disk, or other mounts.
  bool is_degraded = false;       ///< As a spare, it takes and provides a copy only if no other node can.
};

/// How long the verification of the content of a stored copy stays valid.
inline constexpr Duration scrub_interval = std::chrono::minutes(10);

struct StorageServerOptions {
  NodeId id = 0;
  Credentials credentials;  ///< Only `secret` and `run_id` are used.
  /// Owned by the server and created if missing. With `is_directory_shared`, it is the same directory on every node.
  Path directory;
  bool is_directory_shared = false;
  /// The `directory` of nodes that no agent represents, as after resuming a local run on fewer nodes. They receive no
  /// new copies. Pass them to every server of the machine.
  std::vector<Path> extra_directories;
  std::vector<StoragePeer> all_nodes{};  ///< By id, whether or not they are in the epoch.
};

/// Serves copies on background threads until it is destroyed. Thread-safe, and no call blocks.
class StorageServer {
 public:
  virtual ~StorageServer() = default;
  /// Call on every membership change with the newest epoch and all live agents, spares and this one included, in the
  /// same order on every node. Writes from older epochs are refused afterwards.
  virtual void set_membership(std::uint64_t epoch, std::vector<StoragePeer> peers, Quorum quorum) = 0;
  /// Call on every live agent, once `record` is acknowledged and no earlier. Deletes what `record` supersedes.
  virtual void collect_garbage(const CommitRecord& record) = 0;
  /// Leaves out the time for the copies of output files.
  virtual Duration get_cpu_time() = 0;
  /// See storage::DiskSpeedMeter.
  virtual bool is_disk_slow() = 0;
};

std::unique_ptr<StorageServer> create_storage_server(Platform& platform, std::unique_ptr<Listener> listener,
                                                     StorageServerOptions options);

/// What the programs have found out about the directories of their output files. The highest value counts.
enum class Sharing : std::uint8_t {
  unknown,
  verified,  ///< All machines were present, and those that were asked have seen a directory.
  refuted,   ///< Some machine lacks one.
  outdated   ///< Some machine lacks one that the programs of this epoch take for shared.
};

/// What a StorageClient needs from the agents. Calls come from background threads and must return promptly.
class StorageObserver {
 public:
  virtual ~StorageObserver() = default;
  /// Node 0 only: all copies that `record` references are durable. Commit it in a transaction that is fenced by
  /// `record.epoch`, have every node of the epoch fsync it, and then call StorageClient::acknowledge_checkpoint and
  /// StorageServer::collect_garbage on every node. Retry until that succeeds or the epoch ends. A
  /// CheckpointId::is_provisional record must only be passed to the next epoch.
  virtual void commit_checkpoint(const CommitRecord& record) = 0;
  /// A message for the user about what storage is waiting for: a missing copy or a full disk. Empty when it is over.
  virtual void report_storage_status(const std::string& message) = 0;
  /// A request cannot succeed, and the member `node_index` has been unreachable for `unreachable_timeout`.
  virtual void report_unreachable_node(std::uint32_t /*node_index*/, const std::string& /*cause*/) {}
  /// The same for the spare `id`. Copies no longer wait for it.
  virtual void report_unreachable_spare(NodeId /*id*/, const std::string& /*cause*/) {}
  /// The disk of the node's directory has failed. A process that another node can replace does not return.
  virtual void report_failed_disk(const std::string& /*cause*/) {}
  virtual void report_sharing(Sharing /*sharing*/) {}
  /// The bytes that `activity` has left and its rate, for the user. Empty when it is over.
  virtual void report_storage_progress(const std::string& /*activity*/, const std::string& /*text*/) {}
};

struct StorageClientOptions {
  Credentials credentials;  ///< Only `secret` and `run_id` are used.
  std::uint64_t epoch = 1;  ///< At least 1, and higher at every start of the program, also after a total outage.
  std::uint32_t node_index = 0;
  std::vector<StoragePeer> members;  ///< The nodes of the epoch, by node index.
  std::uint32_t agent_count = 0;     ///< All nodes of the run, spares and failed ones included.
  bool is_sharing_verified = false;  ///< An earlier epoch has reported Sharing::verified, and none Sharing::refuted.
  /// Node 0's disk has had all outputs before this position, so one that it lacks has been removed.
  std::uint64_t held_output_position = 0;
  bool is_directory_shared = false;
  /// In the node's directory, and emptied at start-up. Holds tiles and output files until they are replicated.
  Path staging_directory;
  Path fallback_staging_parent = "/dev/shm";  ///< Stages output files while `staging_directory` is nearly full.
  std::optional<CommitRecord> resume_record;
  bool is_resume_record_provisional = false;  ///< See CheckpointId::is_provisional.
  bool has_resume_name = false;               ///< The command is a `--resume-from`, or continues one.
  std::uint64_t first_epoch = 1;              ///< The one that the command has started.
  std::uint32_t kept_checkpoint_count = 1;
  bool has_final_checkpoint = false;
  Duration checkpoint_interval = std::chrono::seconds(60);  ///< Zero disables automatic checkpoints.
  Duration request_timeout = std::chrono::seconds(30);      ///< After this long, another server is tried.
  Duration transfer_timeout = no_timeout;                   ///< See FailoverOptions.
  Duration unreachable_timeout = no_timeout;                ///< See StorageObserver::report_unreachable_node.
  /// The observer learns of a wait after this time. Shorter waits are normal while a failed node is being removed.
  Duration status_delay = std::chrono::seconds(1);
  std::shared_ptr<StorageObserver> observer;
  std::shared_ptr<storage::SlowDisks> slow_disks = std::make_shared<storage::SlowDisks>();
  std::function<void()> wake_runtime;                       ///< Transport::wake of the runtime's transport.
  std::shared_ptr<storage::CheckpointParticipant> outputs;  ///< Required. Set by create_cluster_output_service().
};

/// What a program's process has spent on one checkpoint. Network processing outside its threads is not included.
struct CheckpointCost {
  Duration cpu_time{0};  ///< Of the snapshots and the replication.
};

class StorageClient : public CheckpointService {
 public:
  /// Thread-safe.
  virtual void acknowledge_checkpoint(std::uint64_t position) = 0;
  /// Thread-safe. On node 0, makes poll_request() return checkpoint_and_stop.
  virtual void request_stop() = 0;
  /// Thread-safe. On node 0, makes poll_request() return `request` once.
  virtual void request_checkpoint(Request request) = 0;
  /// Thread-safe. Call once after each acknowledgement.
  virtual CheckpointCost take_cost() = 0;
};

std::shared_ptr<StorageClient> create_storage_client(Platform& platform, StorageClientOptions options);

}  // namespace reprise
