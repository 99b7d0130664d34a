#include "supervision/agent_link.hpp"

#include <fmt/format.h>
#include <unistd.h>

#include <atomic>
#include <csignal>
#include <mutex>
#include <utility>

#include "execution/running_task.hpp"
#include "network/transport_factory.hpp"
#include "output/cluster_outputs.hpp"
#include "stream/service_lock.hpp"
#include "supervision/followed_checkpoint.hpp"

namespace reprise {
namespace {

NodeContext create_worker_context(Platform& platform, const ProgramConfig& config,
                                  const std::shared_ptr<AgentLink>& link);
/// The result has no `followed_checkpoint` if the checkpoint has been deleted.
NodeContext create_follower_context(Platform& platform, const ProgramConfig& config,
                                    const std::shared_ptr<AgentLink>& link);

class LinkSupervisor final : public Supervisor, public StorageObserver {
 public:
  LinkSupervisor(Platform& platform, std::shared_ptr<AgentLink> link, const ProgramConfig& config)
      : platform_(platform),
        link_(std::move(link)),
        node_index_(config.options.node_index),
        epoch_(config.is_follower ? 0 : config.epoch),
        can_reject_checkpoint_(config.can_reject_checkpoint) {}

  NodeContext stand_by(std::uint64_t position) override {
    std::unique_lock lock(*transport_monitor_);
    link_->send_message(StandbyReady{position, is_demoted_ ? 0 : epoch_});
    lock.unlock();
    return find_context(link_->wait_for_config(), position);
  }
  NodeContext find_context(ProgramConfig config, std::uint64_t position) {
    for (;; config = link_->wait_for_config()) {
      NodeContext context =
          (config.is_follower ? create_follower_context : create_worker_context)(platform_, config, link_);
      if (context.checkpoints || context.followed_checkpoint) return context;
      link_->send_message(StandbyReady{position, 0, false});
    }
  }
  void demote_process(const std::weak_ptr<Transport>& weak_transport) {
    const std::scoped_lock lock(*transport_monitor_);
    is_demoted_ = true;
    if (const auto transport = weak_transport.lock()) transport->wake();
  }
  [[nodiscard]] bool is_demoted() const override { return is_demoted_; }
  bool has_other_output_stream() override { return link_->has_other_output_stream(); }
  void log_message(const std::string& text) override {
    if (epoch_ != 0) link_->send_message(LogText{text});
  }
  void report_progress(const NodeReport& report) override {
    if (epoch_ != 0) link_->send_message(report);
  }
  void report_failure(const std::string& message) override {
    link_->send_message(ProgramFailure{message, has_task_failed()});
  }
  void report_task_exit() override { link_->send_message(TaskExit{}); }
  void reject_checkpoint(const std::string& message, std::uint64_t position,
                         std::uint64_t last_request_position) override {
    if (!can_reject_checkpoint_) return;
    link_->send_message(CheckpointMismatch{message, position, last_request_position});
    link_->exit_program();
  }
  void restart_in_order(const std::string& cause, bool needs_single_worker) override {
    link_->send_message(OutputConflict{cause, !needs_single_worker, needs_single_worker});
    link_->exit_program();
  }
  [[noreturn]] void stop_run() override {
    link_->send_message(ProgramStop{});
    link_->exit_program();
    std::abort();
  }
  void save_diagnostics(const std::string& name, const std::string& content) override {
    if (epoch_ != 0) link_->send_message(Diagnostics{node_index_, name, content});
  }
  void commit_checkpoint(const CommitRecord& record) override {
    link_->send_message(CommitRequest{encode_commit_record(record), record.id.is_provisional});
  }
  void report_storage_status(const std::string& message) override { link_->send_message(StorageStatus{message}); }
  void report_unreachable_node(std::uint32_t node_index, const std::string& cause) override {
    link_->send_message(UnreachablePeer{node_index, true, cause});
  }
  void report_unreachable_spare(NodeId id, const std::string& cause) override {
    log_message(fmt::format("the spare node {} counts as lost for checkpoint copies: {}", id, cause));
  }
  // The agent leaves the run when it cannot save the next epoch.
  void report_failed_disk(const std::string& cause) override {
    report_storage_status(cause);
    kill(getpid(), SIGKILL);
  }
  void report_sharing(Sharing sharing) override { link_->send_message(SharingReport{sharing}); }
  void report_storage_progress(const std::string& activity, const std::string& text) override {
    link_->send_message(StorageStatus{text, activity});
  }

