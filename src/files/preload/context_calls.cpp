// The functions that change what a task inherits from its process: the environment, the umask and the working
// directory. If a task uses one that has changed since its launch, the run restarts with synchronous launches.
#include <pthread.h>
#include <sys/auxv.h>
#include <sys/stat.h>

#include <cstdlib>

#include "files/preload/server_calls.hpp"

using namespace reprise::files;

namespace {

/// By the hash of a variable's name: the latest position at which it has changed while tasks were unfinished.
std::array<std::atomic<std::uint64_t>, change_index_count> variable_positions;
std::atomic<std::uint64_t> last_variable_position;  ///< Their maximum.
pthread_mutex_t variable_mutex = PTHREAD_MUTEX_INITIALIZER;

[[gnu::constructor]] void register_fork_handlers() {
  pthread_atfork(lock_variables, unlock_variables, unlock_variables);
}

/// `text` is a name or an assignment.
std::atomic<std::uint64_t>& get_variable_position(const char* text) {
  return variable_positions[hash_text({text, std::strcspn(text, "=")}) % variable_positions.size()];
}

char* find_value(std::string_view name) {
  for (char** assignment = environ; assignment != nullptr && *assignment != nullptr; ++assignment) {
    if (std::strncmp(*assignment, name.data(), name.size()) == 0 && (*assignment)[name.size()] == '=')
      return *assignment + name.size() + 1;
  }
  return nullptr;
}

/// Returns `change()`, which changes the variable that `text` starts with, or with null all of them.
template <class Change>
int change_variable(const char* text, const Change& change) {
  Caller caller = is_intercepting() ? describe_caller() : Caller{};
  const bool is_other_thread = caller.scope == Scope::program && caller.seen_position != 0;
  if (!caller.can_wait && !is_other_thread) return change();
  if (is_other_thread) caller.position = caller.seen_position;
  lock_variables();
  if (caller.has_unfinished_tasks()) {
    last_variable_position = caller.position;
    if (text != nullptr) get_variable_position(text) = caller.position;
    if (text == nullptr) std::fill(variable_positions.begin(), variable_positions.end(), caller.position);
  }
  const int result = change();
  unlock_variables();
  return result;
}

/// The caller has read `name`, whose last change was at `position`. Any thread but the issuing one may work for a task.
void check_variable(const char* name, std::uint64_t position) {
  if (position == 0) return;
  const Caller caller = describe_caller();
  const auto [first_position, last_position] = caller.running_positions;
  const std::uint64_t task_position = first_position < last_position ? first_position
                                      : caller.seen_position != 0    ? caller.oldest_task_position
                                                                     : caller.position;
  if (task_position < position) const ServerCall reply(Operation::check_variable, {AT_FDCWD, name}, 0, position);
}

}  // namespace

void reprise::files::lock_variables() { pthread_mutex_lock(&variable_mutex); }
void reprise::files::unlock_variables() { pthread_mutex_unlock(&variable_mutex); }

void reprise::files::check_environment() { check_variable("environ", last_variable_position); }

void reprise::files::prepare_context_change(ContextPart part) {
  if (!is_intercepting()) return;
  if (const Caller caller = describe_caller(); caller.scope == Scope::task || caller.has_unfinished_tasks())
    const ServerCall reply(Operation::prepare_context_change, {AT_FDCWD, "."}, static_cast<int>(part));
}

void reprise::files::check_child_process() {
  const Caller caller = describe_caller();
  if (caller.seen_position <= caller.oldest_task_position) return;
  const ServerCall reply(Operation::check_child_process, {AT_FDCWD, "."}, 0, last_variable_position);
}

extern "C" {

// An allocator may call this while dlsym() allocates, so it does not use the C library's definition.
char* getenv(const char* name) noexcept {
  if (*name == '\0') return nullptr;
  const bool is_concurrent = is_runtime_thread() || is_in_task();
  if (is_concurrent) lock_variables();
  char* value = find_value(name);
  if (is_concurrent) unlock_variables();
  check_variable(name, get_variable_position(name));
  return value;
}

char* secure_getenv(const char* name) noexcept { return getauxval(AT_SECURE) == 0 ? getenv(name) : nullptr; }

int setenv(const char* name, const char* value, int should_replace) noexcept {
  return change_variable(name, [&] { return REPRISE_NEXT(setenv)(name, value, should_replace); });
}

int unsetenv(const char* name) noexcept {
  return change_variable(name, [&] { return REPRISE_NEXT(unsetenv)(name); });
}

int putenv(char* assignment) noexcept {
  return change_variable(assignment, [&] { return REPRISE_NEXT(putenv)(assignment); });
}

int clearenv() noexcept { return change_variable(nullptr, REPRISE_NEXT(clearenv)); }

mode_t umask(mode_t mask) noexcept {
  prepare_context_change(ContextPart::umask);
  if (!is_in_task()) wait_for_task_creations();
  return REPRISE_NEXT(umask)(mask);
}

int fchdir(int descriptor) noexcept {
  prepare_context_change(ContextPart::directory);
  return REPRISE_NEXT(fchdir)(descriptor);
}
}
