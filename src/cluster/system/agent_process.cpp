#include "cluster/system/agent_process.hpp"

#include <malloc.h>
#include <poll.h>
#include <sys/resource.h>
#include <sys/signalfd.h>
#include <sys/utsname.h>
#include <unistd.h>

#include <array>
#include <atomic>
#include <condition_variable>
#include <fstream>
#include <future>
#include <list>
#include <mutex>
#include <thread>

#include "cluster/agent.hpp"
#include "cluster/failure_domains.hpp"
#include "cluster/output_cleanup.hpp"
#include "cluster/system/certificates.hpp"
#include "cluster/system/child_process.hpp"
#include "cluster/system/end_notifier_process.hpp"
#include "cluster/system/etcd.hpp"
#include "cluster/system/machine_activity.hpp"
#include "cluster/system/program_command.hpp"
#include "cluster/system/system_program.hpp"
#include "files/server/writer_notes.hpp"
#include "identity/math_fingerprint.hpp"
#include "output/temporary_directories.hpp"
#include "platform/resolver.hpp"
#include "supervision/line_stream.hpp"

namespace reprise::cluster {
namespace {

/// Log messages are dropped while this many events wait for a reader that is behind.
constexpr std::size_t max_queued_event_count = 4096;
/// Blosc calls posix_memalign() for each block that the storage server receives. glibc 2.36 rarely reuses these buffers
/// once they are freed, and keeps their pages resident until malloc_trim().
constexpr int heap_trim_interval_milliseconds = 2000;
/// After SIGINT, a disk that hangs delays the exit by this time.
constexpr Duration interrupt_timeout = std::chrono::seconds(5);

struct {
  std::mutex mutex;
  std::deque<MembershipRequest> requests;
} pending_request;

void write_exit_marker(const AgentConfig& agent) {
  if (!agent.has_launcher) std::ofstream(Path(agent.directory) / exit_marker_name).close();
}

/// Adds what only the agent's own process knows.
AgentConfig complete_config(const ProcessConfig& config) {
  AgentConfig agent = config.agent;
  agent.command_hash = hash_command(config.command, agent.is_changed_program_accepted);
  agent.argument_hash = hash_command(config.command, false);
  agent.shared_argument_hash = hash_command({config.command.begin() + 1, config.command.end()}, false);
  agent.has_fma = !is_math_portable();
  const char* topology_address = std::getenv("SLURM_TOPOLOGY_ADDR");
  const char* topology_pattern = std::getenv("SLURM_TOPOLOGY_ADDR_PATTERN");
  if (agent.failure_domain.empty() && topology_address != nullptr && topology_pattern != nullptr)
    agent.failure_domain = parse_leaf_switch(topology_address, topology_pattern);
  std::error_code ignored;
  agent.has_crashed = !remove(Path(agent.directory) / exit_marker_name, ignored) && !agent.has_launcher;
  utsname system{};
  uname(&system);
  agent.machine_name = std::string(system.nodename) + ' ' + agent.get_node(agent.id).host + ':';
  if (agent.is_resume && !agent.is_restart) agent.journal_epoch = read_journal_epoch(agent);
  return agent;
}

/// Whether delivering `event` makes the delivery of `queued_event` unnecessary.
bool is_superseded(const Event& queued_event, const Event& event) {
  if (queued_event.index() != event.index()) return false;
  const auto* diagnostics = std::get_if<Diagnostics>(&event);
  if (diagnostics == nullptr)
    return std::holds_alternative<RunStatus>(event) || std::holds_alternative<Progress>(event);
  const auto& queued = std::get<Diagnostics>(queued_event);
  return queued.node_index == diagnostics->node_index && queued.name == diagnostics->name;
}

class SystemHost final : public Host {
 public:
  SystemHost(const ProcessConfig& config, std::function<void(const Event&)> deliver_event,
             RunDeleter delete_earlier_run, UnprintedIndexGetter get_unprinted_index,
             WrittenCountGetter get_written_count)
      : config_(config),
        deliver_event_(std::move(deliver_event)),
        delete_earlier_run_(std::move(delete_earlier_run)),
        get_unprinted_index_(std::move(get_unprinted_index)),
        get_written_count_(std::move(get_written_count)) {
    // Both threads end with the process.
    std::thread([this] { watch_signals(); }).detach();
    std::thread([this] { deliver_events(); }).detach();
  }

  void set_wake_function(std::function<void()> wake) override {
    const std::scoped_lock lock(wake_mutex_);
    wake_ = std::move(wake);
  }

