#include "files/server/file_server.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <poll.h>
#include <sys/eventfd.h>
#include <sys/mman.h>
#include <sys/un.h>

#include <fstream>
#include <random>
#include <sstream>

#include "encoding/structure_codec.hpp"
#include "files/server/abandoned_names.hpp"
#include "files/server/file_backups.hpp"
#include "files/server/later_outputs.hpp"
#include "files/server/local_publications.hpp"
#include "files/server/writer_notes.hpp"

namespace reprise::files {
namespace {

constexpr int maintenance_interval_milliseconds = 1000;
/// Another process of the program may print without a pause.
constexpr std::uint64_t printed_text_timeout_milliseconds = 30000;
constexpr const char* former_writer_message = "the process has changed real files, so it can continue only as rank 0";

std::string generate_address() {
  std::random_device device;
  return fmt::format("{}-{:08x}{:08x}", read_file_id("/proc/self/ns/mnt").second, device(), device());
}

Descriptor listen_at(const std::string& name) {
  Descriptor listener(check_system_call(socket(AF_UNIX, SOCK_SEQPACKET | SOCK_CLOEXEC | SOCK_NONBLOCK, 0), "socket"));
  sockaddr_un address{AF_UNIX, {}};
  const socklen_t size = offsetof(sockaddr_un, sun_path) + 1 + name.copy(&address.sun_path[1], name.size());
  check_system_call(bind(listener.get(), reinterpret_cast<sockaddr*>(&address), size), "cannot bind", name);
  check_system_call(listen(listener.get(), SOMAXCONN), "cannot listen at", name);
  return listener;
}

Counters* map_counters(const Descriptor& file) {
  void* memory = mmap(nullptr, sizeof(Counters), PROT_READ | PROT_WRITE, MAP_SHARED, file.get(), 0);
  if (memory == MAP_FAILED) throw_errno(errno);
  return static_cast<Counters*>(memory);
}

ucred read_peer(const Descriptor& connection) {
  ucred peer{0, static_cast<uid_t>(-1), 0};
  socklen_t size = sizeof peer;
  getsockopt(connection.get(), SOL_SOCKET, SO_PEERCRED, &peer, &size);
  return peer;
}

void send_reply(const Descriptor& connection, FileReply& reply, int error) {
  ReplyHeader header{reply.outcome, error, reply.value, reply.replaced_file, reply.status, reply.is_task_file};
  std::array parts{iovec{&header, sizeof header}, iovec{reply.text.data(), reply.text.size()}};
  msghdr message{};
  message.msg_iov = parts.data();
  message.msg_iovlen = parts.size();
  DescriptorMessage control;
  if (reply.descriptor.get() >= 0) control.attach_descriptor(message, reply.descriptor.get());
  sendmsg(connection.get(), &message, MSG_NOSIGNAL);
}

/// Returns no descriptor for another user's connection, which must not occupy one.
Descriptor accept_connection(const Descriptor& listener) {
  Descriptor connection(accept4(listener.get(), nullptr, nullptr, SOCK_CLOEXEC | SOCK_NONBLOCK));
  return read_peer(connection).uid == geteuid() ? std::move(connection) : Descriptor();
}

/// Such an error belongs to one machine and one moment, so neither another node nor a repeat would get it.
bool is_machine_failure(int error) {
  return error == ENOSPC || error == EDQUOT || error == EFBIG || error == EIO || error == ENOMEM || error == EMFILE ||
         error == ENFILE;
}

/// False for the issuing thread's declarations, which a jump repeats.
bool uses_file(const RequestHeader& request) {
  if (request.operation == Operation::declare_input) return request.caller.position == max_position;
  return request.operation <= Operation::traverse_tree && request.operation != Operation::get_working_directory &&
         request.operation != Operation::record_library;
}

bool has_other_mount_namespace(pid_t pid) {
  static const FileId own_namespace = read_file_id("/proc/self/ns/mnt");
  const FileId peer_namespace = read_file_id(fmt::format("/proc/{}/ns/mnt", pid));
  return peer_namespace != own_namespace && peer_namespace != FileId{};
}

[[noreturn]] void throw_container_error(std::string_view action, std::string_view path) {
  throw Error(
      fmt::format("the program {} {} in a container, where every node and every recovery would repeat its file "
                  "operations. Start reprise inside the container, or start the container with {}=/ if a "
                  "repeat is harmless",
                  action, path, direct_paths_variable));
}

/// The agent also holds the write end of a pipe to a filter, which does not count.
bool is_agent_pipe(FileId id) {
  return std::ranges::any_of(std::filesystem::directory_iterator("/proc/self/fd"), [&](const auto& entry) {
    const int descriptor = std::stoi(entry.path().filename());
    return read_file_id(entry.path()) == id &&
           ((fcntl(descriptor, F_GETFL) & O_ACCMODE) == O_RDONLY || fcntl(descriptor, F_GETFD) == 0);
  });
}

std::string get_peer_descriptor_path(pid_t pid, int descriptor) {
  return descriptor == AT_FDCWD ? fmt::format("/proc/{}/cwd", pid) : fmt::format("/proc/{}/fd/{}", pid, descriptor);
}

std::string read_peer_file(pid_t pid, int descriptor) {
  return read_bytes(open_path(get_peer_descriptor_path(pid, descriptor), O_RDONLY));
}

/// Whether a process at or below `pid` uses the server `address`, and code outside tasks has started it. The process
/// `issuing_pid` and its ancestors do not count, nor its descendants unless `has_children`.
bool has_program_process(pid_t pid, pid_t issuing_pid, const std::string& address, bool has_children) {
  if (pid == issuing_pid && !has_children) return false;
  pid_t ancestor_pid = issuing_pid;
  while (ancestor_pid > 1 && ancestor_pid != pid) ancestor_pid = read_parent_pid(ancestor_pid);
  std::ostringstream environment;
  environment << std::ifstream(fmt::format("/proc/{}/environ", pid)).rdbuf();
  const std::string variables = environment.str();
  if (variables.find(task_process_variable) != std::string::npos) return false;
  return (ancestor_pid != pid && variables.find(address) != std::string::npos) ||
         std::ranges::any_of(list_child_pids(pid), [&](pid_t child_pid) {
           return has_program_process(child_pid, issuing_pid, address, has_children);
         });
}

/// Whether two processes share writable memory other than semaphores and that of the runtime.
bool share_memory(pid_t pid, pid_t other_pid) {
  const std::vector<MappedFile> other_files = list_shared_mappings(other_pid);
  return std::ranges::any_of(list_shared_mappings(pid), [&](const MappedFile& file) {
    const auto is_same_file = [&](const MappedFile& other) {
      return other.is_writable && other.inode == file.inode && other.path == file.path;
    };
    return !file.path.starts_with("/memfd:reprise") && !file.path.starts_with("/dev/shm/sem.") &&
           std::ranges::any_of(other_files, is_same_file);
  });
}

std::string extend_inherited_variable(const char* name, const std::string& value) {
  const char* inherited = std::getenv(name);
  return inherited == nullptr ? fmt::format("{}={}", name, value) : fmt::format("{}={}:{}", name, inherited, value);
}

}  // namespace

FileServer::FileServer(ViewOptions options)
    : address_(generate_address()),
      listener_(listen_at(address_)),
      notifier_(eventfd(0, EFD_CLOEXEC)),
      counter_file_(create_memory_file(std::string(sizeof(Counters), '\0'))),
      counters_(map_counters(counter_file_), [](Counters* counters) { munmap(counters, sizeof(Counters)); }),
      view_(std::move(options), *counters_) {}

void FileServer::stop_serving() {
  if (!thread_.joinable()) return;
  is_stopping_ = true;
  eventfd_write(notifier_.get(), 1);
  thread_.join();
  apply_next_role();
  if (is_installing_) return;
  try {
    check_unserved_program();
    editor_.install_remaining_copies();
    editor_.record_final_contents();
    editor_.get_output_history().save_final_changes();
  } catch (const std::exception& error) {
    handle_failure_({error.what()});
  } catch (const RetryRequest&) {  // A later epoch writes the files.
  }
  editor_.get_private_files().remove_files();
}

void FileServer::finish_run(std::uint64_t final_epoch, bool has_succeeded) try {
  if (role_.is_writer() && role_.epoch == final_epoch) {
    view_.get_history_stores().restore_hidden_records();
    copies_.restore_inodes();
    outputs_.separate_skipped_outputs();
    if (!has_succeeded || !journal_.is_created()) return;
    outputs_.separate_renamed_files();
    remove_abandoned_names(view_, editor_.get_real_files(), repeated_epochs_.list_epochs());
    journal_.record_success(final_epoch);
  } else if (has_succeeded && journal_.is_created()) {
    back_up_abandoned_files(view_, final_epoch);
  }
} catch (const RetryRequest&) {  // A later invocation writes the files.
}

std::vector<std::string> FileServer::get_variables(const Path& library_directory) {
  Path library = library_directory / preload_library_name;
  check_system_call(access(library.c_str(), R_OK), "cannot find", library);
  if (library.native().find_first_of(" :") != std::string::npos) {  // These separate the entries of LD_PRELOAD.
    library_directory_ = open_path(library_directory, O_PATH);
    library = Path(get_peer_descriptor_path(getpid(), library_directory_.get())) / preload_library_name;
  }
  return {fmt::format("{}={}", server_variable, address_), extend_inherited_variable("LD_PRELOAD", library),
          extend_inherited_variable("ASAN_OPTIONS", "verify_asan_link_order=0")};
}

void FileServer::set_role(ViewRole role) {
  const std::scoped_lock lock(command_mutex_);
  next_role_ = role;
  eventfd_write(notifier_.get(), 1);
}

void FileServer::start_serving(pid_t program_pid, FailureHandler handle_failure, DiskCheck check_disk,
                               PendingTextCheck has_pending_text) {
  has_pending_text_ = std::move(has_pending_text);
  check_disk_ = std::move(check_disk);
  program_pid_ = program_pid;
  handle_failure_ = std::move(handle_failure);
  thread_ = std::jthread([this] { serve_requests(); });
}

bool FileServer::sync_journal() try {
  std::unique_lock lock(view_mutex_);
  const auto sync_entries = journal_.prepare_sync();
  lock.unlock();
  sync_entries();
  return true;
} catch (const Error& error) {
  handle_failure_({error.what()});
  return false;
}

void FileServer::release_versions(std::vector<CheckpointKey> kept_checkpoints) {
  const std::scoped_lock lock(command_mutex_);
  kept_checkpoints_ = std::move(kept_checkpoints);
  eventfd_write(notifier_.get(), 1);
}

void FileServer::serve_requests() {
  std::vector<Descriptor> connections;  // A process may be suspended before it has sent its request.
  int timeout = -1;
  while (!is_stopping_) {
    std::vector<pollfd> sources{{notifier_.get(), POLLIN, 0}, {listener_.get(), POLLIN, 0}};
    for (const Descriptor& connection : connections) sources.push_back({connection.get(), POLLIN, 0});
    if (poll(sources.data(), sources.size(), timeout) < 0) continue;
    const std::scoped_lock lock(view_mutex_);
    for (std::size_t index = connections.size(); index-- != 0;) {
      if (sources[index + 2].revents == 0) continue;
      serve_connection(connections[index]);
      connections.erase(connections.begin() + index);
    }
    if (sources[1].revents != 0) {
      Descriptor connection = accept_connection(listener_);
      if (connection.get() >= 0) connections.push_back(std::move(connection));
    }
    if (eventfd_t count = 0; sources[0].revents != 0) eventfd_read(notifier_.get(), &count);
    perform_maintenance();
    // Only a fast-forward installs its copies.
    const bool needs_space = !role_.is_executing && editor_.get_private_files().has_copies();
    timeout = needs_space || copies_.has_published_prefixes() || later_changes_.has_open_inputs()
                  ? maintenance_interval_milliseconds
                  : -1;
  }
}

std::vector<OpenFile> FileServer::list_program_files() const {
  return list_open_files(program_pid_, view_.get_issuing_pid());
}

void FileServer::publish_evidence(std::uint64_t position) {
  if (role_.is_writer() && !role_.is_sequential)
    later_changes_.publish_evidence(position, [this] { return list_program_files(); });
}

void FileServer::check_unserved_program() const {
  if (counters_->has_unserved_program) throw_container_error("starts", counters_->unserved_path.data());
}

void FileServer::perform_maintenance() {
  if (!role_.is_executing) editor_.get_private_files().check_free_space();
  std::unique_lock lock(command_mutex_);
  const std::vector<CheckpointKey> kept_checkpoints = std::exchange(kept_checkpoints_, {});
  lock.unlock();
  if (!kept_checkpoints.empty() && role_.is_writer() && options_.has_other_machines())
    options_.writer_notes->drop_expired_notes(role_.epoch, kept_checkpoints.front().position);
  try {
    repeated_epochs_.record_command();
    copies_.publish_original_sizes();
    const auto now = std::chrono::steady_clock::now();
    if (later_changes_.has_open_inputs()) later_changes_.record_closures([this] { return list_program_files(); });
    if (kept_checkpoints.empty() && (!copies_.has_published_prefixes() || now < next_prefix_update_time_)) return;
    next_prefix_update_time_ = now + std::chrono::milliseconds(maintenance_interval_milliseconds);
    copies_.update_prefixes();
    if (kept_checkpoints.empty()) return;
    editor_.get_output_history().expire_removed_outputs(kept_checkpoints.front().position);
    journal_.release_contents(kept_checkpoints);
    checkpoint_outputs_.release_checkpoints(kept_checkpoints);
    if (role_.is_writer()) view_.get_history_stores().get_snapshots().release_snapshots(kept_checkpoints);
  } catch (const std::exception&) {  // The contents only take up space.
  } catch (const RetryRequest&) {    // A later epoch has a writer.
  }
}

void FileServer::serve_connection(const Descriptor& connection) {
  std::array<char, sizeof(RequestHeader) + 2 * PATH_MAX + 2> bytes{};
  if (recv(connection.get(), bytes.data(), bytes.size() - 2, 0) < static_cast<ssize_t>(sizeof(RequestHeader))) return;
  RequestHeader header;
  std::memcpy(&header, bytes.data(), sizeof header);
  const char* first_path = &bytes[sizeof header];
  FileReply reply;
  int error_number = 0;
  try {
    check_unserved_program();
    const pid_t pid = read_peer(connection).pid;
    FileReply result = handle_request({header, pid, {first_path, first_path + std::strlen(first_path) + 1}});
    copies_.refuse_other_mappings(program_pid_, pid);
    reply = std::move(result);
  } catch (const RetryRequest&) {
    reply.outcome = Outcome::retry;
  } catch (const std::system_error& error) {
    error_number = error.code().value();
    if (error_number == EROFS) check_disk_();
    if (is_machine_failure(error_number)) {
      handle_failure_({.message = fmt::format("a file call on '{}' has failed: {}", first_path, error.what()),
                       .is_node_disk_full = is_node_disk_full(is_space_error(error_number))});
    }
  } catch (const std::exception& error) {
    const bool is_mismatch = !role_.is_executing && dynamic_cast<const ChangedInputError*>(&error) != nullptr;
    handle_failure_({error.what(), is_mismatch ? std::optional(issuing_thread_.position) : std::nullopt,
                     dynamic_cast<const OutputConflictError*>(&error) != nullptr,
                     dynamic_cast<const LaunchConflictError*>(&error) != nullptr,
                     dynamic_cast<const RestartError*>(&error) != nullptr,
                     dynamic_cast<const WorkerConflictError*>(&error) != nullptr,
                     !is_mismatch && is_node_disk_full(dynamic_cast<const FullDiskError*>(&error) != nullptr)});
    error_number = EIO;
  }
  const bool is_append = header.operation == Operation::open && reply.outcome == Outcome::done && !reply.text.empty();
  if (!is_append && header.operation != Operation::prepare_write && header.operation != Operation::watch_pattern)
    ++counters_->generation;
  if (header.caller.is_untracked) forget_untracked_paths();
  counters_->has_polled_paths = records_.get_log().has_polled_paths();
  if (header.caller.scope == Scope::program) record_program_call(header, first_path, reply);
  send_reply(connection, reply, error_number);
}

bool FileServer::is_node_disk_full(bool has_space_error) const {
  const std::string node_directory = get_parent_path(options_.backup_directory);
  std::error_code error;
  const std::uint64_t free_bytes = std::filesystem::space(node_directory, error).available;
  // A failed copy for tasks is reported only when one reads it, as another kind of error.
  if (!has_space_error && (error || free_bytes >= reserved_copy_bytes)) return false;
  if (!role_.is_writer() || is_installing_) return true;
  const std::string& working_directory = options_.working_directory;
  return read_file_id(node_directory).first != read_file_id(working_directory).first &&
         free_bytes < std::filesystem::space(working_directory, error).available;
}

void FileServer::record_program_call(const RequestHeader& request, const char* path, const FileReply& reply) {
  if (reply.descriptor.get() >= 0 && request.operation <= Operation::find_replacement)
    fcntl(reply.descriptor.get(), F_SETSIG, program_descriptor_signal);
  if (!uses_file(request)) return;
  if (std::error_code ignored; reply.outcome == Outcome::direct && !std::filesystem::is_fifo(reply.text, ignored))
    return;
  // Every shell looks up its working directory. The view does not depend on whether an existing directory was seen.
  if (request.operation == Operation::look_up && reply.descriptor.get() >= 0 &&
      read_attributes(reply.descriptor).is_directory())
    return;
  last_used_path_ = path;
  ++counters_->path_call_count;
}

std::string FileServer::get_absolute_path(const Request& request, std::size_t index) {
  std::string_view path = request.paths[index];
  if (path.starts_with('/')) return std::string(path);
  std::string directory = read_directory_path(request.pid, request.directories[index]);
  // A removed directory still has its parent.
  while (is_within(path, "..") || path.starts_with("./")) {
    if (is_within(path, "..")) {
      const FileState state = view_.resolve_path(directory, false, internal_access);
      if (state.is_directory() || state.source == FileSource::direct) break;
      directory = get_parent_path(directory);
    } else if (!path.starts_with("./.")) {
      break;
    }
    path.remove_prefix(std::min(path.find_first_not_of('/', path.find('/')), path.size()));
  }
  return fmt::format("{}/{}", directory, path);
}

std::string FileServer::read_directory_path(pid_t pid, int descriptor) {
  const std::string link = get_peer_descriptor_path(pid, descriptor);
  if (descriptor == AT_FDCWD && !role_.is_writer()) {
    if (const std::string* path = editor_.get_private_files().find_entered_directory(read_file_id(link))) return *path;
  }
  std::error_code error;
  std::string directory = std::filesystem::read_symlink(link, error);
  if (error) throw_errno(EBADF);
  // The writer may have removed the real directory already.
  if (constexpr std::string_view suffix = " (deleted)";
      directory.ends_with(suffix) && !read_attributes(directory).exists())
    directory.resize(directory.size() - suffix.size());
  PrivateFiles& private_files = editor_.get_private_files();
  const std::string* removed_path = private_files.find_removed_directory(directory);
  if (removed_path == nullptr) return private_files.translate_proxy(directory);
  return private_files.find_proxy(*removed_path) != nullptr ? *removed_path + " (deleted)" : *removed_path;
}

void FileServer::apply_next_role() {
  if (const std::scoped_lock lock(command_mutex_); next_role_) {
    has_real_files_ |= role_.is_writer() && editor_.get_change_count() != 0;
    view_.set_role(*std::exchange(next_role_, std::nullopt));
    has_followed_ |= role_.is_follower;
    has_awaited_outputs_ = false;
  }
}

void FileServer::update_position(Caller& caller) {
  if (caller.position == max_position) {
    caller.position = std::max(caller.seen_position, issuing_thread_.position);
    if (caller.position != caller.seen_position || caller.seen_position == 0) return;
  }
  if (caller.scope == Scope::task) return;
  issuing_thread_ = caller;
  if (caller.scope != Scope::program) return;  // The runtime's own requests do not say which tasks have finished.
  editor_.release_task_states(caller.oldest_task_position);
  counters_->position_with_tasks = caller.has_unfinished_tasks() ? caller.position : 0;
}

void FileServer::record_task_message(const Request& request) {
  const Caller& caller = request.caller;
  task_message_position_ = std::max({task_message_position_, caller.position, caller.running_positions.last});
  if (request.flags != 0 || role_.are_launches_synchronous) return;
  if (has_program_process(getpid(), request.pid, address_, request.value != 0))
    throw LaunchConflictError("a task may be using a process of the program, which sees the program's later changes");
}

void FileServer::record_channel_use(const Request& request, const std::string& path) {
  const Operation operation = request.operation;
  if (role_.are_launches_synchronous || operation > Operation::symlink) return;
  const bool is_change = operation >= Operation::make_directory ||
                         (operation == Operation::open && (request.flags & (O_ACCMODE | O_CREAT)) != O_RDONLY);
  if (request.caller.scope == Scope::task) {
    if (!is_change || request.caller.is_internal) return;
    const bool has_destination = operation == Operation::rename || operation == Operation::link;
    channels_.add_task_change(has_destination ? get_absolute_path(request, 1) : path, request.caller.position);
  } else if (request.pid != view_.get_issuing_pid() && !is_change && path.find(bytecode_cache_name) == path.npos) {
    // Every shell looks up its working directory, and Python's import system lists it.
    const bool is_listing = operation == Operation::list_directory && (request.flags & O_NOCTTY) == 0;
    if (is_listing || !read_attributes(path + '/').is_directory()) channels_.add_lookup(path, request.pid);
  }
}

void FileServer::prepare_context_change(ContextPart part, const Access& access) {
  if (access.caller.scope != Scope::task) {
    (part == ContextPart::umask ? umask_change_position_ : directory_change_position_) = access.caller.position;
    return;
  }
  if (part != ContextPart::directory || access.pid != view_.get_issuing_pid() || role_.has_single_worker) return;
  if (const auto path =
          view_.get_overlay().find_path([](const OverlayEntry& entry) { return entry.source == FileSource::task; })) {
    throw Error(
        fmt::format("a task changes the working directory, which needs one worker on each node. A restart "
                    "would find {}, which a task has created, so remove that and pass --workers 1",
                    view_.format_path(*path)));
  }
  constexpr const char* cause = "a task changes the working directory";
  if (!role_.are_launches_synchronous) throw LaunchConflictError(cause);
  throw WorkerConflictError(cause);
}

std::uint64_t FileServer::find_context_change(const Request& request) const {
  const Operation operation = request.operation;
  if (operation == Operation::check_variable) return request.value;
  if (operation == Operation::check_child_process)
    return std::max({request.value, directory_change_position_, umask_change_position_});
  if (operation == Operation::prepare_context_change)
    return ContextPart(request.flags) == ContextPart::umask ? umask_change_position_ : directory_change_position_;
  if (operation > Operation::traverse_tree) return 0;
  const auto is_relative = [&](std::size_t index) {
    return request.directories[index] == AT_FDCWD && !request.paths[index].empty() && request.paths[index][0] != '/';
  };
  const bool is_creation = operation == Operation::make_directory || operation == Operation::make_special_file ||
                           (operation == Operation::open && (request.flags & O_CREAT) != 0);
  return std::max(is_relative(0) || is_relative(1) ? directory_change_position_ : 0,
                  is_creation && request.caller.scope == Scope::task ? umask_change_position_ : 0);
}

void FileServer::check_task_context(const Request& request) const {
  const Caller& caller = request.caller;
  if (caller.scope == Scope::task && !role_.are_launches_synchronous &&
      find_context_change(request) > caller.position) {
    throw LaunchConflictError(
        fmt::format("a task uses {}, and the program has changed the environment, the working directory or the umask "
                    "since its launch",
                    request.paths[0]));
  }
}

void FileServer::record_early_libraries() {
  for (; !early_libraries_.empty(); early_libraries_.erase(early_libraries_.begin())) {
    const auto& [path, pids] = *early_libraries_.begin();
    try {
      if (pids.size() > pids.count(view_.get_issuing_pid())) calls_.record_library(path, {{.position = 0}});
    } catch (const std::system_error&) {  // The script has removed it.
    }
  }
}

FileReply FileServer::handle_request(Request request) {
  apply_next_role();
  Caller& caller = request.caller;
  if (caller.can_wait) view_.set_issuing_pid(request.pid);
  if (view_.get_issuing_pid() != 0) record_early_libraries();
  if (request.operation >= Operation::list_output_changes) return handle_output_request(request);
  update_position(caller);
  check_task_context(request);
  const Access access{caller, request.pid, request.waited_milliseconds};
  if (request.operation >= Operation::share_descriptor && request.operation <= Operation::report_failed_write)
    return handle_descriptor_request(request, access);
  if (request.operation <= Operation::traverse_tree && has_other_mount_namespace(request.pid))
    throw_container_error("uses", request.paths[0]);
  switch (request.operation) {
    case Operation::get_working_directory:
    case Operation::check_variable:
    case Operation::check_child_process:
      return handle_context_request(request, access);
    case Operation::report_base_directory:
      base_directory_.select_directory(read_directory_path(request.pid, AT_FDCWD));
      return {};
    case Operation::declare_output:
      return declare_output(request, access);
    case Operation::prepare_context_change:
      prepare_context_change(static_cast<ContextPart>(request.flags), access);
      return {};
    case Operation::report_position:
      return {};
    case Operation::report_lock:
      calls_.get_task_updates().record_lock(caller.position);
      return {};
    case Operation::report_task_message:
      if (request.pid == view_.get_issuing_pid()) record_task_message(request);
      return {};
    case Operation::find_replacement:
      return calls_.find_replacement(request.pid, request.value);
    default:
      if (request.operation >= Operation::get_counters) return handle_runtime_request(request);
      if (is_ahead_of_printed_text(request)) return {.outcome = Outcome::retry};
      return handle_path_request(request, access);
  }
}

FileReply FileServer::handle_runtime_request(const Request& request) {
  const Caller& caller = request.caller;
  switch (request.operation) {
    case Operation::get_counters:
      return {.descriptor = open_path(get_descriptor_path(counter_file_), O_RDWR)};
    case Operation::report_published_outputs:
      output_resolver_.set_published_position(caller.position);
      outputs_.publish_predicated_kinds(false);
      return {};
    case Operation::report_stalled_task:
      throw OutputConflictError(request.paths[0] + " waits for a lock while a file call waits for an output");
    case Operation::report_stalled_launch:
      throw WorkerConflictError(request.paths[0] + " waits for a lock while the program waits for it");
    case Operation::report_stalled_command:
      throw LaunchConflictError(request.paths[0] + " waits for a lock while the program starts a command");
    case Operation::expect_records:
      if (has_real_files_ && request.value > caller.position) throw Error(former_writer_message);
      base_directory_.expect_directory(request.paths[0]);
      records_.expect_records(read_peer_file(request.pid, request.directories[0]), request.value, request.flags != 0,
                              request.flags == 2,
                              std::bind_front(&TaskUpdates::is_updated_by_tasks, &calls_.get_task_updates()));
      return {};
    case Operation::start_execution:
      return start_execution(request);
    case Operation::take_new_records:
      return {.descriptor = create_memory_file(records_.take_new_records())};
    case Operation::merge_records:
      records_.merge_records(read_peer_file(request.pid, request.directories[0]));
      return {};
    case Operation::get_all_records:
      return {.descriptor =
                  create_memory_file(records_.encode_known_records(copies_.update_prefixes(), request.value))};
    case Operation::count_changes:
      return {.value = count_changes(request.pid)};
    case Operation::get_last_used_path:
      return {.descriptor = create_memory_file(last_used_path_)};
    case Operation::is_agent_pipe:
      return {.value = is_agent_pipe(read_file_id(get_peer_descriptor_path(request.pid, request.directories[0])))};
    case Operation::skip_to_position:
      outputs_.add_declared_outputs();
      view_.skip_to_position(caller.position);
      return {};
    case Operation::report_executable:
      records_.exclude_executable(request.paths[0]);
      return {};
    case Operation::watch_pattern:
      return watch_pattern(request);
    case Operation::record_input_part:
      return record_input_part(request);
    case Operation::list_unverified_parts: {
      InputParts& parts = records_.get_parts();
      if (request.value >= parts.count_unverified_buckets()) return {};
      return {.descriptor = create_memory_file(storage::encode(parts.list_unverified_parts(request.value))),
              .value = parts.count_unverified_buckets()};
    }
    case Operation::verify_input_part:
      records_.get_parts().verify_part(storage::decode<InputPart>(read_peer_file(request.pid, request.directories[0])));
      return {};
    case Operation::get_index_directory:
      return {.text = create_index_directory()};
    case Operation::finish_hashing:
      records_.get_hashes().wait_for_hashing();
      return {};
    default:
      throw_errno(ENOSYS);
  }
}

bool FileServer::is_ahead_of_printed_text(const Request& request) {
  const std::string& path = options_.standard_output_path;
  std::error_code error;
  return request.operation <= Operation::look_up && request.caller.scope == Scope::program && !path.empty() &&
         role_.is_writer() && request.waited_milliseconds < printed_text_timeout_milliseconds &&
         request.paths[0].ends_with(std::string_view(path).substr(path.rfind('/') + 1)) &&
         std::filesystem::equivalent(get_absolute_path(request, 0), path, error) && has_pending_text_();
}

FileReply FileServer::declare_output(const Request& request, const Access& access) {
  const std::string path = get_absolute_path(request, 0);
  base_directory_.check_output(path, access);
  return {.text = outputs_.declare_output(path, request.value, PathDeclaration::Kind(request.flags), access)};
}

std::uint64_t FileServer::count_changes(pid_t pid) const {
  const bool has_open_file = std::ranges::any_of(list_open_files(program_pid_, pid),
                                                 std::bind_front(&FileCalls::is_open_for_writing, &calls_));
  return has_open_file ? max_position : editor_.get_change_count();
}

FileReply FileServer::handle_context_request(const Request& request, const Access& access) {
  const std::string text =
      request.operation == Operation::check_variable ? request.paths[0] : get_absolute_path(request, 0);
  if (const std::uint64_t position = find_ambiguous_position(request, text, access))
    return {.outcome = Outcome::ambiguous, .value = position};
  return {.text = text};
}

FileReply FileServer::handle_descriptor_request(const Request& request, const Access& access) {
  const std::string location = get_peer_descriptor_path(request.pid, request.directories[0]);
  TaskReads& reads = editor_.get_task_reads();
  const std::uint64_t position = access.caller.position;
  switch (request.operation) {
    case Operation::share_descriptor:
      calls_.add_task_descriptor(location, access);
      return {};
    case Operation::report_read_mapping:
      calls_.add_read_mapping(location, request.value, access);
      return {};
    case Operation::report_protection:
      record_protection(request, access);
      return {};
    case Operation::check_task_read:
      reads.check_unchanged(read_file_id(location), calls_.format_descriptor(location), access);
      return {};
    case Operation::check_task_write:
      calls_.check_task_write(location);
      return {};
    case Operation::report_later_task:
      return {.is_task_file = calls_.record_later_task(location, request.value, access)};
    case Operation::prepare_write:
      if (is_system_path(std::filesystem::read_symlink(location).native())) return {};
      request.flags != 0 ? reads.add_write(read_file_id(location), position)
                         : reads.add_change(read_file_id(location), position);
      return {};
    case Operation::report_mapping:
      reads.add_write_mapping(request.pid, request.value, read_file_id(location), position);
      return {};
    case Operation::report_unmapping:
      reads.remove_mapping(request.pid, request.value, position);
      return {};
    case Operation::get_descriptor_status:
      return {.status = calls_.get_descriptor_status(location)};
    case Operation::confirm_fifo_open:
      calls_.get_fifos().confirm_open(read_file_id(location), request.flags, request.pid);
      return {};
    case Operation::report_mode:
      outputs_.add_declared_outputs();
      calls_.record_descriptor_mode(location, request.value, access);
      return {};
    case Operation::report_failed_write:
      if (request.flags == EIO || request.flags == EROFS) check_disk_();
      calls_.check_failed_write(location, request.flags);
      return {};
    default:
      throw_errno(ENOSYS);
  }
}

void FileServer::record_protection(const Request& request, const Access& access) {
  for (const MappedFile& file : list_shared_mappings(request.pid)) {
    if (file.address >= request.value + request.size || request.value >= file.address + file.size) continue;
    const FileId id = read_file_id(file.path);
    if (request.flags != 0) {
      calls_.make_mapped_file_writable(file.inode, access);
    } else if (id.second == file.inode && !is_system_path(file.path)) {
      editor_.get_task_reads().add_write(id, access.caller.position);
      editor_.get_task_reads().add_write_mapping(request.pid, file.address, id, access.caller.position);
    }
  }
}

std::uint64_t FileServer::find_change_position(const Request& request, const std::string& path, const Access& access,
                                               std::uint64_t last_position) {
  const bool is_read = request.operation == Operation::open && (request.flags & (O_WRONLY | O_CREAT | O_TRUNC)) == 0;
  const bool is_listing = request.operation == Operation::list_directory;
  constexpr std::array lookups{Operation::look_up, Operation::locate, Operation::canonicalize};
  if (!is_read && !is_listing && std::ranges::count(lookups, request.operation) == 0) return 0;
  std::vector<FileState> files;
  const FileState file = view_.resolve_path(path, true, access, &files);
  files.push_back(file);
  std::uint64_t position = 0;
  const auto add_states = [&](const auto& states) {
    for (const TaskState& state : states) {
      if (state.end_position <= last_position) position = std::max(position, state.end_position);
    }
  };
  for (const FileState& entry : files) {
    // A thread must wait for an output anyway.
    if (const auto states = view_.get_task_states().get_states().find(entry.path);
        states != view_.get_task_states().get_states().end() && entry.source != FileSource::output)
      add_states(states->second);
  }
  if (is_listing) {
    for (const auto& [name, states] : get_descendants(view_.get_task_states().get_states(), file.path)) {
      if (get_parent_path(name) == file.path) add_states(states);
    }
  }
  if (is_listing || file.source != FileSource::program || file.kind != FileKind::regular) return position;
  const FileId id = read_file_id(file.location);
  if (is_read && editor_.get_task_reads().is_open_for_writing(id))
    return std::min(request.caller.position, last_position);
  return std::max(position, editor_.get_task_reads().get_change_position(id, last_position));
}

std::uint64_t FileServer::find_ambiguous_position(const Request& request, const std::string& path,
                                                  const Access& access) {
  const Caller& caller = request.caller;
  const bool is_variable = request.operation == Operation::check_variable;
  const bool is_child = request.operation == Operation::check_child_process;
  const auto find_position = [&](const Access& view_access, std::uint64_t last_position) {
    return std::max(find_context_change(request),
                    is_child ? editor_.get_last_task_change(caller.position)
                             : find_change_position(request, path, view_access, last_position));
  };
  auto [first_position, last_position] = caller.running_positions;
  // A process that one task has started may serve the later tasks that have written to a pipe.
  if (caller.scope == Scope::task && request.pid != view_.get_issuing_pid() &&
      caller.position < task_message_position_) {
    first_position = first_position < last_position ? first_position : caller.position;
    last_position = std::max(last_position, task_message_position_);
  }
  std::uint64_t position = 0;
  bool is_conflict = false;
  if (role_.are_launches_synchronous) return 0;
  if (first_position < last_position) {
    // Each of those tasks may be waiting for a thread of its own, so this one cannot wait for their end.
    is_conflict = find_position(internal_access, last_position) > first_position ||
                  find_position(access, last_position) > first_position;
  } else if (caller.seen_position != 0 && caller.has_unfinished_tasks() && request.have_tasks_finished != true) {
    position = find_position(internal_access, max_position);
    is_conflict = position != 0 && request.have_tasks_finished == false;
  } else if (const pid_t issuing_pid = view_.get_issuing_pid();
             caller.scope == Scope::program && counters_->position_with_tasks != 0 && issuing_pid != 0 &&
             request.pid != issuing_pid && request.operation <= Operation::list_directory) {
    // No call shows that a task has passed work through shared memory.
    const std::uint64_t change_position = find_change_position(request, path, internal_access, max_position);
    is_conflict =
        change_position != 0 && (channels_.has_request(issuing_thread_.oldest_task_position, change_position) ||
                                 share_memory(request.pid, issuing_pid));
  }
  if (!is_conflict) return position;
  if (is_child) {
    throw LaunchConflictError(
        "a thread that may work for a task uses a child process, which would see changes since the launch of that "
        "task");
  }
  throw LaunchConflictError(fmt::format(
      "a thread or a process that may work for a task uses {}, which has changed since the launch of that task",
      is_variable ? "the variable " + path : view_.format_path(path)));
}

FileReply FileServer::handle_output_request(const Request& request) {
  switch (request.operation) {
    case Operation::list_output_changes:
      if (!view_.get_overlay().get_entries().empty() || !view_.get_usages().get_entries().empty())
        outputs_.keep_replaced_inputs();
      return {.descriptor = create_memory_file(encode_message_pack(editor_.get_output_history().list_changes()))};
    case Operation::take_output_changes:
      return {.descriptor = create_memory_file(encode_message_pack(editor_.get_output_history().take_new_changes()))};
    case Operation::report_output_service:
      output_resolver_.get_requests().report_service(request.pid, request.flags != 0);
      return {};
    case Operation::report_checkpoint:
      if (request.flags == 0) calls_.keep_deferred_files();
      if (request.flags == 0) publish_evidence(request.value);
      if (request.flags != 0 && checkpoint_outputs_.is_from_other_machine({request.value, request.size}))
        outputs_.add_declared_outputs();
      if (request.flags == 0) view_.get_history_stores().get_snapshots().add_checkpoint(request.value);
      checkpoint_outputs_.add_checkpoint({request.value, request.flags != 0 ? request.size : role_.epoch},
                                         request.flags != 0);
      return {};
    case Operation::get_history_generation:
      if (!view_.get_history_stores().has_generations()) return {};
      return {.value = view_.get_history_stores().get_generation(
                  view_.resolve_path(request.paths[0], true, internal_access).path)};
    case Operation::has_history_log:
      return {.value = exists(view_.get_history_stores().get_snapshots().get_directory()) ? 1U : 0U};
    case Operation::open_histories:
      outputs_.add_declared_outputs();
      return {.descriptor = create_memory_file(encode_message_pack(view_.get_history_stores().describe_state()))};
    case Operation::report_later_records:
      view_.get_history_stores().set_later_records(request.paths[0], request.flags != 0);
      return {};
    case Operation::take_history_requests:
      return {.descriptor = create_memory_file(encode_message_pack(view_.get_history_stores().take_requests()))};
    case Operation::report_release:
      records_.get_log().record_release(request.value);
      return {};
    case Operation::has_all_inputs:
      return {.value = records_.has_all_inputs() ? 1U : 0U};
    case Operation::get_agent_directory:
      return {.text = options_.working_directory};
    case Operation::get_requested_output:
      return {.text = output_resolver_.get_requests().get_requested_path()};
    case Operation::report_local_output:
      if (options_.are_outputs_local)
        view_.get_histories().confirm_local_output(request.paths[0], request.value, request.size);
      return {};
    case Operation::prepare_local_publication:
      if (!options_.are_outputs_local) return {};
      editor_.get_local_rights().prepare_publication(request.paths[0], request.paths[1]);
      prepare_local_publication(view_, request.paths[0], request.paths[1], request.value);
      view_.get_histories().record_local_hash(request.paths[0], request.size);
      return {};
    case Operation::take_staged_mode:
      return {.value = calls_.take_staged_mode(get_absolute_path(request, 0)) ? 1U : 0U};
    case Operation::find_output_time:
      return {.value = static_cast<std::uint64_t>(outputs_.find_output_time(request.paths[0], request.value))};
    case Operation::get_point_path:
      return {.text = outputs_.get_point_path(request.value)};
    case Operation::prepare_output_directory:
      note_output_directories(view_, request.paths[0]);
      editor_.get_directory_attributes().create_output_directories(request.paths[0]);
      return {};
    case Operation::report_delivered_output:
      output_resolver_.get_requests().finish_request(request.flags != 0);
      return {};
    case Operation::finish_output_service: {
      const std::optional<std::string> path = find_final_outputs(view_);
      output_resolver_.get_requests().finish_service(path);
      return {.text = path.value_or(""), .value = path ? 1U : 0U};
    }
    default:
      return handle_publication_request(request);
  }
}

FileReply FileServer::handle_publication_request(const Request& request) {
  switch (request.operation) {
    case Operation::prepare_publication:
      outputs_.keep_store_of_tasks(request.paths[0], request.value,
                                   checkpoint_outputs_.is_original_of_takeover(request.paths[0]));
      outputs_.keep_absent_members(request.paths[0], request.paths[1], request.value);
      outputs_.set_launch_time(request.paths[1], request.value);
      checkpoint_outputs_.prepare_publication(
          request.paths[0], request.paths[1],
          {request.flags != 0 ? PublicationKind::delivered : PublicationKind::staged, request.value, request.size});
      return {};
    case Operation::keep_overtaken_output:
      checkpoint_outputs_.keep_overtaken_output(request.paths[0], request.paths[1], request.value, request.size);
      return {};
    case Operation::list_outdated_outputs:
      if (checkpoint_outputs_.may_have_outdated_outputs()) outputs_.add_declared_outputs();
      return {.descriptor = create_memory_file(encode_message_pack(checkpoint_outputs_.list_outdated_outputs()))};
    case Operation::report_missing_output:
      checkpoint_outputs_.add_missing_output(request.paths[0], request.size, request.value);
      return {};
    case Operation::report_forgotten_outputs:
      checkpoint_outputs_.add_forgotten_outputs();
      return {};
    case Operation::restore_output:
      return {.value = checkpoint_outputs_.restore_output(request.paths[0]) ? 1U : 0U};
    default:
      throw_errno(ENOSYS);
  }
}

FileReply FileServer::handle_path_request(const Request& request, const Access& access) {
  outputs_.add_declared_outputs();
  const int flags = request.flags;
  if (request.operation == Operation::record_read || request.operation == Operation::make_writable) {
    const std::string location = get_peer_descriptor_path(request.pid, request.directories[0]);
    return request.operation == Operation::record_read ? calls_.record_deferred_read(location, flags, access)
                                                       : calls_.make_writable(location, flags, access);
  }
  const std::string path = get_absolute_path(request, 0);
  if (const std::uint64_t position = find_ambiguous_position(request, path, access))
    return {.outcome = Outcome::ambiguous, .value = position};
  record_channel_use(request, path);
  switch (request.operation) {
    case Operation::open:
      checkpoint_outputs_.check_open(path, flags, access);
      return calls_.open_file(path, flags, request.value, access);
    case Operation::look_up:
      return calls_.look_up_file(path, flags, false, access);
    case Operation::change_attributes:
      return calls_.change_attributes(path, flags, request.value, access);
    case Operation::locate:
      return locate_file(request, path, access);
    case Operation::canonicalize:
      return calls_.canonicalize_path(path, access);
    case Operation::list_directory:
      return calls_.list_directory(path, flags, access);
    case Operation::make_directory:
      return calls_.make_directory(path, flags, request.value, access);
    case Operation::make_special_file:
      return calls_.make_special_file(path, request.value, access);
    case Operation::remove:
      return calls_.remove_file(path, flags, access);
    case Operation::rename:
      return calls_.rename_file(path, get_absolute_path(request, 1), flags, access);
    case Operation::link:
      return calls_.link_file(path, get_absolute_path(request, 1), flags, access);
    case Operation::symlink:
      return calls_.make_symlink(path, request.paths[1], access);
    case Operation::record_library:
      if (flags == 0 || view_.get_issuing_pid() != 0) return calls_.record_library(path, access);
      early_libraries_[path].insert(request.pid);
      return {};
    case Operation::traverse_tree:
      return calls_.traverse_tree(path, access);
    case Operation::declare_input:
      if (flags == 0) return calls_.declare_input(path, access);
      records_.accept_change(view_.resolve_path(path, true, access).first_path);  // For accept_changed_input().
      return {};
    default:
      throw_errno(ENOSYS);
  }
}

FileReply FileServer::locate_file(const Request& request, const std::string& path, const Access& access) try {
  // The working directory of the process may be a proxy.
  const std::string& given_path = request.paths[0];
  const std::string kernel_path =
      given_path.starts_with('/') ? path : get_peer_descriptor_path(request.pid, AT_FDCWD) + '/' + given_path;
  return calls_.locate_file(path, read_file_id(kernel_path), request.flags, access);
} catch (const std::system_error& error) {
  // The user may delete the program during the run, and its script starts it again in a recovery.
  std::error_code ignored;
  const std::string copy = options_.pin_directory + std::filesystem::weakly_canonical(path, ignored).native();
  if (request.flags != X_OK || error.code().value() != ENOENT || options_.pin_directory.empty() ||
      !std::filesystem::is_regular_file(copy, ignored))
    throw;
  return {.text = copy};
}

FileReply FileServer::start_execution(const Request& request) try {
  if (has_real_files_ && !role_.has_rank_zero) throw Error(former_writer_message);
  if (role_.has_rank_zero && !view_.get_overlay().get_entries().empty()) outputs_.add_declared_outputs();
  // The installation needs the outputs that the new epoch restores.
  const bool needs_outputs = !editor_.get_output_history().is_empty() || attributes_.has_changed_outputs() ||
                             (role_.has_rank_zero && checkpoint_outputs_.may_race_with_program()) ||
                             role_.are_outputs_synchronous || (outputs_.has_histories() && options_.may_start_branch);
  if (role_.has_rank_zero && needs_outputs && !std::exchange(has_awaited_outputs_, true)) throw RetryRequest{};
  if (!role_.is_executing && has_followed_) later_changes_.check_follower();
  if (!role_.is_executing) records_.start_execution();
  if (role_.has_rank_zero && records_.is_resume()) editor_.verify_final_contents();
  if (role_.has_rank_zero && !view_.get_usages().get_entries().empty()) {
    copies_.verify_prefixes();
    copies_.keep_inodes();
  }
  if (role_.has_rank_zero && outputs_.has_histories()) outputs_.add_declared_outputs();
  view_.get_history_stores().restore_stores();
  if (role_.has_rank_zero) view_.get_history_stores().forget_moved_stores();
  std::string reopened_files;
  const auto reopen_files = [&](const std::vector<std::pair<int, std::string>>& files) {
    for (const auto& [descriptor, path] : files) reopened_files += fmt::format("{}{}{}", descriptor, path, '\0');
  };
  reopen_files(calls_.reveal_appended_data([this] { return list_program_files(); }));
  view_.start_execution(request.caller.position);
  if (!role_.has_rank_zero || view_.get_usages().get_entries().empty())
    return {.descriptor = create_memory_file(reopened_files)};
  outputs_.add_declared_outputs();
  is_installing_ = true;
  reopen_files(editor_.install_changes(list_open_files(program_pid_, request.pid)));
  attributes_.install_changes();
  is_installing_ = false;
  outputs_.publish_predicated_kinds(true);
  if (records_.is_resume()) publish_evidence(role_.start_position);
  return {.descriptor = create_memory_file(reopened_files)};
} catch (const std::system_error& error) {
  throw_disk_error(error.code().value(),
                   fmt::format("cannot install the files that code outside tasks has written: {}", error.what()));
}

}  // namespace reprise::files
