#include "simulation/cluster/simulated_cluster.hpp"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <csignal>
#include <deque>

#include "cluster/agent.hpp"
#include "cluster/join_client.hpp"
#include "cluster/output_cleanup.hpp"
#include "cluster/state_file.hpp"
#include "simulation/cluster/epoch_checking_transport.hpp"
#include "support/random_tile_maps.hpp"

namespace reprise::simulation {
namespace {

using namespace std::chrono_literals;

constexpr NodeId external_store_node = 1000;

/// Shared with the children of an agent, which may outlive the agent's stack.
using WakeFunction = std::shared_ptr<std::function<void()>>;

/// The pipes between an agent and its program.
class ProgramPipes final : public AgentLink {
 public:
  ProgramPipes(Scheduler& scheduler, WakeFunction wake_agent, std::function<void(const cluster::ProgramEvent&)> observe)
      : scheduler_(scheduler), wake_agent_(std::move(wake_agent)), observe_(std::move(observe)) {}

  void send_message(const ProgramMessage& message) override { push_event(message); }
  void mark_output(std::uint64_t position) override { push_event(cluster::OutputMark{position}); }
  [[noreturn]] void exit_program() override { exit_with_status(0); }

  [[noreturn]] void exit_with_status(int status) {
    exit_ = {status, 0};
    scheduler_.kill_group(scheduler_.get_current_group());
    std::abort();
  }
  void report_exit() { push_event(exit_); }

  void push_event(cluster::ProgramEvent event) {
    observe_(event);
    events_.push_back(std::move(event));
    if (*wake_agent_) (*wake_agent_)();
  }

  std::optional<cluster::ProgramEvent> take_event() {
    if (events_.empty()) return std::nullopt;
    cluster::ProgramEvent event = std::move(events_.front());
    events_.pop_front();
    return event;
  }

  void push_message(AgentMessage message) {
    messages_.push_back(std::move(message));
    scheduler_.notify(command_waiters_);
  }

  ProgramConfig wait_for_config() override {
    scheduler_.wait(command_waiters_, no_timeout, [this] { return has_message<ProgramConfig>(); });
    ProgramConfig config = std::get<ProgramConfig>(messages_.front());
    messages_.pop_front();
    handle_command_ = nullptr;
    epoch_ = config.epoch;
    return config;
  }

  void deliver_commands(std::function<void(const ProgramCommand&)> handle_command) override {
    handle_command_ = std::move(handle_command);
    scheduler_.notify(command_waiters_);
  }

  void run_command_thread() {
    while (scheduler_.wait(command_waiters_, no_timeout,
                           [this] { return handle_command_ && has_message<ProgramCommand>(); })) {
      handle_command_(std::get<ProgramCommand>(messages_.front()));
      messages_.pop_front();
      scheduler_.notify(command_waiters_);
    }
  }

  void adapt_context(NodeContext& context) override { adapt_context_(context, epoch_); }
  void set_context_adapter(std::function<void(NodeContext&, std::uint64_t epoch)> adapt) {
    adapt_context_ = std::move(adapt);
  }

 private:
  template <class Content>
  [[nodiscard]] bool has_message() const {
    return !messages_.empty() && std::holds_alternative<Content>(messages_.front());
  }

