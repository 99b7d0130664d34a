#include "cli/remote_launcher.hpp"

#include <fmt/format.h>
#include <poll.h>
#include <sys/signalfd.h>
#include <sys/socket.h>

#include <algorithm>
#include <list>
#include <ranges>
#include <set>

#include "cli/heartbeat_sender.hpp"
#include "cli/host_list.hpp"
#include "cli/launcher.hpp"
#include "cli/resizer.hpp"
#include "cli/slurm.hpp"
#include "cluster/codec.hpp"
#include "cluster/system/agent_process.hpp"
#include "platform/resolver.hpp"
#include "supervision/line_stream.hpp"

namespace reprise::cli {
namespace {

constexpr Duration disconnect_timeout = std::chrono::seconds(10);
constexpr Duration setup_notice_delay = std::chrono::seconds(10);
constexpr Duration first_retry_delay = std::chrono::milliseconds(125);
constexpr std::uint32_t max_retry_delay_exponent = 8;
/// A busy sshd refuses connections at random, so one failure means little.
constexpr std::uint32_t max_failure_count = 5;
/// For so long, a launcher that reaches none of its hosts may be the one that is cut off.
constexpr Duration max_isolation_time = std::chrono::minutes(5);
/// A cloud takes a machine up to 2 minutes after its notice. A new agent there would get tiles, and lose them.
constexpr Duration terminated_restart_delay = std::chrono::seconds(150);
constexpr int poll_timeout_ms = 100;

/// Fewer hosts that start together get one srun each, which needs no connection back to the launcher.
constexpr std::size_t min_shared_step_size = 4;
/// A host that has failed so often in a row gets its own srun, since it may be the one that keeps a step from starting.
constexpr std::uint32_t max_shared_failure_count = 2;

/// The streams of one agent.
struct Connection {
  explicit Connection(Descriptor socket) : channel(std::move(socket)), reader(channel.get()) {}

  Descriptor channel;
  LineReader reader;
  std::optional<cluster::ChildProcess> process;  ///< ssh or srun, unless the agent is part of a SharedStep.
  std::optional<SetupReply> reply;
  std::optional<Duration> configuration_time;
  bool has_answered = false;
  Duration silence{0};  ///< Without the time in which the launcher was blocked or paused.
};

struct RemoteNode {
  std::unique_ptr<Connection> connection;
  Duration retry_time{0};
  std::uint32_t failure_count = 0;  ///< Consecutive connections that failed or were short-lived.
  std::string setup_error;          ///< Of the last one.
  bool is_restart = false;
  bool is_terminated = false;  ///< Its last agent has been drained after SIGTERM.
};

class RemoteLauncher final : public AgentPool {
 public:
  RemoteLauncher(RemotePlan plan, RunRecorder& recorder)
      : plan_(std::move(plan)), recorder_(recorder), nodes_(plan_.nodes.size()) {}

  void run() {
    Duration notice_time = get_time() + setup_notice_delay;
    Duration exit_time = Duration::max();
    Duration event_time = get_time();
    while (!is_aborted_ && !failed_host_) {
      const bool is_ending = is_terminating_ || recorder_.get_outcome();
      if (!is_ending) connect_due_nodes();
      if (is_ending && !has_connections()) break;
      const bool has_events = handle_events();
      if (!has_started_) start_when_ready();
      if (has_started_ && !is_ending) {
        start_added_nodes();
        resizer_.poll_requests();
      }
      if (!has_started_ && get_time() >= notice_time) {
        log("waiting for " + describe(std::ranges::find_if_not(nodes_, is_ready) - nodes_.begin()) + " to start");
        notice_time = Duration::max();
      }
      if (recorder_.has_output_failed()) abort_run(1, "");
      if (recorder_.get_printer().is_pipe_closed()) request_stop();
      if (!recorder_.get_outcome()) exit_time = Duration::max();
      if (recorder_.get_outcome() && (exit_time == Duration::max() || has_events))
        exit_time = get_time() + exit_timeout;
      if (get_time() >= exit_time) break;
      // Agents without a quorum exit without an outcome, and srun does not notice that the others are cut off.
      if (has_events || !is_terminating_) event_time = get_time();
      if (get_time() - event_time >= get_stop_timeout()) break;
    }
    if (failed_host_) disconnect_all();
    if (failed_host_ && !is_aborted_) throw OptionalHostFailure{*failed_host_};
    const std::string message = "stopped without a final checkpoint";
    abort_run(cluster::stopped_exit_status, message);
    disconnect_all();
    // A later epoch may have started meanwhile.
    abort_run(cluster::stopped_exit_status, message);
  }