 private:
  Platform& platform_;
  std::shared_ptr<AgentLink> link_;
  std::uint32_t node_index_;
  std::uint64_t epoch_;  ///< 0 in a follower.
  bool can_reject_checkpoint_;
  std::atomic<bool> is_demoted_ = false;
  /// Held while the command thread keeps the transport, and so its port, alive.
  std::unique_ptr<Monitor> transport_monitor_ = platform_.create_monitor();
};

/// Marks standard output at the two program points that correspond across a restart, and times saves and restores.
class OutputMarkingService final : public CheckpointService {
 public:
  OutputMarkingService(std::shared_ptr<CheckpointService> service, std::shared_ptr<AgentLink> link, Clock& clock,
                       std::uint64_t resume_position)
      : service_(std::move(service)), link_(std::move(link)), clock_(clock), resume_position_(resume_position) {}

  void begin_checkpoint(CheckpointId id) override {
    link_->send_message(CheckpointStart{id.position});
    link_->mark_output(id.position);
    service_->begin_checkpoint(id);
  }
  void finish_checkpoint(std::string metadata) override {
    link_->send_message(SnapshotEnd{});
    service_->finish_checkpoint(std::move(metadata));
  }
  void finish_resume() override {
    link_->mark_output(resume_position_);
    service_->finish_resume();
  }

  Request poll_request() override { return service_->poll_request(); }
  bool is_stop_requested() override { return service_->is_stop_requested(); }
  void save_tile(TileKey key, std::string_view bytes) override { service_->save_tile(key, bytes); }
  bool reuse_tile(TileKey key) override { return service_->reuse_tile(key); }
  std::uint64_t get_acknowledged_position() override { return service_->get_acknowledged_position(); }
  void append_log(std::string_view bytes) override { service_->append_log(bytes); }
  bool is_log_full() override { return service_->is_log_full(); }
  void discard_log(std::uint64_t begin, std::uint64_t end) override { service_->discard_log(begin, end); }
  bool prepare_final_checkpoint() override { return service_->prepare_final_checkpoint(); }
  bool is_checkpoint_pending() override { return service_->is_checkpoint_pending(); }
  std::optional<ResumePoint> get_resume_point() override { return service_->get_resume_point(); }
  std::string read_log(std::uint64_t offset, std::size_t size) override { return service_->read_log(offset, size); }
  void load_tiles(std::span<const TileKey> keys, const TileDestination& get_destination) override {
    const Duration start_time = clock_.get_time();
    service_->load_tiles(keys, get_destination);
    link_->send_message(RestoreTime{clock_.get_time() - start_time});
  }