  std::unique_ptr<Program> start_program(const ProgramConfig& config) override {
    ProgramConfig pinned_config = config;
    auto options = prepare_program_command(config_.agent, config_.command, pinned_config,
                                           [this](std::string text) { emit_event(LogMessage{std::move(text)}); });
    return start_system_program(std::move(options), pinned_config, Path(config_.agent.directory) / "program.log",
                                std::make_unique<ProgramFiles>(get_current_config(), pinned_config, writer_notes_),
                                [this] { wake_agent(); });
  }

  std::unique_ptr<MetadataStoreProcess> start_metadata_store_member(
      const MetadataStoreMember& member, const std::vector<MetadataStoreMember>& members) override {
    return start_etcd(get_current_config(), member, members, create_tls_files());
  }

  std::unique_ptr<MetadataStore> connect_metadata_store(const std::string& run_id,
                                                        const std::vector<NodeId>& nodes) override {
    const AgentConfig agent = get_current_config();
    if (agent.is_metadata_store_external)
      return connect_etcd(agent, run_id, config_.metadata_store_endpoints, config_.metadata_store_tls);
    std::vector<std::string> urls;
    urls.reserve(nodes.size());
    for (const NodeId node : nodes) urls.push_back(get_etcd_url(agent, node, Service::metadata_store_client));
    try {
      return connect_etcd(agent, run_id, urls, create_tls_files());
    } catch (const std::system_error& error) {
      throw MetadataStoreError(error.what());
    }
  }

  void emit_event(Event event) override {
    const std::scoped_lock lock(mutex_);
    events_.remove_if([&](const Event& queued) { return &queued != &events_.front() && is_superseded(queued, event); });
    if (std::holds_alternative<LogMessage>(event) && events_.size() >= max_queued_event_count) return;
    events_.push_back(std::move(event));
    has_changed_.notify_all();
  }

  std::size_t get_pending_event_count() override {
    const std::scoped_lock lock(mutex_);
    return events_.size();
  }

  bool has_pending_lines() override {
    const std::scoped_lock lock(mutex_);
    return has_queued_lines();
  }

  std::uint64_t get_written_line_count() override { return get_written_count_ ? get_written_count_() : 0; }

  void handle_interrupt(const std::function<void(std::optional<std::uint64_t>)>& save_line_count) override {
    if (!is_interrupted_) return;
    std::unique_lock lock(mutex_);
    has_changed_.wait(lock, [&] { return unprinted_index_ || !has_queued_lines(); });
    const std::optional<std::uint64_t> unprinted_index = unprinted_index_;
    lock.unlock();
    save_line_count(unprinted_index);
    exit_process(false);
  }

  std::string find_other_branch_output(const std::string& run_id, const std::vector<BranchFork>& forks) override {
    return cluster::find_other_branch_output(config_.agent, run_id, forks);
  }

  bool is_termination_requested() override { return is_termination_requested_; }

  void delete_earlier_run(const RunHistory& run, bool is_first) override {
    wait_for_deletion();
    deletion_ = std::async(std::launch::async, [directories = delete_earlier_run_(config_.agent, run, is_first)] {
      std::error_code ignored;  // The files only take up space.
      for (const Path& directory : directories) remove_all(directory, ignored);
    });
  }

  void wait_for_deletion() {
    if (deletion_.valid()) deletion_.get();
  }

  void send_file_notes(const std::function<void(std::string)>& send) override { writer_notes_.send_notes(send); }
  void merge_file_notes(std::string_view notes) override { writer_notes_.merge_notes(notes); }

  std::optional<BlockedThread> find_blocked_thread() override { return thread_scanner_.scan_threads(); }
  std::uint64_t read_link_traffic() override { return read_interface_traffic(); }
  std::uint64_t read_retransmission_count() override { return read_tcp_retransmission_count(); }

  std::optional<MembershipRequest> take_membership_request() override {
    has_agent_run_ = true;
    const std::scoped_lock lock(pending_request.mutex);
    if (pending_request.requests.empty()) return std::nullopt;
    MembershipRequest request = std::move(pending_request.requests.front());
    pending_request.requests.pop_front();
    return request;
  }

  void set_added_nodes(const std::vector<Address>& added_nodes) override {
    const std::scoped_lock lock(mutex_);
    added_nodes_ = added_nodes;
  }

  void refresh_addresses(const std::vector<Address>& nodes) override { refresh_hosts(nodes); }

  void flush_events() {
    std::unique_lock lock(mutex_);
    has_changed_.wait(lock, [&] { return events_.empty(); });
  }

 private:
  AgentConfig get_current_config() {
    AgentConfig agent = config_.agent;
    const std::scoped_lock lock(mutex_);
    agent.added_nodes = added_nodes_;
    return agent;
  }

  /// Returns false if no agent is running.
  bool wake_agent() {
    const std::scoped_lock lock(wake_mutex_);
    if (wake_) wake_();
    return wake_ != nullptr;
  }