  Scheduler& scheduler_;
  WakeFunction wake_agent_;
  std::function<void(const cluster::ProgramEvent&)> observe_;
  std::deque<cluster::ProgramEvent> events_;
  std::deque<AgentMessage> messages_;
  std::function<void(const ProgramCommand&)> handle_command_;
  std::function<void(NodeContext&, std::uint64_t)> adapt_context_;
  std::uint64_t epoch_ = 0;
  WaitList command_waiters_;
  cluster::ProgramExit exit_{0, SIGKILL};
};

[[noreturn]] void run_program(Simulation& simulation, Process& platform, const ProgramConfig& config,
                              const Workload& workload, int slowdown, const std::shared_ptr<ProgramPipes>& pipes,
                              std::uint64_t& proposal_count) {
  platform.get_clock().sleep_for(simulation.get_scheduler().draw_duration(1ms, 500ms));
  std::unique_ptr<Thread> command_thread;
  try {
    command_thread = platform.start_thread([pipes] { pipes->run_command_thread(); });
    pipes->set_context_adapter([&](NodeContext& context, std::uint64_t epoch) {
      context.transport =
          std::make_shared<EpochCheckingTransport>(simulation, context.transport, std::max(epoch, config.epoch));
      if (workload.has_migrations) {
        const auto tile_count = static_cast<std::uint32_t>(workload.tile_count);
        auto choose =
            testing::create_random_placement(simulation.get_scheduler().get_digest(), {1, tile_count, tile_count}, 4);
        context.choose_tile_map = [choose, &proposal_count](const TileMap& current) mutable {
          std::optional<TileMap> target = choose(current);
          if (target && !current.list_moves(*target).empty()) ++proposal_count;
          return target;
        };
      }
    });
    Runtime runtime(create_supervised_context(platform, config, pipes));
    run_workload(simulation, workload, slowdown, runtime,
                 [&](std::string line) { pipes->push_event(cluster::OutputText{std::move(line)}); });
  } catch (const std::exception& error) {
    pipes->send_message(ProgramFailure{error.what()});
    pipes->exit_with_status(1);
  }
  pipes->exit_with_status(0);
}

/// Reads from a copy, because a read from the machine's disk would change the seed's random numbers.
cluster::NodeState read_initial_state(Simulation& simulation, Machine& machine, const cluster::AgentConfig& config) {
  DiskSnapshot snapshot = machine.get_disk().get_visible_snapshot();
  snapshot.merge(simulation.get_shared_disk().get_visible_snapshot());
  Scheduler scheduler(0);
  SimulatedDisk disk(scheduler);
  disk.restore_snapshot(snapshot);
  cluster::NodeState state = cluster::load_state(disk, config);
  // A coordinator may have failed before its epoch reached the shared directory. The new agent has not entered it.
  state.last_epoch = std::max(state.last_epoch, cluster::load_own_state(disk, config).last_epoch);
  return state;
}

class MetadataStoreMemberProcess final : public cluster::MetadataStoreProcess {
 public:
  explicit MetadataStoreMemberProcess(Process& process) : process_(process) {}
  ~MetadataStoreMemberProcess() override { process_.kill(); }
  bool is_running() override { return process_.is_running() && !process_.is_paused(); }

 private:
  Process& process_;
};

}  // namespace

class SimulatedCluster::NodeProgram final : public cluster::Program {
 public:
  NodeProgram(SimulatedCluster& cluster, NodeId node, const ProgramConfig& config, const WakeFunction& wake_agent)
      : cluster_(cluster),
        node_(node),
        pipes_(std::make_shared<ProgramPipes>(
            cluster.simulation_.get_scheduler(), wake_agent,
            [&cluster, node, is_starting = is_starting_](const auto& event) {
              observe_event(cluster, node, event);
              const auto* report = std::get_if<NodeReport>(std::get_if<ProgramMessage>(&event));
              if (report != nullptr && !report->is_fast_forwarding && std::exchange(*is_starting, false))
                ++cluster.stage_counts_[Stage::first_task];
            })),
        process_(cluster.get_machine(node).start_process([&cluster, node, config, pipes = pipes_](Process& platform) {
          run_program(cluster.simulation_, platform, config, cluster.workload_, cluster.nodes_[node].slowdown, pipes,
                      cluster.stage_counts_[Stage::migration_proposal]);
        })) {
    process_.add_exit_handler([pipes = pipes_] { pipes->report_exit(); });
    observe_config(config);
  }

  void observe_config(const ProgramConfig& config) {
    if (config.is_follower) {
      cluster_.nodes_[node_].standby = &process_;
      return;
    }
    epoch_ = config.epoch;
    *is_starting_ = config.options.node_index == 0;
    cluster_.nodes_[node_].program = &process_;
    cluster_.program_epochs_[&process_] = config.epoch;
    ++cluster_.stage_counts_[Stage::program_start];
    if (*is_starting_ && config.is_resume_record_provisional) ++cluster_.stage_counts_[Stage::provisional_start];
    cluster_.log(fmt::format("node {} starts rank {} of {} in epoch {} from position {}", node_,
                             config.options.node_index, config.options.node_count, config.epoch,
                             decode_commit_record(config.resume_record).value_or(CommitRecord{}).id.position));
    cluster_.checker_.observe_program_start(config);
  }
  ~NodeProgram() override { process_.kill(); }