 private:
  static bool is_ready(const RemoteNode& node) { return node.connection && node.connection->reply; }

  [[nodiscard]] std::size_t get_agent_count() const override { return nodes_.size(); }
  [[nodiscard]] std::size_t get_max_agent_count(std::size_t descriptor_count) const override {
    return descriptor_count - std::min(descriptor_count, reserved_descriptor_count);
  }
  [[nodiscard]] std::optional<std::string> find_start_failure(NodeId id) const override {
    const RemoteNode& node = nodes_.at(id);
    if (node.failure_count < max_failure_count || is_ready(node)) return std::nullopt;
    return fmt::format("cannot start {}: {} attempts to run {} there have failed{}", describe(id), max_failure_count,
                       executable_, node.setup_error.empty() ? "" : ": " + node.setup_error);
  }
  void reset_failures(NodeId id) override {
    nodes_.at(id).failure_count = 0;
    nodes_[id].retry_time = {};
  }
  [[nodiscard]] std::vector<Address> list_added_nodes() const override {
    return {addresses_.begin() + static_cast<std::ptrdiff_t>(listed_count_), addresses_.end()};
  }
  void send_line(NodeId id, std::string_view line) override {
    if (is_ready(nodes_.at(id))) send(id, line);
  }

  [[nodiscard]] bool is_reusable(NodeId id, const UserRequest& request) const override {
    return choose_host(request).host == plan_.nodes[id].host;
  }

  /// Returns the first host with the fewest nodes. Only the user's list brings back a host that has been drained.
  [[nodiscard]] Address choose_host(const UserRequest& request) const {
    std::map<std::string, std::size_t> node_counts;
    std::set<std::string> drained_hosts;
    for (NodeId id = 0; id < nodes_.size(); ++id)
      resizer_.is_leaving(id) ? void(drained_hosts.insert(plan_.nodes[id].host))
                              : void(++node_counts[plan_.nodes[id].host]);
    std::vector<Address> hosts;
    for (const std::string& entry : request.hosts.empty() ? plan_.hosts : request.hosts) {
      Address address = parse_hosts({entry}, 1).front();
      if (plan_.wrap_shared_command && std::ranges::count(plan_.hosts, address.host) == 0)
        throw std::invalid_argument(fmt::format("--hostfile: {} is not in the Slurm job's allocation", address.host));
      const bool has_nodes = node_counts.contains(address.host);
      if (entry == address.host || entry.ends_with(']') || has_nodes) address.port = 0;
      if (!request.hosts.empty() || has_nodes || !drained_hosts.contains(address.host))
        hosts.push_back(std::move(address));
    }
    if (hosts.empty()) throw std::invalid_argument("all hosts of the run have been drained; pass --hostfile");
    return std::ranges::min(hosts, {}, [&](const Address& address) { return node_counts[address.host]; });
  }

  void add_agent(const UserRequest& request) override {
    const Address address = choose_host(request);
    if (request.failure_domains.contains(address.host))
      plan_.failure_domains[address.host] = request.failure_domains.at(address.host);
    plan_.nodes.push_back(address);
    nodes_.emplace_back().is_restart = true;
  }

  /// A machine must have one name in the run, or its nodes would count as separate disks.
  void record_address(NodeId id) {
    const SetupReply& reply = *nodes_[id].connection->reply;
    plan_.nodes[id].port = reply.port;
    // A machine may resolve its own name to an address that all machines have, so only the launcher's view counts.
    const std::string numeric_host = get_numeric_host(reply.host);
    const std::string& key = is_loopback_host(numeric_host) ? reply.host : numeric_host;
    addresses_.push_back({host_names_.emplace(key, reply.host).first->second, reply.port});
  }

  /// Ids have no gaps, so an added node waits for the earlier ones, and is given up with them.
  void start_added_nodes() {
    for (NodeId id = addresses_.size(); id < nodes_.size() && is_ready(nodes_[id]); ++id) {
      record_address(id);
      recorder_.set_added_host(id, plan_.nodes[id].host);
      configure(id);
    }
    const NodeId id = addresses_.size();
    const auto failure = id < nodes_.size() ? find_start_failure(id) : std::nullopt;
    if (!failure) return;
    resizer_.cancel_added_nodes(id, *failure);
    nodes_.resize(id);
    plan_.nodes.resize(id);
  }

