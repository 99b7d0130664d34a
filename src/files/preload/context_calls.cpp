// The functions that change what a task inherits from its process. A task keeps the values of its launch: the server
// records the working directory and the umask, and this file the environment.
#include <pthread.h>
#include <sys/auxv.h>
#include <sys/stat.h>

#include <cstdlib>

#include "files/preload/server_calls.hpp"

using namespace reprise::files;

namespace {

/// What the tasks before `end_position` see of one variable. The name follows it in memory.
struct EarlierVariable {
  EarlierVariable* older;
  std::uint64_t end_position;
  char* assignment;  ///< Null if the variable was not set. The C library never frees it.

  char* get_name() { return reinterpret_cast<char*>(this + 1); }
};

EarlierVariable* newest_variable = nullptr;
std::atomic<std::uint64_t> last_variable_position;  ///< The highest EarlierVariable::end_position so far.
pthread_mutex_t variable_mutex = PTHREAD_MUTEX_INITIALIZER;

void lock_variables() { pthread_mutex_lock(&variable_mutex); }
void unlock_variables() { pthread_mutex_unlock(&variable_mutex); }

[[gnu::constructor]] void register_fork_handlers() {
  pthread_atfork(lock_variables, unlock_variables, unlock_variables);
}

std::string_view get_name(const char* assignment) { return {assignment, std::strcspn(assignment, "=")}; }

char* find_assignment(std::string_view name) {
  for (char** assignment = environ; assignment != nullptr && *assignment != nullptr; ++assignment) {
    if (std::strncmp(*assignment, name.data(), name.size()) == 0 && (*assignment)[name.size()] == '=')
      return *assignment;
  }
  return nullptr;
}

/// Precedes a change of the variable that `text` starts with. The variables must be locked.
void keep_variable(const char* text, const Caller& caller) {
  if (text == nullptr) return;
  const std::string_view name = get_name(text);
  if (caller.has_unfinished_tasks()) {
    auto* variable = static_cast<EarlierVariable*>(std::calloc(1, sizeof(EarlierVariable) + name.size() + 1));
    if (variable == nullptr) std::abort();
    *variable = {newest_variable, caller.position, find_assignment(name)};
    std::memcpy(variable->get_name(), name.data(), name.size());
    newest_variable = variable;
    last_variable_position = caller.position;
  }
  EarlierVariable** link = &newest_variable;
  while (*link != nullptr && (*link)->end_position > caller.oldest_task_position) link = &(*link)->older;
  while (*link != nullptr) std::free(std::exchange(*link, (*link)->older));
}

/// Returns `change()`, which changes the variable that `text` starts with, or with null all of them.
template <class Change>
int change_variable(const char* text, const Change& change) {
  Caller caller = is_intercepting() ? describe_caller() : Caller{};
  const bool is_other_thread = caller.scope == Scope::program && caller.seen_position != 0;
  if (!caller.can_wait && !is_other_thread) return change();
  if (is_other_thread) caller.position = caller.seen_position;
  lock_variables();  // The C library may move the array that a task is reading.
  keep_variable(text, caller);
  for (char** assignment = environ; text == nullptr && assignment != nullptr && *assignment != nullptr; ++assignment)
    keep_variable(*assignment, caller);
  const int result = change();
  unlock_variables();
  return result;
}

/// For a task. Calls `read`, and then `visit` for the variables that have changed since its launch, the newest first.
template <class Read, class Visit>
void read_launch_variables(const Read& read, const Visit& visit) {
  const std::uint64_t position = describe_caller().position;
  lock_variables();
  read();
  for (EarlierVariable* variable = newest_variable; variable != nullptr && variable->end_position > position;
       variable = variable->older) {
    visit(*variable);
  }
  unlock_variables();
}

/// A thread that runs no task itself may work for any. Returns when all of those would get the same value of `name`.
void check_variable(const char* name) {
  if (last_variable_position == 0) return;
  const Caller caller = describe_caller();
  const bool is_shared = caller.running_positions.first < caller.running_positions.last;
  if (!is_shared && caller.seen_position == 0) return;
  const PositionRange range =
      is_shared ? caller.running_positions : PositionRange{caller.oldest_task_position, max_position};
  std::uint64_t position = 0;
  lock_variables();
  for (EarlierVariable* variable = newest_variable; variable != nullptr && position == 0; variable = variable->older) {
    if (variable->end_position <= range.last && std::strcmp(variable->get_name(), name) == 0)
      position = variable->end_position;
  }
  unlock_variables();
  if (position > range.first) const ServerCall reply(Operation::check_variable, {AT_FDCWD, name}, 0, position);
}

}  // namespace

std::size_t reprise::files::count_launch_variables() {
  constexpr std::size_t later_count = 64;  // The program may change more before copy_launch_variables().
  std::size_t count = 0;
  const auto count_present = [&] {
    while (environ != nullptr && environ[count] != nullptr) ++count;
  };
  read_launch_variables(count_present, [&](EarlierVariable&) { ++count; });
  return count + later_count;
}

std::size_t reprise::files::copy_launch_variables(const char** variables, std::size_t capacity) {
  std::size_t count = 0;
  const auto copy_present = [&] {
    for (; environ != nullptr && environ[count] != nullptr && count < capacity; ++count)
      variables[count] = environ[count];
  };
  read_launch_variables(copy_present, [&](EarlierVariable& variable) {
    count = std::remove_if(variables, variables + count,
                           [&](const char* assignment) { return get_name(assignment) == variable.get_name(); }) -
            variables;
    if (variable.assignment != nullptr && count < capacity) variables[count++] = variable.assignment;
  });
  return count;
}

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
  check_variable(name);
  char* assignment = nullptr;
  const auto find_present = [&] { assignment = *name != '\0' ? find_assignment(name) : nullptr; };
  if (is_in_task()) {
    read_launch_variables(find_present, [&](EarlierVariable& variable) {
      if (std::strcmp(variable.get_name(), name) == 0) assignment = variable.assignment;
    });
  } else {
    find_present();
  }
  return assignment != nullptr ? assignment + std::strlen(name) + 1 : nullptr;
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
  if (const std::optional<int> result = is_in_task() ? enter_task_directory(descriptor) : std::nullopt) return *result;
  prepare_context_change(ContextPart::directory);
  return REPRISE_NEXT(fchdir)(descriptor);
}
}