  Process& get_process() { return process_; }
  void send_config(const ProgramConfig& config) override {
    if (!config.is_follower) ++cluster_.stage_counts_[Stage::promotion];
    observe_config(config);
    pipes_->push_message(config);
  }
  void send_command(const ProgramCommand& command) override {
    if (command.acknowledged_position > cluster_.checker_.get_acknowledged_position()) {
      cluster_.log(fmt::format("epoch {} acknowledges position {}", epoch_, command.acknowledged_position));
      ++cluster_.stage_counts_[Stage::acknowledgement];
    }
    cluster_.checker_.observe_acknowledgement(epoch_, command.acknowledged_position);
    pipes_->push_message(command);
  }
  std::optional<cluster::ProgramEvent> take_event() override { return pipes_->take_event(); }
  int get_pid() override { return 1; }
  bool is_suspended() override { return process_.is_paused(); }

 private:
  static void observe_event(SimulatedCluster& cluster, NodeId node, const cluster::ProgramEvent& event) {
    if (std::holds_alternative<cluster::OutputMark>(event)) ++cluster.stage_counts_[Stage::checkpoint_start];
    if (const auto* exit = std::get_if<cluster::ProgramExit>(&event); exit != nullptr && exit->signal_number == 0) {
      cluster.log(fmt::format("the program on node {} exits with status {}", node, exit->exit_status));
      ++cluster.stage_counts_[Stage::program_exit];
    }
    const auto* message = std::get_if<ProgramMessage>(&event);
    if (const auto* ready = std::get_if<StandbyReady>(message); ready != nullptr && ready->epoch != 0)
      ++cluster.stage_counts_[Stage::handover];
    if (const auto* failure = std::get_if<ProgramFailure>(message))
      cluster.log(fmt::format("a program on node {} fails: {}", node, failure->message));
    if (std::get_if<CheckpointStart>(message) != nullptr) {
      cluster.log(fmt::format("node {} starts its snapshot", node));
      ++cluster.stage_counts_[Stage::snapshot_start];
    }
    if (std::get_if<SnapshotEnd>(message) != nullptr) {
      cluster.log(fmt::format("node {} ends its snapshot", node));
      ++cluster.stage_counts_[Stage::snapshot_end];
    }
    if (const auto* request = std::get_if<CommitRequest>(message); request != nullptr && request->is_provisional) {
      cluster.log(fmt::format("node {} has saved a provisional checkpoint", node));
      ++cluster.stage_counts_[Stage::provisional_checkpoint];
    } else if (request != nullptr) {
      cluster.log(fmt::format("node {} requests a commit at position {}", node,
                              decode_commit_record(request->record)->id.position));
      ++cluster.stage_counts_[Stage::commit_request];
      cluster.checker_.observe_commit_request(request->record);
    }
  }

  SimulatedCluster& cluster_;
  NodeId node_;
  std::uint64_t epoch_ = 0;
  std::shared_ptr<bool> is_starting_ = std::make_shared<bool>();
  std::shared_ptr<ProgramPipes> pipes_;
  Process& process_;
};

class SimulatedCluster::NodeHost final : public cluster::Host {
 public:
  NodeHost(SimulatedCluster& cluster, NodeId node, Process& agent) : cluster_(cluster), node_(node), agent_(agent) {
    agent.add_exit_handler([wake = wake_] { *wake = nullptr; });
  }

  void set_wake_function(std::function<void()> wake) override { *wake_ = std::move(wake); }

  std::unique_ptr<cluster::Program> start_program(const ProgramConfig& config) override {
    auto program = std::make_unique<NodeProgram>(cluster_, node_, config, wake_);
    adopt_child(program->get_process());
    return program;
  }

