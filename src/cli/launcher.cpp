#include "cli/launcher.hpp"

#include <absl/strings/escaping.h>
#include <fmt/format.h>
#include <poll.h>
#include <sys/prctl.h>
#include <sys/signalfd.h>
#include <sys/socket.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <deque>
#include <fstream>
#include <thread>

#include "cli/resizer.hpp"
#include "cli/run_deletion.hpp"
#include "cluster/codec.hpp"
#include "cluster/system/agent_process.hpp"

namespace reprise::cli {
namespace {

constexpr Duration first_restart_delay = std::chrono::milliseconds(50);
constexpr std::uint32_t max_early_error_count = 8;

struct AgentSlot {
  Descriptor channel;
  std::optional<LineReader> reader;
  std::optional<cluster::ChildProcess> process;
  bool is_restart = false;
  Duration start_time{0};
  std::optional<Duration> restart_time;
  std::uint32_t early_error_count = 0;
};

/// Kills and reaps the descendants that this process has inherited as a subreaper.
void remove_orphans() {
  while (waitpid(-1, nullptr, WNOHANG) >= 0) {
    std::ifstream children(fmt::format("/proc/self/task/{}/children", getpid()));
    if (!children) return;
    for (pid_t pid = 0; children >> pid;) {
      kill(pid, SIGKILL);
      waitpid(pid, nullptr, 0);
    }
  }
}

class Launcher final : public AgentPool {
 public:
  Launcher(const AgentStarter& starter, RunRecorder& recorder)
      : starter_(starter), recorder_(recorder), slots_(starter.agent_count) {
    signals_ = cluster::block_signals({SIGTERM, SIGINT, SIGCHLD});
    std::signal(SIGPIPE, SIG_IGN);
    prctl(PR_SET_CHILD_SUBREAPER, 1);
  }
  ~Launcher() override {
    for (const AgentSlot& slot : slots_) {
      if (slot.process) slot.process->send_signal(SIGKILL);
    }
    slots_.clear();
    remove_orphans();
  }

  void run() {
    for (NodeId id = 0; id < slots_.size(); ++id) start_agent(id);
    Duration exit_time = Duration::max();
    const auto is_active = [](const AgentSlot& slot) { return slot.process || slot.restart_time; };
    while (!is_aborted_ && std::ranges::any_of(slots_, is_active)) {
      const bool has_events = handle_events();
      if (recorder_.has_output_failed()) abort_run(1, "");
      if (recorder_.get_printer().is_pipe_closed() && !is_terminating_) request_stop();
      if (!recorder_.get_outcome()) exit_time = Duration::max();
      if (recorder_.get_outcome() && (exit_time == Duration::max() || has_events))
        exit_time = get_time() + exit_timeout;
      if (get_time() >= exit_time) break;
      if (!recorder_.get_outcome() && !is_terminating_) resizer_.poll_requests();
      for (NodeId id = 0; id < slots_.size(); ++id) {
        auto& restart_time = slots_[id].restart_time;
        // A suspended agent may return and rejoin, so it is replaced only if the run cannot continue without it.
        const auto& process = slots_[id].process;
        if (recorder_.is_waiting_for_nodes() && process && process->is_suspended()) process->send_signal(SIGKILL);
        if (recorder_.get_outcome() || is_terminating_) restart_time.reset();
      }
      start_due_agents();
    }
    abort_run(cluster::stopped_exit_status, "stopped without a final checkpoint");
  }

 private:
  [[nodiscard]] std::size_t get_agent_count() const override { return slots_.size(); }
  /// Rank 0 needs the most: connections to the other nodes' programs and storage servers.
  [[nodiscard]] std::size_t get_max_agent_count(std::size_t descriptor_count) const override {
    return (descriptor_count - std::min(descriptor_count, reserved_descriptor_count)) * 2 / 5;
  }
  [[nodiscard]] std::optional<std::string> find_start_failure(NodeId id) const override {
    if (slots_.at(id).early_error_count < max_early_error_count) return std::nullopt;
    return fmt::format("the agent of node {} failed {} times in a row", id, max_early_error_count);
  }
  void reset_failures(NodeId id) override { slots_.at(id).early_error_count = 0; }
  [[nodiscard]] bool is_reusable(NodeId /*id*/, const UserRequest& request) const override {
    return request.hosts.empty();
  }