  [[nodiscard]] bool has_connections() const {
    return std::ranges::any_of(nodes_, [](const RemoteNode& node) { return node.connection != nullptr; });
  }
  /// Longer than a recovery is silent.
  [[nodiscard]] Duration get_stop_timeout() const {
    const std::chrono::duration<double> timeout(plan_.options.failure_timeout_seconds.value_or(0));
    return 3 *
           std::max(std::chrono::duration_cast<Duration>(timeout), cluster::get_default_failure_timeout(nodes_.size()));
  }
  [[nodiscard]] std::string describe(NodeId id) const { return fmt::format("node {} ({})", id, plan_.nodes[id].host); }
  void log(const std::string& text) { recorder_.record(cluster::LogMessage{text}); }
  void send(NodeId id, std::string_view line) { write_all(nodes_[id].connection->channel.get(), line); }

  /// Does not replace an outcome that the agents have reported.
  void abort_run(int exit_status, const std::string& message) {
    is_aborted_ = true;
    recorder_.record(cluster::Outcome{0, exit_status, exit_status != 1, message, {}, {}});
  }

  void abort_start(NodeId id, const std::string& message) {
    if (!plan_.optional_hosts.contains(plan_.nodes[id].host)) return abort_run(1, message);
    log(message + "; resuming without this host");
    failed_host_ = plan_.nodes[id].host;
  }

  void connect_due_nodes() {
    // Each step has a host at most once. The key is the component of the job, and the node's index on its host.
    std::map<std::pair<std::size_t, std::size_t>, std::vector<NodeId>> groups;
    std::map<std::string, std::size_t> node_counts;
    const Duration now = get_time();
    // The nodes of a lost step become due within moments of each other, and should share the next one.
    const auto is_due = [&](NodeId id, Duration time) {
      const bool is_needed = nodes_[id].is_terminated && recorder_.is_waiting_for_nodes();
      return !nodes_[id].connection && (time >= nodes_[id].retry_time || is_needed) && !resizer_.is_drained(id);
    };
    bool has_due_node = false;
    for (NodeId id = 0; id < nodes_.size(); ++id) has_due_node |= is_due(id, now);
    for (NodeId id = 0; has_due_node && id < nodes_.size(); ++id) {
      if (!is_due(id, now + first_retry_delay)) continue;
      const std::string& host = plan_.nodes[id].host;
      if (plan_.wrap_shared_command && nodes_[id].failure_count < max_shared_failure_count) {
        groups[{find_job_component(host), node_counts[host]++}].push_back(id);
      } else {
        start_process(id);
      }
    }
    for (const auto& [key, ids] : groups) {
      if (ids.size() < min_shared_step_size) {
        for (const NodeId id : ids) start_process(id);
        continue;
      }
      std::map<std::string, Descriptor> streams;
      for (const NodeId id : ids) streams.emplace(plan_.nodes[id].host, create_connection(id));
      shared_steps_.emplace_back(plan_.wrap_shared_command, executable_, std::move(streams));
      for (const NodeId id : ids) send_request(id);
    }
  }

  void start_process(NodeId id) {
    Descriptor stream = create_connection(id);
    cluster::ChildProcess::Options options;
    // The node's index only labels the process.
    options.arguments = plan_.wrap_command(plan_.nodes[id].host, {executable_, "remote-agent", std::to_string(id)});
    options.descriptors = {{stream.get(), STDIN_FILENO}, {stream.get(), STDOUT_FILENO}};
    // If the launcher is killed, the end of standard input ends the agent and then this process.
    options.parent_death_signal = SIGCONT;
    options.is_sigterm_ignored = true;
    nodes_[id].connection->process.emplace(std::move(options));
    stream = Descriptor();
    send_request(id);
  }

  /// Returns the agent's end.
  Descriptor create_connection(NodeId id) {
    auto [channel, stream] = create_socket_pair();
    nodes_[id].connection = std::make_unique<Connection>(std::move(channel));
    return std::move(stream);
  }

  void send_request(NodeId id) {
    const Address& address = plan_.nodes[id];
    SetupRequest request = plan_.request;
    request.host = plan_.host_addresses.contains(address.host) ? plan_.host_addresses[address.host] : address.host;
    request.index = id;
    request.node_count = nodes_.size();
    request.port = address.port;
    request.is_restart = has_started_;
    request.needs_logged_lines = !has_started_ && !recorder_.get_printer().get_logging_nodes().empty();
    send(id, serialize_line(request));
  }

