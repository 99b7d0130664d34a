// The start and the end of a run that C or Fortran code takes part in.
#include <fmt/format.h>
#include <fnmatch.h>

#include <algorithm>
#include <cstdio>
#include <cstdlib>

#include "c/api_call.hpp"
#include "c/process_exit.hpp"
#include "c/python_support.hpp"
#include "identity/program_identity.hpp"
#include "runtime/forked_child.hpp"
#include "runtime/task_order.hpp"

namespace reprise {
namespace bindings {

BindingState* binding_state = nullptr;

namespace {

SharedRuntime* owned_runtime = nullptr;  ///< Set if reprise_initialize() created it.

std::string format_site(CallSite site) {
  return site.line == 0 ? site.file : fmt::format("{}:{}", site.file, site.line);
}

bool mentions_index(const std::string& message) {
  return std::ranges::any_of(std::array{"*access [0-9]*", "*index [0-9]*", "*point [0-9]*"},
                             [&](const char* pattern) { return fnmatch(pattern, message.c_str(), 0) == 0; });
}

void print_error(std::string_view message) {
  // The failure that closed the runtime has already gone to the supervisor, which prints it once for all nodes.
  if (binding_state != nullptr && binding_state->frontend.is_closed() && binding_state->frontend.context.supervisor)
    return;
  fmt::print(stderr, "reprise: {}\n", message);
}

/// Fails the run with `message`. Otherwise finish() would report only that the program ends before the checkpoint.
void fail_fast_forward(const std::string& message) {
  if (binding_state == nullptr || !binding_state->frontend.is_following()) return;
  try {
    binding_state->frontend.call_backend([&](const auto&) { throw Error(message); });
  } catch (const std::exception&) {  // The caller exits.
  }
}

[[noreturn]] void fail_during_exit(std::string_view message) {
  print_error(message);
  std::fflush(nullptr);
  std::_Exit(1);
}

/// Runs during exit(), on the thread that called it.
void check_exiting_thread() {
  if (const RunningTask task = get_running_task(); task.type != nullptr) {
    if (binding_state != nullptr && binding_state->frontend.context.supervisor)
      binding_state->frontend.context.supervisor->report_task_exit();
    fail_during_exit(fmt::format("{} ended the process with STOP or exit()", describe_running_task(task)));
  }
}

void refuse_unfinished_exit() {
  if (is_forked_child()) return;
  check_exiting_thread();
  if (binding_state != nullptr) fail_during_exit("a thread other than the one that issues tasks called STOP or exit()");
}

/// exit() destroys thread-local objects before static ones, so tasks can still use the static objects of libraries.
struct ExitFinisher {
  ExitFinisher() = default;
  ExitFinisher(const ExitFinisher&) = delete;
  ExitFinisher& operator=(const ExitFinisher&) = delete;
  ~ExitFinisher() { reprise_finish_at_exit(); }
};

}  // namespace

void throw_unavailable_runtime() {
  if (active_task.type != nullptr) throw UsageError("a task must not call the runtime");
  throw UsageError(
      "there is no runtime: the call must come between reprise_initialize and reprise_finish, or while a C++ main "
      "program holds a reprise::SharedRuntime");
}

void report_current_error(std::string_view operation) {
  std::string message;
  try {
    throw;
  } catch (const UsageError& error) {
    message = fmt::format("{} at {}: {}", operation, format_site(find_external_call_site()), error.what());
  } catch (const std::exception& error) {
    message = error.what();
    // The runtime numbers these from 0, which would mislead a Fortran programmer.
    if (active_task.type == nullptr && !has_task_failed() && mentions_index(message)) message += " (counting from 0)";
  }
  if (active_task.type != nullptr) throw Error(message);
  fail_fast_forward(message);
  print_error(message);
  std::exit(1);
}

}  // namespace bindings

using namespace bindings;

SharedRuntime::SharedRuntime() {
  if (binding_state != nullptr) throw Error("the process already has a SharedRuntime");
  binding_state = new BindingState{*this};
  thread_local const ExitFinisher finisher;
  std::atexit(refuse_unfinished_exit);
}

SharedRuntime::~SharedRuntime() { delete std::exchange(binding_state, nullptr); }

bool SharedRuntime::has_instance() { return binding_state != nullptr; }

SharedRuntime& SharedRuntime::get_instance() { return get_binding_state().runtime; }

}  // namespace reprise

using namespace reprise::bindings;

void reprise_initialize() {
  report_errors(__func__, [] {
    if (binding_state != nullptr) throw UsageError("the runtime is already initialized");
    owned_runtime = new reprise::SharedRuntime;
  });
}

void reprise_wait_at_exit() try {
  if (reprise::is_forked_child() || binding_state == nullptr || binding_state->frontend.is_closed() ||
      !reprise::RuntimeScope::is_issuing_thread())
    return;
  binding_state->frontend.call_backend([](reprise::Backend& backend) { backend.wait_for_local_tasks(); });
} catch (const std::exception& error) {
  fail_during_exit(error.what());
}

void reprise_declare_bound_values(const char* task_name, const char* values, std::size_t size) {
  reprise::detail::Frontend& frontend = get_binding_state().frontend;
  if (!frontend.context.identity) return;
  frontend.call_backend([&](const reprise::Backend& backend) {
    frontend.context.identity->add_bound_values(task_name, {values, size},
                                                frontend.position + backend.count_unreleased_positions());
  });
}

void reprise_declare_task_code(const char* task_name, const void* user_data, std::uint64_t key) {
  get_binding_state().frontend.registry.task_code_keys.set_key(reprise::detail::hash_name(task_name), user_data, key);
}

void reprise_check_skipped_bound_values(const reprise::BoundValues::ListValues& list_values) {
  reprise::detail::Frontend& frontend = get_binding_state().frontend;
  if (!frontend.context.identity) return;
  frontend.call_backend([&](const auto&) { frontend.context.identity->check_skipped_bound_values(list_values); });
}

void reprise_record_library_lock(bool is_held) {
  reprise::detail::Frontend::holds_library_lock.store(is_held, std::memory_order_relaxed);
}

bool reprise_is_in_program() {
  return reprise::active_task.type == nullptr && reprise::RuntimeScope::is_issuing_thread();
}

void reprise_require_synchronous_launches(const char* cause) { reprise::require_synchronous_launches(cause); }

void reprise_require_single_worker(const char* cause) { reprise::require_single_worker(cause); }

void reprise_record_python_exception() {
  if (binding_state != nullptr) binding_state->frontend.has_python_exception = true;
}

void reprise_finish_at_exit() {
  if (reprise::is_forked_child()) return;
  check_exiting_thread();
  if (binding_state == nullptr) return;
  try {
    if (!binding_state->frontend.is_closed()) binding_state->runtime.finish();
  } catch (const std::exception& error) {
    fail_during_exit(error.what());
  }
  delete std::exchange(binding_state, nullptr);
  delete std::exchange(owned_runtime, nullptr);
}

void reprise_finish() {
  if (binding_state != nullptr && reprise::is_forked_child()) return;
  call_runtime(__func__, [](BindingState& state, reprise::CallSite) {
    state.runtime.finish();
    delete std::exchange(binding_state, nullptr);
    delete std::exchange(owned_runtime, nullptr);
  });
}
