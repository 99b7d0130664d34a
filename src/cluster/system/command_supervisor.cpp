#include "cluster/system/command_supervisor.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/prctl.h>
#include <sys/wait.h>

#include <algorithm>
#include <random>

#include "files/protocol.hpp"
#include "supervision/output_filters.hpp"

namespace reprise::cluster {
namespace {

using namespace std::chrono_literals;

/// A parent without the preloaded library never reports the program's status.
constexpr Duration status_timeout = 1s;
/// After a failed command, the filters of its output get this time to pass on its last lines.
constexpr Duration failed_command_wait_time = 1s;
/// A scheduler signals the processes one by one, so the stop may be requested this long after a helper has ended.
constexpr Duration stop_request_timeout = 2s;
constexpr Duration reap_interval = 250ms;
constexpr std::size_t max_announcement_count = 4096;
constexpr int max_kill_round_count = 100;
constexpr pid_t all_processes = -1;  ///< As for kill().

Duration get_time() { return get_system_clock().get_time(); }

std::string generate_socket_name() {
  std::random_device device;
  return fmt::format("{}-{:08x}{:08x}", getpid(), device(), device());
}

Descriptor create_listener(const std::string& name) {
  Descriptor listener(check_system_call(socket(AF_UNIX, SOCK_SEQPACKET | SOCK_CLOEXEC | SOCK_NONBLOCK, 0), "socket"));
  sockaddr_un address{};
  const socklen_t size = fill_socket_address(address, name);
  check_system_call(bind(listener.get(), reinterpret_cast<sockaddr*>(&address), size), "cannot bind", name);
  check_system_call(listen(listener.get(), SOMAXCONN), "cannot listen at", name);
  return listener;
}

/// The preloaded library passes the file server's variable to every descendant.
std::string find_marker_variable(const ChildProcess::Options& options) {
  const auto is_marker = [](const std::string& variable) {
    return variable.starts_with(std::string(files::server_variable) + '=');
  };
  return *std::ranges::find_if(options.added_variables, is_marker);
}

ChildProcess start_command(ChildProcess::Options options, const std::string& socket_name) {
  prctl(PR_SET_CHILD_SUBREAPER, 1);  // A background process then stays among the agent's descendants.
  options.added_variables.push_back(fmt::format("{}={}", agent_link_variable, socket_name));
  return ChildProcess(std::move(options));
}

Descriptor open_process(pid_t pid) { return Descriptor(static_cast<int>(syscall(SYS_pidfd_open, pid, 0))); }

bool has_ended(const Descriptor& process, int timeout_milliseconds = 0) {
  pollfd source{process.get(), POLLIN, 0};
  return process.get() < 0 || TEMP_FAILURE_RETRY(poll(&source, 1, timeout_milliseconds)) > 0;
}

void send_descriptor(const Descriptor& connection, const Descriptor& descriptor) {
  char byte = 0;
  iovec part{&byte, 1};
  msghdr message{};
  message.msg_iov = &part;
  message.msg_iovlen = 1;
  files::DescriptorMessage control;
  control.attach_descriptor(message, descriptor.get());
  sendmsg(connection.get(), &message, MSG_NOSIGNAL);
}

/// Whether `pid` has a pipe that does not lead to the agent, so that another process may wait for it.
bool has_script_pipe(pid_t pid) {
  const std::vector<ProcessDescriptor> agent_descriptors = list_process_descriptors(getpid());
  return std::ranges::any_of(list_process_descriptors(pid), [&](const ProcessDescriptor& descriptor) {
    return S_ISFIFO(descriptor.mode) && std::ranges::none_of(agent_descriptors, [&](const ProcessDescriptor& input) {
             return input.is_readable && input.file_id == descriptor.file_id;
           });
  });
}

bool is_crash_signal(int signal_number) {
  return std::ranges::count(std::array{SIGSEGV, SIGBUS, SIGFPE, SIGILL, SIGABRT}, signal_number) != 0;
}

}  // namespace

CommandSupervisor::CommandSupervisor(ChildProcess::Options options, Descriptor link, Descriptor output)
    : socket_name_(generate_socket_name()),
      marker_variable_(find_marker_variable(options)),
      listener_(create_listener(socket_name_)),
      link_(std::move(link)),
      output_(std::move(output)),
      command_(start_command(std::move(options), socket_name_)),
      command_handle_(open_process(command_.get_pid())) {
  check_system_call(command_handle_.get(), "cannot watch the program with pidfd_open");
}

int CommandSupervisor::prepare_poll(std::vector<pollfd>& sources) const {
  sources.push_back({listener_.get(), POLLIN, 0});
  for (const auto& [connection, pid] : connections_) sources.push_back({connection.get(), POLLIN, 0});
  if (!command_end_time_) sources.push_back({command_handle_.get(), POLLIN, 0});
  if (is_program_running() && !status_deadline_) sources.push_back({program_handle_.get(), POLLIN, 0});
  if (!reports_.empty() || is_aborted_) return 0;
  const bool is_waiting = is_program_running() ? status_deadline_.has_value() : command_end_time_.has_value();
  if (is_waiting) return static_cast<int>(BackgroundProcesses::scan_interval / 1ms);
  // Orphans are reaped less often while a wake-up would interrupt the program's tasks.
  return static_cast<int>((is_program_running() ? 4 : 1) * reap_interval / 1ms);
}

bool CommandSupervisor::supervise_processes(const std::function<void()>& read_streams) {
  receive_requests();
  // The senders continue when `reports` is destroyed.
  const std::vector<ChildReport> reports = std::exchange(reports_, {});
  std::erase_if(held_reports_, [&](const auto& report) { return !is_stopping_ && report.first < get_time(); });
  if (!command_end_time_ && has_ended(command_handle_)) command_end_time_ = get_time();
  const bool is_reap_due = get_time() >= next_reap_time_;
  if (is_reap_due || command_end_time_) check_filters();
  // A program that the runtime has ended has sent its last message, which explains the signal.
  if (is_aborted_) read_streams();
  if (is_program_running()) check_program_end(reports, read_streams);
  const bool is_over = is_aborted_ || (command_end_time_ && !wait_for_background_processes());
  if (is_over) kill_processes();
  if (is_reap_due) {
    next_reap_time_ = get_time() + reap_interval;
    reap_orphans();
  }
  return !is_over;
}

void CommandSupervisor::receive_requests() {
  while (true) {
    Descriptor connection(accept4(listener_.get(), nullptr, nullptr, SOCK_CLOEXEC | SOCK_NONBLOCK));
    if (connection.get() < 0 && (errno == EMFILE || errno == ENFILE)) {
      error_ = "the agent has too many open files to serve the program; raise `ulimit -n`";
      is_aborted_ = true;
    }
    if (connection.get() < 0) break;
    ucred peer{};
    socklen_t size = sizeof peer;
    if (getsockopt(connection.get(), SOL_SOCKET, SO_PEERCRED, &peer, &size) == 0 && peer.uid == geteuid())
      connections_.emplace_back(std::move(connection), peer.pid);
  }
  for (auto& [connection, pid] : std::exchange(connections_, {})) {
    AgentRequest request;
    const ssize_t size = recv(connection.get(), &request, sizeof request, 0);
    if (size < 0 && errno == EAGAIN) {
      connections_.emplace_back(std::move(connection), pid);
      continue;
    }
    if (size != sizeof request) continue;
    using Kind = AgentRequest::Kind;
    if (request.kind == Kind::join) admit_program(connection, pid, request.value);
    if (request.kind == Kind::inherit_children && program_pid_ == 0) record_children(pid);
    // The kernel may kill an orphan because its parent has exited, so a later SIGKILL need not be a fault.
    if (request.kind == Kind::abandon_children) check_script_processes();
    if (request.kind == Kind::announce_signal) record_signal(request, pid);
    if (request.kind == Kind::identify_sender && std::ranges::count(sigterm_senders_, request.pid) != 0)
      send(connection.get(), "", 1, MSG_NOSIGNAL);
    // This covers a program that has not joined yet, its filters and the other commands of the script.
    if (request.kind == Kind::report_child) check_child_status(request.pid, request.value);
    // The script must not act on a helper that a scheduler's SIGTERM has ended: one that is static, or was starting.
    if (request.kind == Kind::report_child && request.pid != program_pid_ &&
        is_external_signal(request.pid, request.value, SIGTERM))
      held_reports_.emplace_back(get_time() + stop_request_timeout, std::move(connection));
    else
      reports_.push_back({request, std::move(connection)});
  }
}

void CommandSupervisor::record_children(pid_t pid) {
  const std::scoped_lock lock(mutex_);
  inherited_children_[pid] = list_process_tree(pid);
}

std::vector<pid_t> CommandSupervisor::list_script_processes() const {
  const pid_t program_pid = program_pid_;
  std::vector<pid_t> pids = list_process_tree(get_pid(), program_pid);
  std::erase(pids, program_pid);
  if (const auto children = inherited_children_.find(program_pid); children != inherited_children_.end()) {
    for (const pid_t child : children->second) {
      if (read_process_status(child).parent == program_pid)
        std::ranges::copy(list_process_tree(child), std::back_inserter(pids));
    }
  }
  return pids;
}

void CommandSupervisor::check_script_processes() {
  const std::scoped_lock lock(mutex_);
  for (const pid_t pid : list_script_processes()) {
    const int wait_status = read_process_status(pid).wait_status;
    if (pid != get_pid() && is_external_kill(pid, wait_status)) check_child_status(pid, wait_status);
  }
}

void CommandSupervisor::record_signal(const AgentRequest& request, pid_t sender) {
  const std::vector<pid_t> targets = list_signal_targets(request.pid, sender);
  if (request.pid > 0 && request.value != SIGSTOP) background_processes_.dismiss_process_tree(targets.front());
  const std::scoped_lock lock(mutex_);
  std::ranges::copy(targets, std::back_inserter(request.value == SIGTERM ? sigterm_targets_ : signal_targets_));
  if (request.value == SIGTERM) sigterm_senders_.push_back(sender);
  for (std::deque<pid_t>* pids : {&signal_targets_, &sigterm_targets_, &sigterm_senders_}) {
    while (pids->size() > max_announcement_count) pids->pop_front();
  }
}

std::vector<pid_t> CommandSupervisor::list_signal_targets(pid_t target, pid_t sender) const {
  std::error_code error;
  // The numbers of another PID namespace mean nothing here.
  if (target == all_processes ||
      !std::filesystem::equivalent("/proc/self/ns/pid", fmt::format("/proc/{}/ns/pid", sender), error))
    return {error && target > 0 ? target : all_processes};
  if (target > 0) return {target};
  const pid_t group = target == 0 ? read_process_status(sender).group : -target;
  std::vector<pid_t> pids = list_processes();
  std::erase_if(pids, [&](pid_t pid) { return read_process_status(pid).group != group; });
  pids.push_back(-group);  // For a member that starts before the signal is sent.
  return pids;
}

bool CommandSupervisor::is_signal_external(pid_t pid, int signal_number) const {
  const pid_t group = read_process_status(pid).group;
  return std::ranges::none_of(signal_number == SIGTERM ? sigterm_targets_ : signal_targets_, [&](pid_t target) {
    return pid == 0 || target == all_processes || target == pid || target == -group;
  });
}

void CommandSupervisor::admit_program(const Descriptor& connection, pid_t pid, int inherited_pipes) {
  if (program_pid_ != 0) {
    error_ = fmt::format(
        "the command has started a second Reprise program, {}, but a run can create only one Runtime; give each "
        "program a `reprise run` of its own",
        read_process_status(pid).name);
    is_aborted_ = true;
    return;
  }
  program_pid_ = pid;
  program_handle_ = open_process(pid);
  inspect_program();
  // The program may wait for the reader of a pipe that it has created itself, which then needs the end of file.
  for (const int number : {STDOUT_FILENO, STDERR_FILENO}) {
    if (const auto stream = read_process_descriptor(pid, number); stream && (inherited_pipes >> number & 1) != 0)
      held_pipes_.emplace_back(open(stream->link.c_str(), O_WRONLY | O_NONBLOCK | O_CLOEXEC));
  }
  send_descriptor(connection, std::exchange(link_, Descriptor()));
  send_descriptor(connection, std::exchange(output_, Descriptor()));
}

void CommandSupervisor::inspect_program() {
  check_filters();
  std::vector<pid_t> filter_pids;
  std::vector<pid_t> pids;
  for (pid_t pid = program_pid_; pid > 1 && pid != getpid(); pid = read_process_status(pid).parent) pids.push_back(pid);
  const std::vector<pid_t> command_pids = list_processes();
  const std::vector<FilterStage> other_stages = list_other_pipe_stages(program_pid_, command_pids);
  has_other_reader_ = !other_stages.empty();
  const std::vector<pid_t> own_pids = has_other_reader_ ? list_process_tree(program_pid_) : std::vector<pid_t>();
  for (const FilterStage& stage : other_stages) {
    for (const pid_t reader : stage.readers) {
      if (S_ISFIFO(stage.input.mode) && std::ranges::count(own_pids, reader) == 0) unreported_pids_.try_emplace(reader);
    }
  }
  for (const FilterStage& stage : list_filter_stages(program_pid_, command_pids)) {
    if (!S_ISFIFO(stage.input.mode)) continue;
    std::ranges::copy(stage.readers, std::back_inserter(pids));
    std::ranges::copy(stage.readers, std::back_inserter(filter_pids));
  }
  unreported_pids_.try_emplace(program_pid_);
  for (const pid_t pid : filter_pids) unreported_pids_.try_emplace(pid);
  const std::scoped_lock lock(mutex_);
  essential_pids_ = std::move(pids);
  filter_pids_ = std::move(filter_pids);
}

void CommandSupervisor::check_filters() {
  for (const auto& [pid, deadline] : std::map(unreported_pids_)) {
    const ProcessStatus status = read_process_status(pid);
    if (pid != program_pid_ && status.state == 'Z') check_child_status(pid, status.wait_status);
  }
  check_script_processes();
}

bool CommandSupervisor::is_external_signal(pid_t pid, int wait_status, int signal_number) const {
  return WIFSIGNALED(wait_status) && WTERMSIG(wait_status) == signal_number && is_signal_external(pid, signal_number);
}

bool CommandSupervisor::is_external_kill(pid_t pid, int wait_status) const {
  return is_external_signal(pid, wait_status, SIGKILL) ||
         (std::ranges::count(filter_pids_, pid) != 0 && is_external_signal(pid, wait_status, SIGTERM));
}

// The kernel sets the status of a process before it closes its descriptors.
bool CommandSupervisor::may_have_truncated_stream() {
  check_script_processes();
  receive_requests();  // A parent reports a child immediately after it has reaped it.
  if (!connections_.empty()) return true;
  std::erase_if(unreported_pids_, [](const auto& entry) { return entry.second && *entry.second < get_time(); });
  return has_truncated_stream() || std::ranges::any_of(unreported_pids_, [&](auto& entry) {
           auto& [pid, deadline] = entry;
           if (pid == program_pid_ && has_failure_) return false;  // Its last lines belong to the error message.
           const ProcessStatus status = read_process_status(pid);
           if (status.state == 'X' && !deadline) deadline = get_time() + status_timeout;
           return deadline || is_external_kill(pid, status.wait_status) ||
                  (pid == program_pid_ && has_other_reader_ && WIFSIGNALED(status.wait_status));
         });
}

void CommandSupervisor::check_child_status(pid_t pid, int wait_status) {
  if (pid != program_pid_) unreported_pids_.erase(pid);
  if (!is_external_kill(pid, wait_status)) return;
  fault_signal_ = SIGKILL;
  is_aborted_ = true;
}

void CommandSupervisor::observe_message(const ProgramMessage& message) {
  const auto* report = std::get_if<NodeReport>(&message);
  const bool has_started = report != nullptr && report_.is_fast_forwarding && !report->is_fast_forwarding;
  if (report != nullptr) report_ = *report;
  // The program waits for the acknowledgement of its final checkpoint, so its files are still open at the request.
  if (is_program_running() && (has_started || std::holds_alternative<CommitRequest>(message))) inspect_program();
  has_failure_ |= std::holds_alternative<ProgramFailure>(message);
  is_ended_by_runtime_ |= std::holds_alternative<ProgramStop>(message) ||
                          std::holds_alternative<CheckpointMismatch>(message) ||
                          std::holds_alternative<CodeChange>(message);
}

void CommandSupervisor::check_program_end(const std::vector<ChildReport>& reports,
                                          const std::function<void()>& read_streams) {
  const bool has_exited = has_ended(program_handle_);
  std::optional<int> wait_status;
  for (const auto& [request, connection] : reports) {
    if (request.kind != AgentRequest::Kind::report_child) continue;
    if (request.pid == program_pid_ || (request.pid == 0 && has_exited && !wait_status)) wait_status = request.value;
  }
  if (!has_exited || is_aborted_) return;
  if (const ProcessStatus status = read_process_status(program_pid_); status.state == 'Z') {
    wait_status = status.wait_status;
  }
  if (!status_deadline_) status_deadline_ = get_time() + status_timeout;
  if (wait_status || command_end_time_ || get_time() >= *status_deadline_) {
    has_program_ended_ = true;
    read_streams();
    handle_program_end(wait_status);
    unreported_pids_.erase(program_pid_);
  }
}

void CommandSupervisor::handle_program_end(std::optional<int> wait_status) {
  is_status_unknown_ = !wait_status;
  const int signal_number = wait_status && WIFSIGNALED(*wait_status) ? WTERMSIG(*wait_status) : 0;
  // A crash after the end of the Runtime, as in the destructor of a library, is left to the script.
  if (signal_number != 0 && (!report_.is_final || !is_crash_signal(signal_number))) fault_signal_ = signal_number;
  is_aborted_ |= fault_signal_ != 0 || is_ended_by_runtime_ || (has_failure_ && report_.is_fast_forwarding);
  if (is_aborted_) return;
  held_pipes_.clear();
  const std::scoped_lock lock(mutex_);
  essential_pids_.clear();
  own_exit_ = OwnExit{WEXITSTATUS(wait_status.value_or(0))};
}

bool CommandSupervisor::wait_for_background_processes() {
  const int wait_status = read_process_status(get_pid()).wait_status;
  if (WIFSIGNALED(wait_status)) return false;
  if (is_program_running()) {
    command_end_time_ = get_time();  // The script has started it in the background.
    return wait_status == 0;
  }
  if (get_time() < next_scan_time_) return true;
  next_scan_time_ = get_time() + BackgroundProcesses::scan_interval;
  const std::vector<pid_t> pids = list_processes();
  if (pids.empty()) return false;
  const Duration elapsed_time = get_time() - *command_end_time_;
  const bool is_idle = background_processes_.check_idleness(pids);
  for (const pid_t pid : is_idle ? background_processes_.list_disposable_processes(pids) : std::vector<pid_t>()) {
    record_signal({AgentRequest::Kind::announce_signal, pid, SIGKILL}, getpid());
    kill(pid, SIGKILL);
  }
  if (wait_status != 0) return elapsed_time < failed_command_wait_time;
  // The files of the other ranks are private copies.
  if (!has_rank_zero_) return !is_idle && elapsed_time < BackgroundProcesses::max_wait_time;
  if (elapsed_time < BackgroundProcesses::max_wait_time) return true;
  error_ = fmt::format(
      "background processes have not finished {} s after the end of the command, and are killed, so their files may "
      "be missing: {}. Wait for them, or end them, before the program or its script exits",
      BackgroundProcesses::max_wait_time.count(), describe_processes(pids));
  return false;
}

std::vector<pid_t> CommandSupervisor::list_processes() const {
  std::vector<pid_t> pids = list_process_tree(get_pid());
  for (const pid_t orphan : list_orphans()) {
    if (read_process_status(orphan).group == get_pid() || has_variable(orphan, marker_variable_))
      std::ranges::copy(list_process_tree(orphan), std::back_inserter(pids));
  }
  // The main thread of a process may end before the others.
  std::erase_if(pids, [](pid_t pid) { return has_ended(open_process(pid)); });
  return pids;
}

void CommandSupervisor::kill_processes() {
  for (int round = 0; round < max_kill_round_count; ++round) {
    const std::vector<pid_t> pids = list_processes();
    kill(-get_pid(), SIGKILL);
    for (const pid_t pid : pids) kill(pid, SIGKILL);
    if (pids.empty()) break;
    get_system_clock().sleep_for(1ms);
  }
  syscall(SYS_pidfd_send_signal, program_handle_.get(), SIGKILL, nullptr, 0);
  has_ended(program_handle_, -1);
  listener_ = Descriptor();
  connections_.clear();
  held_reports_.clear();
  held_pipes_.clear();
  reap_orphans();
}

ProgramExit CommandSupervisor::wait_for_exit() {
  ProgramExit exit = command_.wait();
  if (is_ended_by_runtime_ || (is_aborted_ && fault_signal_ == 0)) return {0, 0, exit.peak_rss_bytes};
  if (fault_signal_ != 0) return {0, fault_signal_, exit.peak_rss_bytes};
  if (needs_recovery_) return {0, SIGKILL, exit.peak_rss_bytes};
  if (is_status_unknown_ && !report_.is_final && !has_failure_ && exit.signal_number == 0) {
    // A shell exits with 128 plus the signal that has ended its last command.
    if (const int number = exit.exit_status - 128; number == SIGKILL || is_crash_signal(number))
      exit.signal_number = number;
  }
  return exit;
}

bool CommandSupervisor::is_suspended() const {
  const std::scoped_lock lock(mutex_);
  if (command_.is_suspended()) return true;
  // Without a running program, any command of the script may be the one on which the run depends.
  const bool has_program = !essential_pids_.empty();
  const auto is_stopped = [&](pid_t pid) { return pid != get_pid() && read_process_status(pid).state == 'T'; };
  return std::ranges::any_of(essential_pids_, is_stopped) ||
         std::ranges::any_of(list_script_processes(), [&](pid_t pid) {
           return is_stopped(pid) && is_signal_external(pid, SIGSTOP) && (!has_program || has_script_pipe(pid));
         });
}

}  // namespace reprise::cluster