  /// Every node needs the ports of all others, so none is configured before all have replied.
  void start_when_ready() {
    if (is_aborted_ || !std::ranges::all_of(nodes_, is_ready)) return;
    JobProgress job_progress;
    for (const RemoteNode& node : nodes_) job_progress.merge(node.connection->reply->job_progress);
    plan_.prepare_start(job_progress, plan_.options);
    has_started_ = true;
    for (const NodeId id : std::vector(recorder_.get_printer().get_logging_nodes())) {
      if (id >= nodes_.size() || nodes_[id].connection->reply->logged_line_hashes.empty()) continue;
      recorder_.get_printer().adopt_logged_lines(nodes_[id].connection->reply->logged_line_hashes);
      break;
    }
    prefetch_hosts(plan_.nodes);
    for (NodeId id = 0; id < nodes_.size(); ++id) record_address(id);
    for (NodeId id = 0; id < nodes_.size(); ++id) configure(id);
  }

  void configure(NodeId id) {
    Connection& connection = *nodes_[id].connection;
    const std::string& host = addresses_[id].host;
    cluster::ProcessConfig config = create_process_config(
        plan_.options, {addresses_.begin(), addresses_.begin() + static_cast<std::ptrdiff_t>(listed_count_)}, id,
        std::ranges::count(addresses_, host, &Address::host), connection.reply->core_count);
    config.agent.added_nodes = list_added_nodes();
    config.agent.secret = secret_;
    config.agent.listen_host = plan_.request.interface.empty() ? get_listen_host(host) : host;
    config.agent.extra_directories = connection.reply->extra_directories;
    config.agent.failure_domain = plan_.failure_domains[plan_.nodes[id].host];
    config.agent.has_launcher = true;
    config.agent.command_id = plan_.options.command_id;
    config.agent.is_restart = std::exchange(nodes_[id].is_restart, true);
    connection.configuration_time = get_time();
    send(id, cluster::encode_line(config));
    heartbeats_.add_channel(connection.channel.get());
    if (is_terminating_) send(id, stop_command);
  }

  /// Returns whether `line` is more than a heartbeat.
  bool handle_line(NodeId id, std::string_view line) {
    const std::size_t prefix_offset = line.find(agent_line_prefix);
    if (prefix_offset == std::string_view::npos) return false;
    line.remove_prefix(prefix_offset + agent_line_prefix.size());
    Connection& connection = *nodes_[id].connection;
    connection.has_answered = true;
    answer_time_ = get_time();
    if (line == heartbeat_command) return false;
    if (connection.reply) {
      if (recorder_.record(cluster::decode_line<cluster::Event>(line))) send(id, output_acknowledgement);
    } else if (auto reply = deserialize_line<SetupReply>(line); reply.error.empty()) {
      connection.reply = std::move(reply);
      nodes_[id].setup_error.clear();
      if (id < addresses_.size()) configure(id);
    } else {
      const std::string message = describe(id) + ": " + reply.error;
      nodes_[id].setup_error = reply.error;
      has_started_ ? log(message) : abort_start(id, message);
    }
    return true;
  }

  void handle_disconnection(NodeId id) {
    RemoteNode& node = nodes_[id];
    const std::optional<Duration> configuration_time = node.connection->configuration_time;
    const bool may_be_isolated = !node.connection->has_answered && get_time() - answer_time_ < max_isolation_time;
    heartbeats_.remove_channel(node.connection->channel.get());
    node.connection.reset();
    if (is_terminating_ || failed_host_ || recorder_.get_outcome()) return;
    if (resizer_.is_leaving(id)) {
      node.retry_time = get_time() + drained_restart_delay;
      return;
    }
    const cluster::RunStatus& status = recorder_.get_status();
    // The status shows an earlier drain until the new agent has joined.
    node.is_terminated =
        configuration_time && get_time() - *configuration_time >= drained_restart_delay &&
        std::ranges::count(status.leaving_nodes, id) + std::ranges::count(status.drained_nodes, id) != 0;
    if (node.is_terminated) {
      node.retry_time = get_time() + terminated_restart_delay;
      return log(
          fmt::format("starting {} again in {} s", describe(id), terminated_restart_delay / std::chrono::seconds(1)));
    }
    const bool was_stable = configuration_time && get_time() - *configuration_time >= stable_lifetime;
    node.failure_count = was_stable ? 1 : node.failure_count + 1;
    node.retry_time =
        get_time() + first_retry_delay * (1 << std::min(node.failure_count - 1, max_retry_delay_exponent));
    if (configuration_time) log("lost the connection to " + describe(id) + "; reconnecting");
    const auto is_unavailable = [this](NodeId other) {
      return resizer_.is_leaving(other) ? !is_ready(nodes_[other]) : find_start_failure(other).has_value();
    };
    if (const auto failure = find_start_failure(id); failure && !has_started_) {
      abort_start(id, *failure);
    } else if (!may_be_isolated &&
               std::ranges::all_of(std::views::iota(NodeId{0}, static_cast<NodeId>(nodes_.size())), is_unavailable)) {
      abort_run(1, fmt::format("every node has failed {} times in a row", max_failure_count));
    }
  }

