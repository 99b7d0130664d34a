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

std::atomic<EarlierVariable*> newest_variable;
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

/// Precedes a change of the variable that `text` starts with.
void keep_variable(const char* text) {
  if (text == nullptr || !is_intercepting()) return;
  const Caller caller = describe_caller();
  if (!caller.can_wait) return;
  const std::string_view name = get_name(text);
  lock_variables();
  EarlierVariable* newest = newest_variable;
  if (caller.has_unfinished_tasks()) {
    auto* variable = static_cast<EarlierVariable*>(std::calloc(1, sizeof(EarlierVariable) + name.size() + 1));
    if (variable == nullptr) std::abort();
    *variable = {newest, caller.position, find_assignment(name)};
    std::memcpy(variable->get_name(), name.data(), name.size());
    newest = variable;
  }
  EarlierVariable** link = &newest;
  while (*link != nullptr && (*link)->end_position > caller.oldest_task_position) link = &(*link)->older;
  while (*link != nullptr) std::free(std::exchange(*link, (*link)->older));
  newest_variable = newest;
  unlock_variables();
}

/// Calls `visit` for the variables that have changed since the launch of the calling task, the newest change first.
template <class Visit>
void visit_changed_variables(const Visit& visit) {
  if (newest_variable == nullptr || !is_in_task()) return;
  const std::uint64_t position = describe_caller().position;
  lock_variables();
  for (EarlierVariable* variable = newest_variable; variable != nullptr && variable->end_position > position;
       variable = variable->older) {
    visit(*variable);
  }
  unlock_variables();
}

}  // namespace

std::size_t reprise::files::restore_launch_variables(const char** variables, std::size_t count, std::size_t capacity) {
  visit_changed_variables([&](EarlierVariable& variable) {
    count = std::remove_if(variables, variables + count,
                           [&](const char* assignment) { return get_name(assignment) == variable.get_name(); }) -
            variables;
    if (variable.assignment != nullptr && count < capacity) variables[count++] = variable.assignment;
  });
  return count;
}

std::size_t reprise::files::count_changed_variables() {
  std::size_t count = 0;
  visit_changed_variables([&](EarlierVariable&) { ++count; });
  return count;
}

void reprise::files::prepare_context_change(ContextPart part) {
  if (!is_intercepting()) return;
  if (const Caller caller = describe_caller(); caller.scope == Scope::task || caller.has_unfinished_tasks())
    const ServerCall reply(Operation::prepare_context_change, {AT_FDCWD, "."}, static_cast<int>(part));
}

extern "C" {

// An allocator may call this while dlsym() allocates, so it does not use the C library's definition.
char* getenv(const char* name) noexcept {
  char* assignment = *name != '\0' ? find_assignment(name) : nullptr;
  visit_changed_variables([&](EarlierVariable& variable) {
    if (std::strcmp(variable.get_name(), name) == 0) assignment = variable.assignment;
  });
  return assignment != nullptr ? assignment + std::strlen(name) + 1 : nullptr;
}

char* secure_getenv(const char* name) noexcept { return getauxval(AT_SECURE) == 0 ? getenv(name) : nullptr; }

int setenv(const char* name, const char* value, int should_replace) noexcept {
  keep_variable(name);
  return REPRISE_NEXT(setenv)(name, value, should_replace);
}

int unsetenv(const char* name) noexcept {
  keep_variable(name);
  return REPRISE_NEXT(unsetenv)(name);
}

int putenv(char* assignment) noexcept {
  keep_variable(assignment);
  return REPRISE_NEXT(putenv)(assignment);
}

int clearenv() noexcept {
  for (char** assignment = environ; assignment != nullptr && *assignment != nullptr; ++assignment)
    keep_variable(*assignment);
  return REPRISE_NEXT(clearenv)();
}

mode_t umask(mode_t mask) noexcept {
  prepare_context_change(ContextPart::umask);
  return REPRISE_NEXT(umask)(mask);
}

int fchdir(int descriptor) noexcept {
  prepare_context_change(ContextPart::directory);
  return REPRISE_NEXT(fchdir)(descriptor);
}
}
