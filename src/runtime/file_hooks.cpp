#include "runtime/file_hooks.hpp"

#include <fmt/format.h>
#include <unistd.h>

#include <thread>

#include "execution/task_watchdog.hpp"
#include "files/server_link.hpp"
#include "platform/base_directory.hpp"
#include "reprise/input_file.hpp"
#include "runtime/frontend.hpp"
#include "runtime/internal_tasks.hpp"
#include "runtime/stall_detector.hpp"

namespace reprise {
namespace {

std::atomic<pid_t> runtime_pid = 0;
std::atomic<detail::Frontend*> hooked_frontend = nullptr;
thread_local std::string resolved_output_path;  ///< The result of the latest files::declare_output().
std::atomic<bool> has_outputs = false;
std::atomic<bool> has_new_outputs = false;  ///< Since the last wait for outputs.
void* (*release_interpreter_lock)() = []() -> void* { return nullptr; };
void (*acquire_interpreter_lock)(void*) = [](void*) {};

files::Caller describe_code() {
  files::Caller caller{active_task.type != nullptr ? files::Scope::task
                       : RuntimeScope::is_active() ? files::Scope::runtime
                                                   : files::Scope::program};
  if (caller.scope == files::Scope::task) {
    caller.position = active_task.position;
    caller.oldest_task_position = detail::Frontend::finished_position;
    caller.is_internal = active_task.type->is_internal;
  }
  detail::Frontend* frontend = hooked_frontend;
  if (caller.position != files::max_position || frontend == nullptr) return caller;
  // A forked child has a copy of the runtime, which it must not use.
  if (caller.scope == files::Scope::program && getpid() != runtime_pid) return caller;
  if (!RuntimeScope::is_issuing_thread()) {
    if (caller.scope != files::Scope::program) return caller;
    caller.oldest_task_position = detail::Frontend::finished_position;
    caller.seen_position = detail::IssueState::next_position;
    return caller;
  }
  caller.position = frontend->position;
  if (caller.scope != files::Scope::program) return caller;
  caller.can_wait = true;
  if (frontend->is_closed()) return caller;
  caller.position += frontend->get_backend().count_unreleased_positions();
  caller.oldest_task_position = detail::Frontend::finished_position;
  return caller;
}

files::Caller describe_caller() {
  files::Caller caller = describe_code();
  if (!files::UntrackedReads::is_active() || caller.scope == files::Scope::runtime) return caller;
  // The runtime reads as a task of the program would, so it waits for outputs, and leaves no obstacle to a jump.
  return {.scope = files::Scope::task,
          .position = caller.position,
          .oldest_task_position = caller.oldest_task_position,
          .should_omit_outputs = files::UntrackedReads::should_omit_outputs(),
          .is_untracked = true};
}

void wait_for_outputs(int min_milliseconds, bool should_drain) try {
  detail::Frontend& frontend = *hooked_frontend;
  const std::chrono::milliseconds min_duration(min_milliseconds);
  void* const lock_state = release_interpreter_lock();
  if (frontend.is_closed()) {
    frontend.context.clock->sleep_for(min_duration);
  } else {
    frontend.call_backend([&](Backend& backend) {
      // The caller may hold a lock of a library or of an interpreter, which an output's task needs.
      std::optional<StallDetector> detector;
      if (has_new_outputs.exchange(false) && !frontend.context.options.are_outputs_synchronous)
        detector.emplace(files::report_stalled_task);
      backend.wait_for_outputs(min_duration, should_drain);
    });
  }
  acquire_interpreter_lock(lock_state);
  files::report_published_outputs();
} catch (const std::exception&) {
  std::_Exit(1);  // The agent has the message, and an exception cannot pass through the C library.
}

/// A file call under the lock then neither waits for a task that needs it, nor runs one in the middle of the library.
void prepare_library_lock() {
  if (has_outputs && describe_caller().can_wait) wait_for_outputs(0, true);
}

/// A command may wait for its twin on rank 0, whose program may need this node's tasks to get there. With one worker,
/// they run only on this thread.
void prepare_command() {
  const RuntimeOptions& options = hooked_frontend.load()->context.options;
  const bool should_drain = has_outputs && options.worker_count == 1 && options.node_count > 1;
  // Any of those tasks may need a lock that the caller holds.
  std::optional<StallDetector> detector;
  if (should_drain && !options.are_launches_synchronous) detector.emplace(files::report_stalled_command);
  wait_for_outputs(0, should_drain);
}

bool is_in_task() { return active_task.type != nullptr; }

const void* get_thread() { return &active_task; }

files::Caller describe_thread(const void* thread) {
  const auto position = find_task_position(static_cast<const ActiveTask*>(thread));
  if (!position) return {};
  const auto [first_position, last_position] = find_task_position_range(*position);
  return {.scope = files::Scope::task,
          .position = *position,
          .oldest_task_position = detail::Frontend::finished_position,
          .running_positions = {first_position, last_position}};
}

bool wait_for_running_tasks(std::uint64_t end_position, bool have_tasks_threads) {
  using namespace std::chrono_literals;
  const InterpreterLockRelease release;
  const RuntimeScope scope(RuntimeScope::other_thread);
  std::vector<std::uint64_t> awaited = list_task_positions();
  for (const auto start_time = std::chrono::steady_clock::now();;) {
    const std::vector<std::uint64_t> running = list_task_positions();
    std::erase_if(awaited, [&](std::uint64_t position) {
      return position >= end_position || std::ranges::count(running, position) == 0;
    });
    if (awaited.empty()) return true;
    // A task that polls for this thread's result never waits for a lock. One with a thread may wait for that instead.
    const auto duration = std::chrono::steady_clock::now() - start_time;
    if (duration > 30s || (duration > (have_tasks_threads ? 10s : 2s) && !list_blocked_tasks().empty())) return false;
    std::this_thread::sleep_for(duration / 8 < 20ms ? duration / 8 + 20us : 20ms);
  }
}

constexpr files::RuntimeHooks hooks{
    describe_caller,      [](int min_milliseconds) { wait_for_outputs(min_milliseconds, false); },
    is_in_task,           get_thread,
    describe_thread,      wait_for_running_tasks,
    register_task_thread, prepare_command};

}  // namespace

bool install_file_hooks() {
  runtime_pid = getpid();
  if (files::set_runtime_hooks(hooks)) {
    set_library_lock_hook(prepare_library_lock);
    return true;
  }
  if (files::has_root_directory(std::getenv(files::direct_paths_variable))) return false;
  fmt::print(stderr,
             "reprise: {} is not active, so every node and every recovery would repeat the file operations of code "
             "outside tasks. Start reprise inside the program's container, or set {}=/ if a repeat is harmless\n",
             files::preload_library_name, files::direct_paths_variable);
  std::_Exit(1);
}

InterpreterLockRelease::InterpreterLockRelease() : lock_state_(release_interpreter_lock()) {}
InterpreterLockRelease::~InterpreterLockRelease() { acquire_interpreter_lock(lock_state_); }

void set_hooked_frontend(detail::Frontend* frontend) { hooked_frontend = frontend; }

void detail::set_interpreter_lock(void* (*release_lock)(), void (*acquire_lock)(void*)) {
  release_interpreter_lock = release_lock;
  acquire_interpreter_lock = acquire_lock;
}

void detail::report_buffered_write(void* file, int (*get_descriptor)(void*)) {
  if (is_in_task()) files::report_task_write(get_descriptor(file));
}

void detail::IssueState::declare_output(const TaskType& task, std::string_view path, std::uint64_t point_count,
                                        bool is_predicated) {
  if (active_task.type != nullptr) return;
  has_outputs = has_new_outputs = true;
  using enum files::PathDeclaration::Kind;
  const files::PathDeclaration::Kind store_kind = is_append_task(task) ? history : output_store;
  resolved_output_path = files::declare_output(path, point_count,
                                               task.is_internal ? store_kind
                                               : is_predicated  ? predicated_output_file
                                                                : output_file);
}

std::string_view detail::IssueState::rebase_output_path(std::string_view path) {
  thread_local std::string result;
  if (resolved_output_path.empty()) return result = rebase_path(path);
  return result = files::shorten_resolved_path(path, resolved_output_path);
}

}  // namespace reprise
