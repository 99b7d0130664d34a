#include "files/preload/server_calls.hpp"

#include <link.h>
#include <sys/mman.h>
#include <sys/resource.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/un.h>

#include <bit>
#include <charconv>
#include <cstddef>
#include <cstdlib>
#include <ctime>

#include "files/preload/message_count.hpp"

namespace reprise::files {
namespace {

enum class Connection : std::uint8_t { unknown, absent, present };

std::atomic<Connection> connection = Connection::unknown;
std::array<char, 96> server_assignment;
std::array<ino_t, 2> initial_namespaces;  ///< See read_namespaces().
bool is_task_process = false;
std::atomic<bool> has_children;
constinit Caller process_task{Scope::task};  ///< Of a process that a task has started.
std::atomic<const RuntimeHooks*> runtime_hooks = nullptr;
std::atomic<int> task_creation_count;
/// Of the last task that has locked a file on this thread.
[[gnu::tls_model("initial-exec")]] constinit thread_local std::uint64_t lock_position = max_position;

/// The system calls bypass the interceptors of sanitizers, and are no cancellation points.
bool connect_to_server(int socket) {
  sockaddr_un address{AF_UNIX, {}};
  const char* address_end = stpcpy(&address.sun_path[1], std::strchr(server_assignment.data(), '=') + 1);
  return TEMP_FAILURE_RETRY(syscall(SYS_connect, socket, &address, address_end - reinterpret_cast<char*>(&address))) ==
         0;
}

bool is_connection_refused() {
  const auto socket = static_cast<int>(syscall(SYS_socket, AF_UNIX, SOCK_SEQPACKET | SOCK_CLOEXEC, 0));
  const bool is_refused = !connect_to_server(socket) && errno == ECONNREFUSED;
  syscall(SYS_close, socket);
  return is_refused;
}

/// A descendant of the program must not act on the real files after its server has ended, but a job that was submitted
/// with the program's environment must. Only the former inherits RLIMIT_LOCKS, which the kernel does not enforce.
bool is_part_of_run() {
  constexpr rlim_t descendant_marker = 0x7e9a15e0;
  rlimit limit{};
  getrlimit(RLIMIT_LOCKS, &limit);
  if (limit.rlim_max < descendant_marker || limit.rlim_cur == descendant_marker) return true;
  if (is_connection_refused()) return false;
  limit.rlim_cur = descendant_marker;
  setrlimit(RLIMIT_LOCKS, &limit);
  return true;
}

/// The inodes of the mount and the network namespace. They are 0 without /proc, which the wrappers need.
std::array<ino_t, 2> read_namespaces() {
  const auto read_inode = [](const char* path) {
    struct stat status {};
    syscall(SYS_newfstatat, AT_FDCWD, path, &status, 0);
    return status.st_ino;
  };
  return {read_inode("/proc/self/ns/mnt"), read_inode("/proc/self/ns/net")};
}

/// The constructor of another library may open a file before that of this one runs.
[[gnu::constructor]] void read_environment() {
  if (connection != Connection::unknown || environ == nullptr) return;
  const char* address = std::getenv(server_variable);
  if (address == nullptr || std::strlen(server_variable) + std::strlen(address) + 2 > server_assignment.size()) {
    connection = Connection::absent;
    return;
  }
  stpcpy(stpcpy(stpcpy(server_assignment.data(), server_variable), "="), address);
  const int previous_error = errno;
  initial_namespaces = read_namespaces();
  // The address starts with the server's mount namespace. The server refuses the calls from another one.
  const bool is_in_container = initial_namespaces[0] != std::strtoull(address, nullptr, 10);
  const bool is_served = initial_namespaces[0] != 0 && !has_root_directory(std::getenv(direct_paths_variable)) &&
                         (is_in_container ? !is_connection_refused() : is_part_of_run());
  errno = previous_error;
  if (!is_served) {
    connection = Connection::absent;
    return;
  }
  char* positions = std::getenv(task_process_variable);
  is_task_process = positions != nullptr;
  for (std::uint64_t* position :
       {&process_task.position, &process_task.running_positions.first, &process_task.running_positions.last}) {
    if (is_task_process) *position = std::strtoull(positions, &positions, 10);
  }
  connection = Connection::present;
  get_counters();  // For refuse_container().
}

/// Returns an errno value.
int exchange_messages(int socket, RequestHeader& request, const char* path, const char* second_path,
                      ReceivedReply& reply) {
  if (!connect_to_server(socket)) return EIO;
  std::array parts{iovec{&request, sizeof request}, iovec{const_cast<char*>(path), std::strlen(path) + 1},
                   iovec{const_cast<char*>(second_path), std::strlen(second_path) + 1}};
  if (parts[1].iov_len > PATH_MAX || parts[2].iov_len > PATH_MAX) return ENAMETOOLONG;
  msghdr message{};
  message.msg_iov = parts.data();
  message.msg_iovlen = parts.size();
  if (TEMP_FAILURE_RETRY(syscall(SYS_sendmsg, socket, &message, MSG_NOSIGNAL)) < 0) return EIO;

  ReplyHeader header;
  parts = {iovec{&header, sizeof header}, iovec{reply.text.data(), reply.text.size() - 1}, iovec{}};
  DescriptorMessage control;
  const long size = receive_reply([&] {
    control.prepare_receiving(message);
    return syscall(SYS_recvmsg, socket, &message, MSG_CMSG_CLOEXEC);
  });
  if (size < static_cast<long>(sizeof header)) return EIO;
  if ((message.msg_flags & MSG_CTRUNC) != 0) return EMFILE;
  static_cast<ReplyHeader&>(reply) = header;
  reply.text[size - sizeof header] = '\0';
  reply.descriptor = DescriptorMessage::get_descriptor(message);
  return header.error;
}

/// Leaves the lowest free number to the reply's descriptor if `should_free_lowest`. A duplicate would not do for that:
/// closing any descriptor of a file releases all record locks that the process has on it.
int create_socket(bool should_free_lowest) {
  const auto socket = static_cast<int>(syscall(SYS_socket, AF_UNIX, SOCK_SEQPACKET | SOCK_CLOEXEC, 0));
  if (socket < 0 || !should_free_lowest) return socket;
  const auto duplicate = static_cast<int>(syscall(SYS_fcntl, socket, F_DUPFD_CLOEXEC, 0));
  syscall(SYS_close, socket);
  return duplicate;
}

bool has_server() { return get_server_assignment() != nullptr; }
void set_hooks(const RuntimeHooks* hooks) { runtime_hooks = hooks; }

constinit const Counters zero_counters{};

[[gnu::noinline]] const Counters* map_counters() {
  if (get_server_assignment() == nullptr) return &zero_counters;
  ReceivedReply reply;
  call_server({Operation::get_counters}, "", "", reply);
  if (reply.descriptor < 0) return nullptr;
  const long address =
      syscall(SYS_mmap, nullptr, sizeof(Counters), PROT_READ | PROT_WRITE, MAP_SHARED, reply.descriptor, 0L);
  syscall(SYS_close, reply.descriptor);
  return address != -1 ? std::bit_cast<const Counters*>(address) : nullptr;
}

/// A path that continues below a directory of this process in /proc is relative to that directory.
PathAt translate_process_path(PathAt target) {
  const std::string_view path = target.path != nullptr ? target.path : "";
  if (constexpr std::string_view prefix = "/proc/self/cwd/"; path.starts_with(prefix) && path.size() > prefix.size())
    return path[prefix.size()] != '/' ? PathAt{AT_FDCWD, &path[prefix.size()]} : target;
  for (const std::string_view prefix : {"/proc/self/fd/", "/dev/fd/"}) {
    if (!path.starts_with(prefix)) continue;
    char* end = nullptr;
    const auto descriptor = static_cast<int>(std::strtol(target.path + prefix.size(), &end, 10));
    if (end != target.path + prefix.size() && end[0] == '/' && end[1] != '/' && end[1] != '\0')
      return {descriptor, end + 1};
  }
  return target;
}

bool needs_server(Operation operation, int flags, const char* path, const char* second_path) {
  if (path == nullptr || second_path == nullptr) return false;
  if ((operation >= Operation::record_read && operation <= Operation::find_replacement) ||
      (operation >= Operation::report_position && operation <= Operation::report_lock))
    return true;
  if (operation == Operation::link || operation == Operation::rename) return *second_path != '\0';
  if (operation == Operation::locate && flags == X_OK && is_system_command(path)) return true;
  return *path != '\0' && !is_system_path(path);
}

}  // namespace

constinit thread_local ThreadOrigin thread_origin{};
std::atomic<int> task_thread_count;

void call_server(RequestHeader request, const char* path, const char* second_path, ReceivedReply& reply) {
  const int previous_error = errno;
  for (const std::uint64_t start_time = get_milliseconds();;) {
    reply.outcome = Outcome::done;
    reply.text[0] = '\0';
    const int socket = create_socket(request.operation == Operation::open);
    reply.error = socket < 0 ? errno : exchange_messages(socket, request, path, second_path, reply);
    syscall(SYS_close, socket);
    if (reply.outcome == Outcome::ambiguous) {
      request.have_tasks_finished = runtime_hooks.load()->wait_for_running_tasks(
          reply.value, request.operation == Operation::check_child_process && task_thread_count != 0);
      continue;
    }
    if (reply.outcome != Outcome::retry) break;
    const int delay_milliseconds = static_cast<int>(std::min<std::uint64_t>(request.waited_milliseconds / 8, 50));
    if (request.caller.can_wait) {
      runtime_hooks.load()->wait_for_outputs(delay_milliseconds);
    } else {
      usleep(1000 * delay_milliseconds + 200);
    }
    request.waited_milliseconds = get_milliseconds() - start_time;
  }
  errno = previous_error;
}

const char* get_server_assignment() {
  read_environment();
  return connection == Connection::present ? server_assignment.data() : nullptr;
}

Caller describe_caller() {
  const RuntimeHooks* hooks = runtime_hooks;
  Caller caller = hooks != nullptr ? hooks->describe_caller() : Caller{};
  if (caller.scope != Scope::program) return caller;
  if (is_task_process) return process_task;
  if (thread_origin.owner == nullptr) {
    caller.scope = thread_origin.scope;
    return caller;
  }
  if (Caller task = hooks->describe_thread(thread_origin.owner); task.scope == Scope::task) {
    if (thread_origin.is_team_member) task.running_positions = {};
    return task;
  }
  // The tasks of all workers may share a pool that one of them has started.
  if (!thread_origin.is_team_member) caller.scope = hooks->describe_thread(nullptr).scope;
  return caller;
}

ThreadOrigin describe_new_thread(bool is_team_member) {
  const RuntimeHooks* hooks = runtime_hooks;
  const Caller caller = describe_caller();
  if (caller.can_wait) const ServerCall reply(Operation::report_position, {});
  if (hooks == nullptr || caller.scope == Scope::runtime) return {caller.scope};
  if (thread_origin.owner != nullptr && !hooks->is_in_task()) return thread_origin;
  return {caller.scope, is_team_member || caller.scope == Scope::task ? hooks->get_thread() : nullptr, is_team_member};
}

const RuntimeHooks* get_runtime_hooks() { return runtime_hooks; }

void record_lock() {
  if (!is_in_task()) return;
  if (const std::uint64_t position = describe_caller().position; std::exchange(lock_position, position) != position)
    const ServerCall reply(Operation::report_lock, {});
}

void set_thread_origin(const ThreadOrigin& origin) {
  thread_origin = origin;
  if (origin.scope == Scope::runtime) runtime_hooks.load()->register_runtime_thread();
}

bool is_in_task() {
  const RuntimeHooks* hooks = runtime_hooks;
  if (is_task_process || (hooks != nullptr && hooks->is_in_task())) return true;
  return thread_origin.owner != nullptr && describe_caller().scope == Scope::task;
}

bool is_runtime_thread() { return thread_origin.scope == Scope::runtime; }

const Counters& get_counters() {
  static std::atomic<const Counters*> counters;
  if (counters == nullptr && connection != Connection::unknown) [[unlikely]]
    counters = map_counters();
  return counters != nullptr ? *counters : zero_counters;
}

bool is_intercepting() { return get_server_assignment() != nullptr && describe_caller().scope != Scope::runtime; }

void refuse_container(const char* path) {
  if (read_namespaces() == initial_namespaces) return;
  if (auto& counters = const_cast<Counters&>(get_counters()); &counters != &zero_counters) {
    stpncpy(counters.unserved_path.data(), path, counters.unserved_path.size() - 1);
    counters.has_unserved_program = true;
  }
  constexpr int not_executable_status = 126;  // As in a shell.
  _exit(not_executable_status);
}

void prepare_child_process() {
  check_child_process();
  if (!is_in_task()) has_children = true;
  count_message(STDOUT_FILENO);
  prepare_inherited_descriptors();
  if (is_intercepting() && describe_caller().can_wait) runtime_hooks.load()->prepare_command();
}

bool has_started_child() { return has_children; }

bool is_in_library(const void* address, std::initializer_list<const char*> names) {
  std::pair query(reinterpret_cast<std::uintptr_t>(address), names);
  const auto is_match = [](dl_phdr_info* object, std::size_t, void* data) {
    const auto* target = static_cast<decltype(query)*>(data);
    const auto is_in_segment = [&](const ElfW(Phdr) & segment) {
      return target->first - object->dlpi_addr - segment.p_vaddr < segment.p_memsz;
    };
    const auto has_name = [&](const char* name) { return std::strstr(object->dlpi_name, name) != nullptr; };
    return static_cast<int>(std::ranges::any_of(target->second, has_name) &&
                            std::any_of(object->dlpi_phdr, object->dlpi_phdr + object->dlpi_phnum, is_in_segment));
  };
  return dl_iterate_phdr(is_match, &query) != 0;
}

std::size_t hash_text(std::string_view text) {
  std::size_t hash = 0;
  for (const unsigned char character : text) hash = hash * 31 + character;
  return hash;
}

std::uint64_t get_milliseconds() {
  timespec time{};
  clock_gettime(CLOCK_MONOTONIC, &time);
  return time.tv_sec * 1000 + time.tv_nsec / 1'000'000;
}

FileId read_file_id(int descriptor) {
  struct stat status {};
  syscall(SYS_newfstatat, descriptor, "", &status, AT_EMPTY_PATH);
  return {status.st_dev, status.st_ino};
}

std::array<char, 32> format_descriptor_path(int descriptor) {
  std::array<char, 32> path{};
  std::to_chars(stpcpy(path.data(), "/proc/self/fd/"), &path.back(), descriptor);
  return path;
}

ServerCall::ServerCall(Operation operation, PathAt target, int flags, std::uint64_t value, PathAt second_target)
    : path_(target.path), second_path_(second_target.path) {
  outcome = Outcome::direct;
  text[0] = '\0';
  if (operation != Operation::symlink) second_target = translate_process_path(second_target);
  target = translate_process_path(target);
  if (!needs_server(operation, flags, target.path, second_target.path) || !is_intercepting()) return;
  is_task_creation_ =
      (operation == Operation::make_directory || (operation == Operation::open && (flags & O_CREAT) != 0)) &&
      is_in_task();
  if (is_task_creation_) ++task_creation_count;
  const bool is_cacheable = operation == Operation::open && target.directory == AT_FDCWD && !is_in_task() &&
                            (flags & (O_APPEND | O_TRUNC | O_EXCL | O_NOFOLLOW)) == O_APPEND;
  if (is_cacheable) descriptor = open_cached_file(target.path, flags);
  if (descriptor >= 0) {
    outcome = Outcome::done;
    return;
  }
  const std::uint64_t request_time = get_milliseconds();
  call_server({operation, describe_caller(), {target.directory, second_target.directory}, flags, value}, target.path,
              second_target.path, *this);
  if (is_cacheable && descriptor >= 0 && text[0] != '\0') add_cached_file(target.path, *this, request_time);
}

// The timeout covers a task that waits in the open() of a FIFO, and the child of fork().
void wait_for_task_creations() {
  constexpr std::uint64_t timeout_milliseconds = 1000;
  for (const std::uint64_t start_time = get_milliseconds();
       task_creation_count != 0 && get_milliseconds() - start_time < timeout_milliseconds;)
    usleep(100);
}

ServerCall::~ServerCall() {
  if (is_task_creation_) --task_creation_count;
  const int previous_error = errno;
  if (descriptor >= 0) syscall(SYS_close, descriptor);
  errno = previous_error;
}

extern "C" const PreloadInterface reprise_preload_interface{
    has_server, set_hooks, call_server, transfer_file_id, get_counters, report_task_write, get_message_count};

}  // namespace reprise::files