  std::unique_ptr<cluster::MetadataStoreProcess> start_metadata_store_member(
      const cluster::MetadataStoreMember& member, const std::vector<cluster::MetadataStoreMember>& members) override {
    cluster_.log(
        fmt::format("node {} starts etcd {} {}", node_, member.is_founder ? "founder" : "learner", member.name));
    ++cluster_.stage_counts_[Stage::metadata_store_member_start];
    return std::make_unique<MetadataStoreMemberProcess>(
        adopt_child(cluster_.etcd_.start_member(agent_.get_machine(), member, members)));
  }

  std::unique_ptr<cluster::MetadataStore> connect_metadata_store(const std::string& run_id,
                                                                 const std::vector<NodeId>& nodes) override {
    return cluster_.etcd_.connect(
        agent_.get_machine().get_host(), run_id,
        cluster_.config_.is_metadata_store_external ? std::vector{external_store_node} : nodes);
  }

  void emit_event(cluster::Event event) override {
    if (const auto* lines = std::get_if<cluster::OutputLines>(&event)) cluster_.checker_.observe_lines(*lines);
    if (const auto* message = std::get_if<cluster::LogMessage>(&event)) {
      cluster_.log(fmt::format("node {} logs: {}", node_, message->text));
      if (message->text.find("; cause: ") != std::string::npos) ++cluster_.stage_counts_[Stage::recovery];
    }
    if (const auto* status = std::get_if<cluster::RunStatus>(&event)) {
      if (!status->active_nodes.empty() && status->active_nodes[0] == node_) cluster_.checker_.observe_status(*status);
      cluster_.nodes_[node_].status_message = status->message;
      cluster_.nodes_[node_].survivable_losses = status->survivable_losses;
      cluster_.nodes_[node_].status_time = cluster_.simulation_.get_scheduler().get_time();
    }
    const auto* outcome = std::get_if<cluster::Outcome>(&event);
    cluster_.has_finished_ |= outcome != nullptr && outcome->exit_status == 0;
    if (outcome == nullptr || cluster_.outcome_) return;
    cluster_.log(fmt::format("node {} ends the run with status {}: {}", node_, outcome->exit_status, outcome->message));
    cluster_.outcome_ = *outcome;
    if (outcome->exit_status == 0) cluster_.checker_.check_outputs(outcome->epoch);
  }

  std::size_t get_pending_event_count() override { return 0; }
  bool has_pending_lines() override { return false; }
  bool is_termination_requested() override { return cluster_.nodes_[node_].is_termination_requested; }
  std::optional<cluster::MembershipRequest> take_membership_request() override {
    return std::exchange(cluster_.nodes_[node_].request, std::nullopt);
  }

 private:
  /// Stands in for the parent-death signal.
  Process& adopt_child(Process& child) {
    agent_.add_exit_handler([&child] { child.kill(); });
    return child;
  }