  /// Requires the lock.
  [[nodiscard]] bool has_queued_lines() const {
    return std::ranges::any_of(events_, [](const Event& event) { return std::holds_alternative<OutputLines>(event); });
  }

  TlsFiles create_tls_files() {
    const std::scoped_lock lock(tls_mutex_);
    const AgentConfig& agent = config_.agent;
    if (tls_files_.key.empty() || !std::filesystem::exists(tls_files_.key)) {
      tls_files_ = write_certificates(agent.secret, agent.get_node(agent.id).host, get_tls_directory(agent.directory));
    }
    return tls_files_;
  }

  /// Leaves SIGINT pending, so that it also ends a delivery that waits for the reader of standard output.
  void watch_signals() {
    std::array<pollfd, 3> sources{pollfd{termination_signals_.get(), POLLIN, 0},
                                  pollfd{config_.agent.has_launcher ? STDIN_FILENO : -1, POLLRDHUP, 0},
                                  pollfd{interrupt_signal_.get(), POLLIN, 0}};
    for (BlockedThreadScanner scanner;;) {
      const int ready_count = poll(sources.data(), sources.size(), heap_trim_interval_milliseconds);
      if (ready_count == 0) malloc_trim(0);
      if (is_termination_requested_) exit_if_blocked(scanner);
      if (ready_count <= 0) continue;
      signalfd_siginfo received{};
      if (sources[1].revents != 0 || sources[2].revents != 0 ||
          read(termination_signals_.get(), &received, sizeof(received)) < 0) {
        break;
      }
      is_termination_requested_ = true;
      wake_agent();
    }
    is_interrupted_ = !config_.agent.has_launcher;
    Clock& clock = get_system_clock();
    const Duration deadline = clock.get_time() + interrupt_timeout;
    while (is_interrupted_ && wake_agent() && clock.get_time() < deadline)
      clock.sleep_for(std::chrono::milliseconds(10));
    exit_process(sources[1].revents != 0);
  }

  /// Ends a terminated agent whose event loop or clean-up waits for a hung file system. It touches no file.
  void exit_if_blocked(BlockedThreadScanner& scanner) {
    if (has_agent_run_.exchange(false)) scanner = {};
    const std::optional<BlockedThread> thread = scanner.scan_threads();
    if (!thread || thread->duration < get_file_system_timeout(config_.agent)) return;
    write_all(STDERR_FILENO, "reprise: node " + std::to_string(config_.agent.id) +
                                 " exits without its clean-up, because " + thread->process_name +
                                 " waits for a file system that does not answer\n");
    for (const pid_t pid : list_child_processes()) kill(-pid, SIGKILL);
    std::_Exit(stopped_exit_status);
  }

  [[noreturn]] void exit_process(bool is_input_closed) {
    // This blocks the agent, which would take the next line for a failure of its program and begin a recovery.
    const std::scoped_lock lock(mutex_);
    // Direct children die with this process, but their descendants do not.
    for (const pid_t pid : list_child_processes()) kill(-pid, SIGKILL);
    remove_etcd_files(config_.agent.directory);
    write_exit_marker(config_.agent);
    // On separate machines, the other nodes may go on using the temporary directories.
    if (config_.agent.is_local && is_input_closed)
      output::remove_listed_directories(get_system_disk(), config_.agent.directory);
    // The end of standard input is no error, and srun would report one for every node.
    std::_Exit(is_input_closed ? 0 : 128 + SIGINT);
  }

  void deliver_events() {
    std::unique_lock lock(mutex_);
    while (true) {
      has_changed_.wait(lock, [&] { return !events_.empty(); });
      const Event& event = events_.front();
      lock.unlock();
      deliver_event_(event);
      lock.lock();
      if (get_unprinted_index_) unprinted_index_ = get_unprinted_index_();
      has_changed_.notify_all();
      if (unprinted_index_) return;  // The lines stay pending, so the agent does not count them.
      events_.pop_front();
      if (events_.empty()) wake_agent();
    }
  }

