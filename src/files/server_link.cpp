#include "files/server_link.hpp"

#include <dlfcn.h>
#include <fcntl.h>
#include <fmt/format.h>
#include <sys/syscall.h>
#include <sys/wait.h>

#include <filesystem>
#include <map>
#include <vector>

#include "encoding/structure_codec.hpp"
#include "files/memory_file.hpp"
#include "files/output_hash.hpp"
#include "identity/pinned_code.hpp"
#include "platform/base_directory.hpp"
#include "reprise/checked_input.hpp"
#include "reprise/input_file.hpp"

namespace reprise {
namespace files {
namespace {

std::atomic<bool> has_jumped = false;

std::atomic<const RuntimeHooks*> runtime_hooks = nullptr;

struct Reply {
  Descriptor file;
  std::uint64_t value = 0;
  std::string text;
};

std::atomic<bool> is_detached = false;

const PreloadInterface* find_served_interface() {
  static const auto* const interface = static_cast<const PreloadInterface*>(dlsym(RTLD_DEFAULT, interface_symbol));
  return interface != nullptr && interface->has_server() ? interface : nullptr;
}

/// Returns null if the runtime has no server.
const PreloadInterface* get_interface() { return is_detached ? nullptr : find_served_interface(); }

/// Throws std::system_error.
Reply send_request(const RequestHeader& request, const std::string& path, const std::string& second_path = "") {
  ReceivedReply reply;
  get_interface()->call_server(request, path.c_str(), second_path.c_str(), reply);
  if (reply.error != 0) throw std::system_error(reply.error, std::generic_category(), "a request to the file server");
  return {Descriptor(reply.descriptor), reply.value, reply.text.data()};
}

Caller describe_caller() {
  const RuntimeHooks* hooks = runtime_hooks;
  return hooks != nullptr ? hooks->describe_caller() : Caller{};
}

/// As send_request(), for the calling thread.
Reply call_server(RequestHeader request, const std::string& path = "") {
  const bool can_wait = request.caller.can_wait;
  request.caller = describe_caller();
  request.caller.can_wait |= can_wait;
  return send_request(request, path);
}

void report_stall(Operation operation, const std::string& task) try {
  call_server({operation}, task.substr(0, PATH_MAX - 1));
} catch (const std::system_error&) {  // The agent is ending the process.
}

std::function<void(const PathDeclaration&)>& get_declaration_listener() {
  static auto* const listener = new std::function<void(const PathDeclaration&)>;  // A static Runtime ends after it.
  return *listener;
}

[[noreturn]] void throw_unreadable_input(std::string_view path, const std::system_error& error) {
  throw Error(fmt::format("cannot read the input file {}: {}", path, error.code().message()));
}

/// Returns the text of the reply.
std::string send_declaration(const PathDeclaration& declaration, const Caller& caller) {
  const bool is_input = declaration.kind == PathDeclaration::Kind::input_file;
  try {
    return send_request({is_input ? Operation::declare_input : Operation::declare_output,
                         caller,
                         {AT_FDCWD},
                         static_cast<int>(is_input ? PathDeclaration::Kind{} : declaration.kind),
                         declaration.point_count},
                        declaration.path)
        .text;
  } catch (const std::system_error& error) {  // The task reports an invalid path of its output.
    if (is_input) throw_unreadable_input(declaration.path, error);
    return "";
  }
}

std::string declare_path(PathDeclaration::Kind kind, std::string_view path, std::uint64_t point_count) {
  const Caller caller = describe_caller();
  const PathDeclaration declaration{kind, std::string(path), point_count, caller.position};
  std::string text = send_declaration(declaration, caller);
  if (caller.scope != Scope::task && caller.position != max_position && get_declaration_listener())
    get_declaration_listener()(declaration);
  return text;
}

const Counters& get_counters() {
  static const Counters no_counters{};
  return get_interface() != nullptr ? get_interface()->get_counters() : no_counters;
}

/// Whether the two are duplicates, as after `> log 2>&1`.
bool share_offset(int descriptor, int other_descriptor) {
  const off_t other_offset = lseek(other_descriptor, 0, SEEK_CUR);
  lseek(descriptor, 1, SEEK_CUR);
  const bool has_moved = lseek(other_descriptor, 0, SEEK_CUR) != other_offset;
  lseek(descriptor, -1, SEEK_CUR);
  return has_moved;
}

}  // namespace

bool has_server() { return get_interface() != nullptr; }
void detach_runtime() { is_detached = true; }
bool are_file_calls_intercepted() { return find_served_interface() != nullptr; }

void report_base_directory() {
  if (has_server()) call_server({Operation::report_base_directory});
}

bool set_runtime_hooks(const RuntimeHooks& hooks) {
  if (get_interface() == nullptr) return false;
  get_interface()->set_hooks(runtime_hooks = &hooks);
  send_request({Operation::report_executable, {Scope::runtime}}, get_original_executable());
  return true;
}

void report_task_write(int descriptor) {
  if (get_interface() != nullptr) get_interface()->report_task_write(descriptor);
}

std::string declare_output(std::string_view path, std::uint64_t point_count, PathDeclaration::Kind kind) {
  if (get_interface() == nullptr || path.empty() || path.size() >= PATH_MAX) return "";
  return declare_path(kind, path, point_count);
}

std::uint64_t get_history_generation(const std::string& absolute_path) try {
  // The counter spares most programs the request.
  if (!has_server() || get_counters().write_access_count == 0) return 0;
  return send_request({Operation::get_history_generation, {Scope::runtime}}, absolute_path).value;
} catch (const std::system_error&) {  // The task reports an invalid path.
  return 0;
}

bool has_history_log() {
  return has_server() && send_request({Operation::has_history_log, {Scope::runtime}}, "").value != 0;
}

HistoryState open_histories() {
  if (!has_server()) return {};
  return decode_message_pack(read_bytes(send_request({Operation::open_histories, {Scope::runtime}}, "").file));
}

void report_later_records(const std::string& path, bool has_later_records) {
  send_request({Operation::report_later_records, {Scope::runtime}, {}, has_later_records ? 1 : 0}, path);
}

bool has_history_request() { return get_counters().has_history_request; }

std::vector<std::string> take_history_requests() {
  if (!has_history_request()) return {};
  return decode_message_pack(read_bytes(send_request({Operation::take_history_requests, {Scope::runtime}}, "").file));
}

void report_release(std::uint64_t end_position) {
  if (get_counters().has_polled_paths)
    send_request({Operation::report_release, {Scope::runtime}, {}, 0, end_position}, "");
}

void report_published_outputs() {
  if (get_interface() != nullptr) call_server({Operation::report_published_outputs});
}

void report_stalled_task(const std::string& task) { report_stall(Operation::report_stalled_task, task); }
void report_stalled_launch(const std::string& task) {
  if (has_server()) report_stall(Operation::report_stalled_launch, task);
}
void report_stalled_command(const std::string& task) { report_stall(Operation::report_stalled_command, task); }

std::uint64_t count_long_waits() { return get_counters().long_wait_count; }

std::vector<OutputChange> take_output_changes(bool is_first_call) {
  if (is_first_call ? !has_server() : !get_counters().has_output_changes) return {};
  const Operation operation = is_first_call ? Operation::list_output_changes : Operation::take_output_changes;
  return decode_message_pack(read_bytes(send_request({operation, {Scope::runtime}}, "").file));
}

void report_output_service(bool is_started) try {
  send_request({Operation::report_output_service, {Scope::runtime}, {}, is_started ? 1 : 0}, "");
} catch (const std::system_error&) {  // The agent is ending the process.
}

std::optional<std::string> get_requested_output() {
  if (!get_counters().has_output_request) return std::nullopt;
  return send_request({Operation::get_requested_output, {Scope::runtime}}, "").text;
}

void report_delivered_output(bool has_version) {
  send_request({Operation::report_delivered_output, {Scope::runtime}, {}, has_version ? 1 : 0}, "");
}

std::optional<std::string> finish_output_service() {
  const auto reply = send_request({Operation::finish_output_service, {Scope::runtime}}, "");
  return reply.value != 0 ? std::optional(reply.text) : std::nullopt;
}

void prepare_local_publication(const std::string& path, const std::string& staging_path, std::uint64_t position,
                               bool is_file) {
  if (!has_server()) return;
  const std::uint64_t hash = is_file ? hash_output(staging_path) : 0;
  send_request({Operation::prepare_local_publication, {Scope::runtime}, {}, 0, position, hash}, path, staging_path);
}

void prepare_output_directory(const std::string& path) {
  if (has_server()) send_request({Operation::prepare_output_directory, {Scope::runtime}}, path);
}

bool take_staged_mode(const std::string& staging_path) {
  return has_server() && get_counters().has_staged_modes &&
         send_request({Operation::take_staged_mode, {Scope::runtime}, {AT_FDCWD}}, staging_path).value != 0;
}

std::uint64_t find_output_time(const std::string& staging_path, std::uint64_t position) {
  if (!has_server()) return 0;
  return send_request({Operation::find_output_time, {Scope::runtime}, {}, 0, position}, staging_path).value;
}

std::string resolve_point_path(std::string path, std::uint64_t position) {
  if (!has_server() || !get_counters().has_point_paths) return path;
  const Reply reply = send_request({Operation::get_point_path, {Scope::runtime}, {}, 0, position}, "");
  return reply.text.empty() ? path : shorten_resolved_path(path, reply.text);
}

std::string shorten_resolved_path(std::string_view path, const std::string& resolved_path) {
  const std::string base_directory = get_base_directory();
  const bool is_relative = !path.starts_with('/') && resolved_path.starts_with(base_directory + '/');
  return resolved_path.substr(is_relative ? base_directory.size() + 1 : 0);
}

void report_local_output(const std::string& path, std::uint64_t position, std::uint64_t hash) {
  if (has_server()) send_request({Operation::report_local_output, {Scope::runtime}, {}, 0, position, hash}, path);
}

void record_checkpoint_start(std::uint64_t position) {
  // A request could wait for the server's disk.
  if (has_server())
    *std::ranges::min_element(const_cast<Counters&>(get_counters()).checkpoint_positions, std::less()) = position;
}

void report_checkpoint(std::uint64_t position) {
  if (has_server()) send_request({Operation::report_checkpoint, {Scope::runtime}, {}, 0, position}, "");
}

void report_resumed_checkpoint(std::uint64_t position, std::uint64_t origin_epoch) {
  if (has_server()) send_request({Operation::report_checkpoint, {Scope::runtime}, {}, 1, position, origin_epoch}, "");
}

void prepare_publication(const std::string& path, const std::string& staging_path, std::uint64_t position,
                         std::optional<std::uint64_t> hash) {
  if (!has_server()) return;
  send_request({Operation::prepare_publication,
                {Scope::runtime},
                {},
                hash ? 0 : 1,
                position,
                hash ? *hash : hash_output(staging_path)},
               path, staging_path);
}

void keep_overtaken_output(const std::string& path, const std::string& staging_path, std::uint64_t position,
                           std::uint64_t end_position) {
  if (has_server())
    send_request({Operation::keep_overtaken_output, {Scope::runtime}, {}, 0, position, end_position}, path,
                 staging_path);
}

std::vector<OutputChange> list_outdated_outputs() {
  if (!has_server()) return {};
  return decode_message_pack(read_bytes(send_request({Operation::list_outdated_outputs, {Scope::runtime}}, "").file));
}

void report_forgotten_outputs() {
  if (has_server()) send_request({Operation::report_forgotten_outputs, {Scope::runtime}}, "");
}

void report_missing_output(const std::string& path, std::uint64_t size, std::uint32_t mode) {
  if (has_server()) send_request({Operation::report_missing_output, {Scope::runtime}, {}, 0, mode, size}, path);
}

bool restore_output(const std::string& path) {
  return send_request({Operation::restore_output, {Scope::runtime}}, path).value != 0;
}

void expect_input_records(std::string_view records, std::uint64_t position, bool is_resume, bool is_legacy_branch,
                          const std::string& other_base_directory) {
  if (get_interface() == nullptr) return;
  const int resume_flags = is_legacy_branch ? 2 : 1;
  call_server(
      {Operation::expect_records, {}, {create_memory_file(records).get()}, is_resume ? resume_flags : 0, position},
      other_base_directory);
}

void start_execution() {
  if (get_interface() == nullptr) return;
  // Functions such as warn() do not report a failed write to a private copy.
  if (std::ferror(stderr) != 0) call_server({Operation::report_failed_write, {}, {STDERR_FILENO}, ENOSPC});
  // Each entry is a descriptor whose file was copied to another file system, and the new path with its NUL.
  const std::string entries = read_bytes(call_server({Operation::start_execution, {.can_wait = true}}).file);
  std::vector<std::pair<int, std::string>> files;
  for (const char* entry = entries.c_str(); *entry != '\0'; entry += std::strlen(entry) + 1)
    files.emplace_back(std::atoi(entry), std::strchr(entry, '/'));
  // LoadedCode would take the loss of its lease on a generated library for a write.
  std::erase_if(files, [](const auto& file) { return fcntl(file.first, F_GETLEASE) == F_RDLCK; });
  while (!files.empty()) {
    const auto [descriptor, path] = files.back();
    const Descriptor file(check_system_call(open(path.c_str(), fcntl(descriptor, F_GETFL)), "cannot reopen", path));
    lseek(file.get(), lseek(descriptor, 0, SEEK_CUR), SEEK_SET);
    get_interface()->transfer_file_id(descriptor, file.get());
    std::erase_if(files, [&, last = descriptor](const auto& other) {
      return (other.first == last || share_offset(last, other.first)) &&
             check_system_call(dup3(file.get(), other.first, fcntl(other.first, F_GETFD) == 0 ? 0 : O_CLOEXEC),
                               "cannot reopen", other.second) >= 0;
    });
  }
}

bool has_all_inputs() {
  return has_server() && send_request({Operation::has_all_inputs, {Scope::runtime}}, "").value != 0;
}

const std::string& get_agent_directory() {
  // A static Runtime saves its final checkpoint during exit().
  static const auto* const directory =
      new std::string(has_server() ? send_request({Operation::get_agent_directory, {Scope::runtime}}, "").text : "");
  return *directory;
}

std::string take_new_input_records() {
  static std::uint64_t record_count = 0;
  if (get_counters().record_count == record_count) return "";
  record_count = get_counters().record_count;
  Caller caller = describe_caller();
  caller.can_wait = false;  // The executor may be the caller, so a retry must not run it.
  return read_bytes(send_request({Operation::take_new_records, caller}, "").file);
}

void merge_input_records(std::string_view records) {
  if (!records.empty()) call_server({Operation::merge_records, {}, {create_memory_file(records).get()}});
}

const std::string& get_input_records(std::uint64_t position) {
  static std::uint64_t record_count = 0;
  static auto* const records = new std::string;  // A static Runtime saves its final checkpoint during exit().
  if (get_counters().record_count == record_count) return *records;
  record_count = get_counters().record_count;
  return *records = read_bytes(call_server({Operation::get_all_records, {}, {}, 0, position}).file);
}

void finish_input_hashing() {
  if (get_counters().record_count != 0) call_server({Operation::finish_hashing});
}

PatternState get_pattern_state(std::string_view pattern) {
  // The states are valid while the server has had no other request, and the process has not changed its directory.
  static auto& states = *new std::map<std::string, PatternState, std::less<>>;
  static auto& context = *new std::pair<std::uint64_t, std::string>;
  std::array<char, PATH_MAX> directory;
  if (syscall(SYS_getcwd, directory.data(), directory.size()) < 0) directory[0] = '\0';
  PatternState unwatched{pattern.starts_with('/') ? "" : directory.data()};
  if (!has_server()) return unwatched;
  if (const std::uint64_t generation = get_counters().generation;
      context.first != generation || context.second != directory.data()) {
    context = {generation, directory.data()};
    states.clear();
  }
  if (const auto state = states.find(pattern); state != states.end()) return state->second;
  try {
    const Reply reply = call_server({Operation::watch_pattern}, std::string(pattern));
    auto state = storage::decode<PatternState>(read_bytes(reply.file));
    if (reply.value == 0) states.emplace(pattern, state);
    return state;
  } catch (const std::system_error&) {  // The task reports an invalid path.
    return unwatched;
  }
}

bool record_input_part(const InputPart& part, PartScope scope, const std::string& members) {
  if (!has_server()) return false;
  const UntrackedReads untracked;
  const Descriptor list = scope == PartScope::copy ? create_memory_file(members) : Descriptor();
  const RequestHeader request{Operation::record_input_part, describe_caller(), {list.get()},
                              static_cast<int>(scope),      part.hash,         part.stamp};
  return send_request(request, part.path, (scope == PartScope::copy ? "" : members) + '\n' + part.name).value != 0;
}

void visit_unverified_parts(const std::function<void(InputPart)>& visit) {
  for (std::uint64_t bucket = 0, bucket_count = has_server() ? 1 : 0; bucket < bucket_count; ++bucket) {
    const Reply reply = send_request({Operation::list_unverified_parts, {Scope::runtime}, {}, 0, bucket}, "");
    bucket_count = reply.value;
    if (bucket_count == 0) return;
    for (InputPart& part : storage::decode<std::vector<InputPart>>(read_bytes(reply.file))) visit(std::move(part));
  }
}

void verify_input_part(const InputPart& part) {
  call_server({Operation::verify_input_part, {}, {create_memory_file(storage::encode(part)).get()}});
}

std::string get_index_directory() { return send_request({Operation::get_index_directory, {Scope::runtime}}, "").text; }

LoopWriteDetector::LoopWriteDetector() : write_access_count_(get_counters().write_access_count) {
  if (write_access_count_ != 0) initial_change_count_ = call_server({Operation::count_changes}).value;
  // The loop may send data to a child, which writes them much later.
  has_written_ = initial_change_count_ == max_position || (has_server() && has_child_process());
}

bool LoopWriteDetector::has_written() {
  if (has_written_ || get_counters().write_access_count == write_access_count_) return has_written_;
  write_access_count_ = get_counters().write_access_count;
  return has_written_ = call_server({Operation::count_changes}).value != initial_change_count_;
}

bool has_child_process() {
  siginfo_t child{};
  return waitid(P_ALL, 0, &child, WEXITED | WNOHANG | WNOWAIT) == 0;
}

std::uint64_t get_path_call_count() { return get_counters().path_call_count; }

std::string get_last_used_path() { return read_bytes(call_server({Operation::get_last_used_path}).file); }

bool is_agent_pipe(int descriptor) { return call_server({Operation::is_agent_pipe, {}, {descriptor}}).value != 0; }

void set_declaration_listener(std::function<void(const PathDeclaration&)> listener) {
  get_declaration_listener() = std::move(listener);
}

bool has_skipped_launches() { return has_jumped; }

std::uint64_t count_messages() { return get_interface() != nullptr ? get_interface()->get_message_count() : 0; }

void report_skipped_launches(const SkippedDeclarations& declarations) {
  has_jumped = true;
  if (!has_server()) return;
  if (!declarations) {
    call_server({Operation::skip_to_position});
    return;
  }
  for (const PathDeclaration& declaration : *declarations)
    send_declaration(declaration, {Scope::program, false, declaration.position, declaration.position});
}

}  // namespace files

void accept_changed_input(std::string_view path) try {
  if (files::has_server()) files::call_server({files::Operation::declare_input, {}, {AT_FDCWD}, 1}, std::string(path));
} catch (const std::system_error& error) {
  files::throw_unreadable_input(path, error);
}

void declare_input_file(std::string_view path) try {
  if (files::has_server()) {
    files::declare_path(files::PathDeclaration::Kind::input_file, path, 0);
  } else {
    std::ignore = std::filesystem::file_size(path);
  }
} catch (const std::system_error& error) {
  files::throw_unreadable_input(path, error);
}

}  // namespace reprise