  SimulatedCluster& cluster_;
  NodeId node_;
  Process& agent_;
  WakeFunction wake_ = std::make_shared<std::function<void()>>();
};

SimulatedCluster::SimulatedCluster(Simulation& simulation, cluster::AgentConfig config, const Workload& workload,
                                   bool is_verbose)
    : simulation_(simulation),
      config_(std::move(config)),
      workload_(workload),
      is_verbose_(is_verbose),
      nodes_(config_.nodes.size()),
      etcd_(simulation),
      checker_(simulation, machines_, nodes_.size(), compute_sequential_result(workload)) {
  if (Workload extension = workload; std::exchange(extension.first_step_count, 0) != 0)
    extended_result_ = compute_sequential_result(extension);
  for (const Address& address : config_.nodes) machines_.push_back(&simulation.add_machine(address.host));
  simulation.get_shared_disk().set_rename_observer([this](const Path& target) {
    const auto program = program_epochs_.find(&simulation_.get_current_platform());
    if (program == program_epochs_.end() || target.string().find("/.reprise-") != std::string::npos) return;
    ++stage_counts_[Stage::publication];
    checker_.observe_publication(program->second, target);
  });
  if (config_.is_metadata_store_external)
    etcd_.start_member(simulation.add_machine("etcd"), {external_store_node, 0, "site", true, true}, {});
}

void SimulatedCluster::start_agent(NodeId node, bool is_restart) {
  if (outcome_ && outcome_->exit_status == 0) return;
  if (nodes_[node].is_destroyed || (nodes_[node].agent != nullptr && nodes_[node].agent->is_running())) return;
  // Restarted agents may have finished a stopped run before the user resumes it.
  if (!is_restart && config_.is_resume && std::exchange(has_finished_, false))
    checker_.observe_resume_of_finished_run();
  cluster::AgentConfig config = config_;
  config.id = node;
  // A machine that has joined knows only the nodes before it.
  for (NodeId other = config.nodes.size(); other <= node; ++other)
    config.added_nodes.push_back(added_nodes_.at(other - config.nodes.size()));
  config.listen_host = config.get_node(node).host;
  config.is_restart = is_restart;
  config.failure_domain = nodes_[node].failure_domain;
  log(fmt::format("node {} starts its agent{}{}", node, is_restart ? " again" : "",
                  config.is_resume ? " with --resume" : ""));
  nodes_[node].is_termination_requested = false;
  nodes_[node].is_restart = is_restart;
  nodes_[node].initial_state = read_initial_state(simulation_, *machines_[node], config);
  nodes_[node].status_message.clear();
  nodes_[node].agent = &machines_[node]->start_process([this, config](Process& platform) {
    NodeHost host(*this, config.id, platform);
    const cluster::Outcome outcome = cluster::run_agent(platform, config, host);
    if (workload_.first_step_count != 0) cluster::clean_up_outputs(platform.get_disk(), config, outcome);
  });
}

void SimulatedCluster::extend_workload() {
  log("the user extends the run");
  workload_.first_step_count = 0;
  has_finished_ = false;
  checker_.observe_extension(extended_result_);
}

NodeId SimulatedCluster::add_node(NodeId contact) {
  const NodeId node = nodes_.size();
  const Address address = added_nodes_.emplace_back(fmt::format("host{}", node), 7000);
  const Address contact_address{machines_[contact]->get_host(), 7000};
  nodes_.emplace_back().is_destroyed = true;
  log(fmt::format("node {} joins through node {}", node, contact));
  machines_.emplace_back(&simulation_.add_machine(address.host))->start_process([=, this](Process& platform) {
    const auto host_list = cluster::request_host_list(platform, config_.secret, contact_address, address, 24h);
    if (cluster::find_node_id(host_list, address) != node || host_list.nodes != config_.nodes)
      simulation_.report_failure(fmt::format("fencing: node {} has received another id or host list", node));
    simulation_.get_scheduler().schedule(1ms, [this, node] {
      nodes_[node].is_destroyed = false;
      start_agent(node, config_.has_launcher);
    });
  });
  return node;
}

bool SimulatedCluster::wait_for_stage(Stage stage, Duration timeout) {
  const std::uint64_t count = get_stage_count(stage);
  simulation_.run_until([&] { return outcome_ || get_stage_count(stage) != count; }, timeout);
  return get_stage_count(stage) != count;
}

bool SimulatedCluster::has_status(const std::vector<std::string>& texts, Duration max_age) const {
  return std::ranges::any_of(nodes_, [&](const Node& node) {
    const auto is_contained = [&](const std::string& text) {
      return node.status_message.find(text) != std::string::npos;
    };
    return node.agent != nullptr && node.agent->is_running() && std::ranges::all_of(texts, is_contained) &&
           simulation_.get_scheduler().get_time() - node.status_time <= max_age;
  });
}

void SimulatedCluster::expect_status(const std::vector<std::string>& texts, Duration max_age) const {
  if (!has_status(texts, max_age))
    throw std::runtime_error(fmt::format("liveness: the run waits, but no status contains {}", texts));
}

void SimulatedCluster::log(std::string_view message) {
  if (is_verbose_)
    fmt::print("{:10.4f} {}\n", std::chrono::duration<double>(simulation_.get_scheduler().get_time()).count(), message);
}

}  // namespace reprise::simulation