  void request_stop() {
    if (std::exchange(is_terminating_, true)) return;
    if (!has_started_) abort_run(cluster::stopped_exit_status, "stopped before the start");
    for (NodeId id = 0; id < addresses_.size(); ++id) {
      if (is_ready(nodes_[id])) send(id, stop_command);
    }
  }

  void handle_signals() {
    signalfd_siginfo received{};
    while (read(signals_.get(), &received, sizeof(received)) > 0) {
      if (received.ssi_signo == SIGINT) abort_run(128 + SIGINT, "interrupted");
      if (received.ssi_signo != SIGTERM) continue;
      recorder_.record_sigterm();
      request_stop();
    }
  }

  /// Returns whether an agent had events.
  bool handle_events() {
    std::vector<pollfd> sources;
    sources.reserve(nodes_.size() + 1);
    for (const RemoteNode& node : nodes_) {
      sources.push_back({node.connection ? node.connection->channel.get() : -1, POLLIN, 0});
    }
    sources.push_back({signals_.get(), POLLIN, 0});
    const Duration start_time = get_time();
    poll(sources.data(), sources.size(), poll_timeout_ms);
    const Duration wait_time = std::min<Duration>(get_time() - start_time, std::chrono::milliseconds(poll_timeout_ms));
    handle_signals();
    for (SharedStep& step : shared_steps_) step.accept_connections();
    shared_steps_.remove_if([](const SharedStep& step) { return step.has_ended(); });
    bool has_events = false;
    for (NodeId id = 0; id < nodes_.size(); ++id) {
      Connection* connection = nodes_[id].connection.get();
      if (sources[id].revents == 0) {
        // The agent has exited by then, and srun would never notice.
        if (connection != nullptr && connection->configuration_time &&
            (connection->silence += wait_time) > launcher_timeout)
          handle_disconnection(id);
        continue;
      }
      connection->silence = {};
      LineReader& reader = connection->reader;
      const bool is_open = reader.fill_buffer();
      try {
        while (const auto line = reader.take_line()) has_events |= handle_line(id, *line);
      } catch (const std::exception& error) {
        abort_run(1, fmt::format("cannot handle a message from {}: {}", describe(id), error.what()));
      }
      if (!is_open) handle_disconnection(id);
    }
    return has_events;
  }

  /// A connection closes after its agent has exited. Those to unreachable hosts are killed after the timeout.
  void disconnect_all() {
    for (RemoteNode& node : nodes_) {
      if (is_ready(node)) shutdown(node.connection->channel.get(), SHUT_WR);
      // Unlike SIGKILL, this lets srun cancel a step that it has created.
      else if (node.connection && node.connection->process)
        node.connection->process->send_signal(SIGHUP);
      else
        node.connection.reset();
    }
    for (SharedStep& step : shared_steps_) step.cancel_start();
    const Duration deadline = get_time() + disconnect_timeout;
    while ((has_connections() || !shared_steps_.empty()) && get_time() < deadline) handle_events();
  }

  RemotePlan plan_;
  RunRecorder& recorder_;
  std::vector<RemoteNode> nodes_;
  std::list<SharedStep> shared_steps_;
  const std::size_t listed_count_ = nodes_.size();  ///< Without the added nodes.
  std::vector<Address> addresses_;                  ///< As the agents have reported them at their first start.
  std::map<std::string, std::string> host_names_;   ///< Those in `addresses_`, by their numeric addresses.
  Resizer resizer_{*this, recorder_};
  const std::string executable_ = std::filesystem::read_symlink("/proc/self/exe");
  const std::string secret_ = generate_secret();
  const Descriptor signals_ = cluster::block_signals({SIGTERM, SIGINT, SIGHUP, SIGPIPE});
  HeartbeatSender heartbeats_;              ///< Its thread inherits the blocked signals.
  Duration answer_time_ = get_time();       ///< Of the last line from any agent.
  std::optional<std::string> failed_host_;  ///< One of RemotePlan::optional_hosts.
  bool has_started_ = false;
  bool is_terminating_ = false;
  bool is_aborted_ = false;
};

}  // namespace

int supervise_remote_agents(RemotePlan plan, RunRecorder& recorder) {
  cluster::raise_descriptor_limit();
  RemoteLauncher(std::move(plan), recorder).run();
  return recorder.finish();
}

}  // namespace reprise::cli