  const ProcessConfig& config_;
  std::function<void(const Event&)> deliver_event_;
  RunDeleter delete_earlier_run_;
  UnprintedIndexGetter get_unprinted_index_;
  WrittenCountGetter get_written_count_;
  /// SIGUSR1 acts like SIGTERM, because mpirun forwards it and does not follow it with SIGKILL.
  Descriptor termination_signals_ = block_signals({SIGTERM, SIGUSR1});
  Descriptor interrupt_signal_ = block_signals({SIGINT});
  std::future<void> deletion_;
  std::atomic<bool> is_interrupted_ = false;  ///< By SIGINT, without a launcher.
  std::atomic<bool> is_termination_requested_ = false;
  std::atomic<bool> has_agent_run_ = false;  ///< Its event loop, since the last exit_if_blocked().
  BlockedThreadScanner thread_scanner_;
  std::mutex wake_mutex_;
  std::function<void()> wake_;
  files::WriterNotes writer_notes_{[this] { wake_agent(); }};
  std::mutex tls_mutex_;
  TlsFiles tls_files_;
  std::mutex mutex_;
  std::condition_variable has_changed_;
  std::list<Event> events_;  ///< The first one is being delivered.
  std::optional<std::uint64_t> unprinted_index_;
  std::vector<Address> added_nodes_ = config_.agent.added_nodes;
};

/// Calls finish_program_files(), which may copy large files. An error replaces `outcome`.
void wait_for_program_files(const AgentConfig& agent, SystemHost& host, Outcome& outcome) try {
  if (outcome.epoch == 0) return;
  auto messages = std::async(std::launch::async, finish_program_files, agent, outcome);
  // The launcher kills the agents soon after their last event.
  while (messages.wait_for(std::chrono::milliseconds(500)) == std::future_status::timeout) host.emit_event(outcome);
  for (const std::string& message : messages.get()) host.emit_event(LogMessage{message});
} catch (const std::exception& error) {
  outcome.exit_status = 1;
  outcome.message = error.what();
  host.emit_event(outcome);
}

}  // namespace

void submit_membership_request(MembershipRequest request) {
  const std::scoped_lock lock(pending_request.mutex);
  pending_request.requests.push_back(std::move(request));
}

Descriptor block_signals(std::initializer_list<int> signal_numbers) {
  sigset_t signals;
  sigemptyset(&signals);
  for (const int signal_number : signal_numbers) sigaddset(&signals, signal_number);
  sigprocmask(SIG_BLOCK, &signals, nullptr);
  return Descriptor(signalfd(-1, &signals, SFD_CLOEXEC | SFD_NONBLOCK));
}

void block_agent_signals() { block_signals({SIGTERM, SIGUSR1, SIGINT}); }

void raise_descriptor_limit() {
  rlimit limit{};
  getrlimit(RLIMIT_NOFILE, &limit);
  limit.rlim_cur = limit.rlim_max;
  setrlimit(RLIMIT_NOFILE, &limit);
}

void run_agent_process(const ProcessConfig& config, const std::function<void(const Event&)>& deliver_event,
                       const std::function<int(const Outcome&)>& get_exit_status, const RunDeleter& delete_earlier_run,
                       const UnprintedIndexGetter& get_unprinted_index, const WrittenCountGetter& get_written_count) {
  raise_descriptor_limit();
  std::signal(SIGPIPE, SIG_IGN);
  std::signal(SIGHUP, SIG_IGN);
  const bool has_linked_journal = prepare_program_files(config.agent);
  SystemHost host(config, deliver_event, delete_earlier_run, get_unprinted_index, get_written_count);
  Outcome outcome;
  bool is_refused = false;
  try {
    const AgentConfig agent = complete_config(config);
    outcome = run_agent(get_system_platform(), agent, host);
    is_refused = outcome.epoch == 0 && !outcome.is_stopped;
    if (outcome.epoch != 0 || (is_refused && !agent.has_crashed)) write_exit_marker(agent);
    if (outcome.epoch != 0 && !outcome.is_unconfirmed) remove_pinned_code(agent);
    wait_for_program_files(agent, host, outcome);
  } catch (const std::exception& error) {
    outcome.exit_status = 1;
    host.emit_event(LogMessage{"node " + std::to_string(config.agent.id) + ": " + error.what()});
  }
  // The threads of `host` run until the process ends, so no exception may destroy it.
  try {
    remove_etcd_files(config.agent.directory);
    clean_up_outputs(get_system_disk(), config.agent, outcome);
    // The run may continue without a node that leaves, is cut off or is refused.
    clean_up_program_files(config.agent,
                           (outcome.epoch != 0 && !outcome.is_unconfirmed) || (is_refused && has_linked_journal));
    if (outcome.end_notice) start_end_notifier(config, *outcome.end_notice);
  } catch (const std::exception& error) {
    host.emit_event(LogMessage{"node " + std::to_string(config.agent.id) + " cannot clean up: " + error.what()});
  }
  host.flush_events();
  host.wait_for_deletion();
  try {
    std::_Exit(get_exit_status(outcome));
  } catch (const std::exception& error) {
    std::fprintf(stderr, "reprise: %s\n", error.what());
    std::_Exit(std::max(outcome.exit_status, 1));
  }
}

}  // namespace reprise::cluster