 private:
  std::shared_ptr<CheckpointService> service_;
  std::shared_ptr<AgentLink> link_;
  Clock& clock_;
  std::uint64_t resume_position_;
};

std::shared_ptr<Transport> connect_nodes(Platform& platform, const ProgramConfig& config,
                                         const Credentials& credentials, const std::shared_ptr<AgentLink>& link) {
  if (config.options.node_count == 1) return create_single_node_transport(platform);
  TransportOptions options;
  options.credentials = credentials;
  options.addresses = config.addresses;
  options.is_shared_memory_enabled = config.is_shared_memory_enabled;
  options.unreachable_timeout = config.peer_timeout;
  options.on_connection_lost = [link](std::uint32_t peer, std::string_view reason) {
    const UnreachablePeer report{peer, reason == unreachable_timeout_reason, std::string(reason)};
    if (report.is_timed_out) return link->send_message(report);
    // The peer may have called exit(), and this program may be saving its last files before it does too.
    ServiceLock::defer_to_program([link, report] { link->send_message(report); });
  };
  return create_transport(platform, create_transport_listener(platform, config.listen_address), std::move(options));
}

NodeContext create_worker_context(Platform& platform, const ProgramConfig& config,
                                  const std::shared_ptr<AgentLink>& link) {
  const std::uint32_t node_index = config.options.node_index;
  const Credentials credentials{config.secret, config.run_id, "transport", config.epoch, node_index};
  const auto supervisor = std::make_shared<LinkSupervisor>(platform, link, config);
  const auto transport = connect_nodes(platform, config, credentials, link);

  StorageClientOptions options;
  options.credentials = credentials;
  options.epoch = config.epoch;
  options.node_index = node_index;
  options.members = config.storage_peers;
  options.agent_count = config.agent_count;
  options.is_sharing_verified = config.is_sharing_verified;
  options.held_output_position = config.held_output_position;
  options.is_directory_shared = config.is_directory_shared;
  options.staging_directory = config.staging_directory;
  if (!config.resume_record.empty()) options.resume_record = decode_commit_record(config.resume_record);
  options.is_resume_record_provisional = config.is_resume_record_provisional;
  options.checkpoint_interval = config.is_checkpoint_interval_adaptive ? Duration::zero() : config.checkpoint_interval;
  options.has_resume_name = config.has_resume_name;
  options.first_epoch = config.first_epoch;
  options.kept_checkpoint_count = config.kept_checkpoint_count;
  // `reprise collect` finds local output files through the checkpoint.
  options.has_final_checkpoint =
      config.checkpoint_interval > Duration::zero() || config.output_location == OutputLocation::local;
  options.transfer_timeout = options.unreachable_timeout = config.peer_timeout;
  options.observer = supervisor;
  options.wake_runtime = [transport] { transport->wake(); };
  const std::uint64_t resume_position = options.resume_record ? options.resume_record->id.position : 0;
  const auto outputs = create_cluster_output_service(platform, options, config.output_location, config.epoch_token,
                                                     config.history_id, config.command_ids);
  const auto slow_disks = options.slow_disks;
  const auto storage = create_storage_client(platform, std::move(options));

  NodeContext context;
  context.options = config.options;
  context.clock = &platform.get_clock();
  context.transport = transport;
  context.run_time_origin = config.run_time_origin;
  context.supervisor = supervisor;
  context.outputs = outputs;
  context.checkpoints = storage;
  context.is_resume_point_provisional = config.is_resume_record_provisional;
  if (node_index == 0)
    context.checkpoints = std::make_shared<OutputMarkingService>(storage, link, platform.get_clock(), resume_position);
  link->deliver_commands([weak_storage = std::weak_ptr(storage), &link = *link,
                          weak_supervisor = std::weak_ptr(supervisor), weak_transport = std::weak_ptr(transport),
                          slow_disks, position = resume_position - (config.is_resume_record_provisional ? 1 : 0)](
                             const ProgramCommand& command) mutable {
    if (command.is_demoted) {
      if (const auto supervisor = weak_supervisor.lock()) supervisor->demote_process(weak_transport);
      return;
    }
    const auto client = weak_storage.lock();
    if (!client) return;
    slow_disks->set_nodes(command.slow_disk_nodes);
    if (command.acknowledged_position > position) {
      position = command.acknowledged_position;
      link.send_message(client->take_cost());
      client->acknowledge_checkpoint(position);
    }
    client->acknowledge_checkpoint(command.provisional_position);
    if (command.is_stop_requested) client->request_stop();
    if (command.checkpoint_request != CheckpointService::Request::none)
      client->request_checkpoint(command.checkpoint_request);
  });
  link->adapt_context(context);
  return context;
}

NodeContext create_follower_context(Platform& platform, const ProgramConfig& config,
                                    const std::shared_ptr<AgentLink>& link) {
  NodeContext context;
  context.options = config.options;
  context.clock = &platform.get_clock();
  context.supervisor = std::make_shared<LinkSupervisor>(platform, link, config);
  context.followed_checkpoint = open_followed_checkpoint(platform, config);
  return context;
}

}  // namespace

NodeContext create_supervised_context(Platform& platform, const ProgramConfig& config,
                                      const std::shared_ptr<AgentLink>& link) {
  return LinkSupervisor(platform, link, config).find_context(config, 0);
}

}  // namespace reprise