  void add_agent(const UserRequest& request) override {
    if (!request.hosts.empty())
      throw std::invalid_argument("--hostfile: the nodes of a local run listen only on this machine");
    AgentSlot& slot = slots_.emplace_back();
    slot.is_restart = true;
    slot.restart_time = get_time();
  }

  /// The agents of a resize start in batches, since they take the cores of the coordinator that must admit them.
  void start_due_agents() {
    std::size_t joining_count = 0;
    for (NodeId id = 0; id < slots_.size(); ++id) {
      const AgentSlot& slot = slots_[id];
      if (slot.process && resizer_.is_joining(id)) ++joining_count;
      if (!slot.restart_time || get_time() < *slot.restart_time || resizer_.is_drained(id)) continue;
      if (!resizer_.is_starting(id) && !resizer_.is_leaving(id)) {
        start_agent(id);
      } else if (joining_count++ < max_joining_count_) {
        start_added_agent(id);
      }
    }
  }

  /// A lack of processes or memory must not end the run.
  void start_added_agent(NodeId id) try { start_agent(id); } catch (const std::system_error& error) {
    AgentSlot& slot = slots_[id];
    if (slot.process) return;  // handle_agent_exit() follows.
    if (slot.early_error_count++ == 0)
      recorder_.record(cluster::LogMessage{fmt::format("cannot start the agent of node {}: {}", id, error.what())});
    slot.restart_time = get_time() + first_restart_delay;
  }

  [[nodiscard]] std::vector<Address> list_added_nodes() const override {
    std::vector<Address> addresses;
    for (NodeId id = starter_.agent_count; id < slots_.size(); ++id) addresses.push_back(starter_.get_address(id));
    return addresses;
  }

  void send_line(NodeId id, std::string_view line) override {
    // A suspended agent reads nothing, and a full socket would block the launcher.
    if (slots_.at(id).process && !slots_[id].process->is_suspended()) write_all(slots_[id].channel.get(), line);
  }

  /// Does not replace an outcome that the agents have reported.
  void abort_run(int exit_status, const std::string& message) {
    is_aborted_ = true;
    recorder_.record(cluster::Outcome{0, exit_status, exit_status != 1, message, {}, {}});
  }

  void start_agent(NodeId id) {
    AgentSlot& slot = slots_[id];
    auto [channel, agent_channel] = create_socket_pair();
    cluster::ChildProcess::Options options;
    options.arguments = starter_.create_command(id);
    options.descriptors = {{agent_channel.get(), STDIN_FILENO}, {agent_channel.get(), STDOUT_FILENO}};
    // An agent exits at the end of its standard input, for which a suspended one must first continue.
    options.parent_death_signal = SIGCONT;
    slot.process.emplace(std::move(options));
    agent_channel = Descriptor();
    slot.channel = std::move(channel);
    slot.reader.emplace(slot.channel.get());
    slot.start_time = get_time();
    slot.restart_time.reset();
    cluster::ProcessConfig config = starter_.create_config(id);
    config.agent.added_nodes = list_added_nodes();
    config.agent.has_launcher = true;
    config.agent.command_id = starter_.command_id;
    config.agent.is_restart = std::exchange(slot.is_restart, true);
    write_all(slot.channel.get(), cluster::encode_line(config));
  }

  void handle_agent_exit(NodeId id) {
    AgentSlot& slot = slots_[id];
    const cluster::ProgramExit exit = slot.process->wait();
    slot.process.reset();
    slot.channel = Descriptor();
    const bool is_early_error = exit.signal_number != SIGKILL && exit.exit_status != cluster::stopped_exit_status &&
                                get_time() - slot.start_time < stable_lifetime;
    slot.early_error_count = is_early_error ? slot.early_error_count + 1 : 0;
    const auto failure = find_start_failure(id);
    if (resizer_.is_leaving(id) || (failure && resizer_.is_starting(id))) {
      slot.restart_time = get_time() + drained_restart_delay;
    } else if (failure) {
      abort_run(1, *failure);
    } else {
      slot.restart_time = get_time() + slot.early_error_count * first_restart_delay;
    }
  }

  void request_stop() {
    is_terminating_ = true;
    for (const AgentSlot& slot : slots_) {
      if (slot.process) slot.process->send_signal(SIGTERM);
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
    // Reap the children of dead agents. The agents themselves are reaped at the end of their channels.
    siginfo_t child{};
    while (waitid(P_ALL, 0, &child, WEXITED | WNOHANG | WNOWAIT) == 0 && child.si_pid != 0 &&
           std::ranges::none_of(slots_, [&](const AgentSlot& slot) {
             return slot.process && slot.process->get_pid() == child.si_pid;
           })) {
      kill(-child.si_pid, SIGKILL);
      waitpid(std::exchange(child.si_pid, 0), nullptr, 0);
    }
  }

  /// Returns whether an agent had events.
  bool handle_events() {
    std::vector<pollfd> sources;
    sources.reserve(slots_.size() + 1);
    for (const AgentSlot& slot : slots_) sources.push_back({slot.channel.get(), POLLIN, 0});
    sources.push_back({signals_.get(), POLLIN, 0});
    const bool is_restarting = std::ranges::any_of(slots_, [](const AgentSlot& slot) {
      return slot.restart_time && get_time() < *slot.restart_time + drained_restart_delay;
    });
    poll(sources.data(), sources.size(), is_restarting ? 10 : 250);
    bool has_events = false;
    for (NodeId id = 0; id < slots_.size(); ++id) {
      if (sources[id].revents == 0) continue;
      has_events = true;
      LineReader& reader = *slots_[id].reader;
      if (!reader.fill_buffer()) handle_agent_exit(id);
      while (const auto line = reader.take_line()) {
        if (recorder_.record(cluster::decode_line<cluster::Event>(*line)))
          write_all(slots_[id].channel.get(), output_acknowledgement);
      }
    }
    handle_signals();
    return has_events;
  }

  const AgentStarter& starter_;
  RunRecorder& recorder_;
  std::deque<AgentSlot> slots_;
  Resizer resizer_{*this, recorder_};
  const std::size_t max_joining_count_ = std::max<std::size_t>(32, 8 * get_allowed_core_count());
  Descriptor signals_;
  bool is_terminating_ = false;
  bool is_aborted_ = false;
};

}  // namespace

std::string generate_secret() { return absl::BytesToHexString(get_system_platform().generate_random_bytes(32)); }

int supervise_agents(const AgentStarter& starter, RunRecorder& recorder) {
  cluster::raise_descriptor_limit();
  Launcher(starter, recorder).run();
  return recorder.finish();
}

void wait_until_printed(const cluster::Event& event, LineReader& acknowledgements) {
  if (!std::holds_alternative<cluster::OutputLines>(event)) return;
  // Without an acknowledgement the launcher has gone, and the process is about to exit.
  while (!acknowledgements.read_line()) pause();
}

void handle_launcher_line(const std::string& line, int acknowledgements) {
  if (line == output_acknowledgement) write_all(acknowledgements, line);
  if (line.starts_with(request_line_prefix)) {
    cluster::submit_membership_request(
        cluster::decode_line<cluster::MembershipRequest>(std::string_view(line).substr(request_line_prefix.size())));
  }
}

void run_launched_agent() {
  LineReader reader(STDIN_FILENO);
  const auto line = reader.read_line();
  if (!line) throw std::invalid_argument("expected the agent's configuration on standard input");
  const auto [acknowledgements, acknowledgement_writer] = create_pipe();
  LineReader acknowledgement_reader(acknowledgements.get());
  cluster::block_agent_signals();
  std::thread([&reader, descriptor = acknowledgement_writer.get()] {
    while (const auto command = reader.read_line()) handle_launcher_line(*command, descriptor);
  }).detach();
  cluster::run_agent_process(
      cluster::decode_line<cluster::ProcessConfig>(*line),
      [&](const cluster::Event& event) {
        write_all(STDOUT_FILENO, cluster::encode_line(event));
        wait_until_printed(event, acknowledgement_reader);
      },
      [](const cluster::Outcome& outcome) { return outcome.exit_status; }, discard_earlier_run);
}

}  // namespace reprise::cli
