// The functions that start a thread or a process, or load code. A new thread or process inherits its creator's scope,
// and a process keeps this library even if it gets another environment.
#include <alloca.h>
#include <gnu/lib-names.h>
#include <pthread.h>
#include <spawn.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/wait.h>

#include <charconv>
#include <cstdarg>
#include <cstdio>
#include <cstdlib>

#include "files/preload/descriptor_kinds.hpp"
#include "files/preload/libc_symbols.hpp"
#include "files/preload/spawn_actions.hpp"
#include "files/preload/task_commands.hpp"
#include "files/preload/wrapper_process.hpp"
#include "identity/unload_hook.hpp"

extern "C" {
reprise::GeneratedLibraryHook reprise_generated_library_hook = nullptr;
}

using namespace reprise::files;

namespace {

constexpr const char* preload_variable = "LD_PRELOAD";

const char* library_path = preload_library_name;

[[gnu::constructor]] void find_library_path() {
  if (Dl_info information; dladdr(&library_path, &information) != 0) library_path = information.dli_fname;
}

std::size_t count_strings(char* const* strings) {
  std::size_t count = 0;
  while (strings != nullptr && strings[count] != nullptr) ++count;
  return count;
}

/// Returns null unless `assignment` is "`name`=VALUE".
const char* get_value(const char* assignment, std::string_view name) {
  return std::strncmp(assignment, name.data(), name.size()) == 0 && assignment[name.size()] == '='
             ? assignment + name.size() + 1
             : nullptr;
}

/// "NAME=VALUE" of `task_process_variable`.
std::array<char, 96> format_task_assignment() {
  std::array<char, 96> assignment{};
  const Caller caller = describe_caller();
  char* end = stpcpy(stpcpy(assignment.data(), task_process_variable), "=");
  for (const std::uint64_t position : {caller.position, caller.running_positions.first, caller.running_positions.last})
    end = stpcpy(std::to_chars(end, &assignment.back() - 1, position).ptr, " ");
  return assignment;
}

/// The C library would search PATH among the real files. Returns null unless the view has such an executable.
const char* search_executable(const char* name, std::array<char, PATH_MAX>& buffer) {
  if (std::strchr(name, '/') != nullptr) return name;
  for (const char* directory = std::getenv("PATH"); directory != nullptr;) {
    const std::size_t length = std::strcspn(directory, ":");
    if (length + std::strlen(name) + 3 > buffer.size()) break;
    stpcpy(stpcpy(std::copy_n(directory, length, buffer.data()), length == 0 ? "./" : "/"), name);
    const ServerCall reply(Operation::locate, {AT_FDCWD, buffer.data()});
    struct stat status {};
    if (reply.error == 0 && syscall(SYS_newfstatat, AT_FDCWD, reply.get_path(), &status, 0) == 0 &&
        S_ISREG(status.st_mode) && syscall(SYS_faccessat, AT_FDCWD, reply.get_path(), X_OK) == 0) {
      return buffer.data();
    }
    directory = directory[length] != '\0' ? directory + length + 1 : nullptr;
  }
  return nullptr;
}

/// The "#!" line of a script, split as the kernel splits it.
struct InterpreterLine {
  std::array<char, 256> text{};
  char* interpreter = nullptr;  ///< Null if the file is not an executable script.
  char* option = nullptr;       ///< May be empty.

  explicit InterpreterLine(const char* location) {
    if (syscall(SYS_faccessat, AT_FDCWD, location, X_OK) != 0) return;
    const long descriptor = syscall(SYS_openat, AT_FDCWD, location, O_RDONLY | O_CLOEXEC | O_NONBLOCK);
    syscall(SYS_read, descriptor, text.data(), text.size() - 1);
    syscall(SYS_close, descriptor);
    if (text[0] != '#' || text[1] != '!') return;
    std::size_t length = std::strcspn(text.data(), "\n");
    while (text[length - 1] == ' ' || text[length - 1] == '\t') --length;
    text[length] = '\0';
    interpreter = &text[2] + std::strspn(&text[2], " \t");
    char* end = interpreter + std::strcspn(interpreter, " \t");
    option = end + std::strspn(end, " \t");
    *end = '\0';
  }
};

/// Records the interpreter that the kernel opens for `location`, which may in turn be a script.
void report_interpreters(const char* location, int depth = 0) {
  constexpr int max_depth = 5;  // The kernel's limit.
  const InterpreterLine line(location);
  if (line.interpreter == nullptr || depth == max_depth) return;
  report_interpreters(ServerCall(Operation::locate, {AT_FDCWD, line.interpreter}, R_OK).get_path(), depth + 1);
}

/// Starts the view's file `path`. A script gets that path as $0, even if its content is in a private copy.
template <class Start>
int start_executable(const char* path, char* const* arguments, char* const* variables, const Start& start) {
  const ServerCall reply(Operation::locate, {AT_FDCWD, path}, X_OK);
  report_interpreters(reply.get_path());
  if (reply.get_path() == path) return start(path, arguments, variables);
  const InterpreterLine line(reply.get_path());
  const std::size_t argument_count = count_strings(arguments);
  if (line.interpreter == nullptr || argument_count == 0) return start(reply.get_path(), arguments, variables);
  auto** const new_arguments = static_cast<char**>(alloca((argument_count + 3) * sizeof(char*)));
  char** end = new_arguments;
  *end++ = line.interpreter;
  if (*line.option != '\0') *end++ = line.option;
  *end++ = const_cast<char*>(path);
  std::copy_n(arguments + 1, argument_count, end);
  return start(ServerCall(Operation::locate, {AT_FDCWD, line.interpreter}).get_path(), new_arguments, variables);
}

/// Returns `start(path, arguments, variables)`, for the executable in the view and with the variables of this library.
template <class Start>
int start_program(const char* path, bool is_searched, char* const* arguments, char* const* variables,
                  const Start& start) {
  if (!is_intercepting()) return start(path, arguments, variables);
  refuse_container(count_strings(arguments) != 0 ? arguments[0] : path);
  share_inherited_descriptors();
  const bool is_inherited = is_in_task() && variables == environ;
  if (is_inherited) lock_variables();
  if (is_inherited) variables = environ;
  const std::size_t variable_count = count_strings(variables);
  auto** const new_variables = static_cast<const char**>(alloca((variable_count + 4) * sizeof(char*)));
  std::copy_n(variables, variable_count, new_variables);
  if (is_inherited) unlock_variables();
  if (is_inherited) check_environment();
  const char** end = new_variables;
  const char* libraries = "";
  bool has_server = false;
  for (std::size_t index = 0; index < variable_count; ++index) {
    has_server |= get_value(new_variables[index], server_variable) != nullptr;
    if (const char* value = get_value(new_variables[index], preload_variable)) {
      libraries = value;
    } else {
      *end++ = new_variables[index];
    }
  }
  auto* preload = static_cast<char*>(alloca(std::strlen(libraries) + std::strlen(library_path) + 16));
  char* preload_end = stpcpy(stpcpy(stpcpy(preload, preload_variable), "="), libraries);
  if (std::strstr(libraries, preload_library_name) == nullptr) stpcpy(stpcpy(preload_end, ":"), library_path);
  *end++ = preload;
  if (!has_server) *end++ = get_server_assignment();
  const auto task_assignment = format_task_assignment();
  if (describe_caller().scope == Scope::task) *end++ = task_assignment.data();
  *end = nullptr;

  std::array<char, PATH_MAX> found_path{};
  const char* file = is_searched ? search_executable(path, found_path) : path;
  const auto* environment = const_cast<char* const*>(new_variables);
  return file == nullptr ? start(path, arguments, environment) : start_executable(file, arguments, environment, start);
}

/// Appends `text` as one word of the shell, which takes at most 4 times its length and 2 bytes.
char* append_quoted(char* end, const char* text) {
  *end++ = '\'';
  for (; *text != '\0'; ++text) {
    if (*text == '\'') end = stpcpy(end, "'\\'");
    *end++ = *text;
  }
  return stpcpy(end, "'");
}

/// Returns `run(command)`. The shell of system() and popen() is started by calls that cannot be interposed, so another
/// shell gives it the variables of this library if it would lack one.
template <class Run>
auto run_shell_command(const char* command, const Run& run) {
  prepare_child_process();
  if (command == nullptr || !is_intercepting()) return run(command);
  refuse_container(command);
  const char* libraries = std::getenv(preload_variable);
  const bool has_library = libraries != nullptr && std::strstr(libraries, preload_library_name) != nullptr;
  const char* server = std::getenv(server_variable);
  const bool has_server = server != nullptr && *server != '\0';
  if (has_library && has_server) return run(command);
  auto* text = static_cast<char*>(std::malloc(4 * (std::strlen(command) + std::strlen(library_path)) + 320));
  if (text == nullptr) std::abort();
  char* end = text;
  if (!has_server) end = stpcpy(stpcpy(end, get_server_assignment()), " ");
  if (!has_library) end = stpcpy(append_quoted(stpcpy(end, "LD_PRELOAD=$LD_PRELOAD:"), library_path), " ");
  stpcpy(append_quoted(stpcpy(end, "exec /bin/sh -c "), command), " sh");
  const auto result = run(text);
  std::free(text);
  return result;
}

/// Returns the result of `spawn`, which is posix_spawn() or posix_spawnp().
int spawn_program(decltype(&posix_spawn) spawn, bool is_searched, pid_t* pid, const char* path,
                  const posix_spawn_file_actions_t* actions, const posix_spawnattr_t* attributes,
                  char* const* arguments, char* const* variables) {
  prepare_child_process();
  const SpawnActions real_actions(actions);
  if (real_actions.get_error() != 0) return real_actions.get_error();
  // A relative path starts in the child's working directory.
  const bool has_moved =
      real_actions.get_directory() != AT_FDCWD && (!is_searched || std::strchr(path, '/') != nullptr);
  const ServerCall absolute(Operation::get_working_directory, {real_actions.get_directory(), has_moved ? path : ""});
  return start_program(has_moved ? absolute.get_path() : path, is_searched, arguments, variables,
                       [&](const char* file, auto... lists) {
                         return spawn(pid, file, real_actions.get_actions(), attributes, lists...);
                       });
}

/// Returns `execute(arguments)`. Afterwards, `list` is past the null pointer that ends the arguments.
template <class Execute>
int execute_argument_list(const char* first_argument, va_list& list, const Execute& execute) {
  va_list copy;
  va_copy(copy, list);
  std::size_t argument_count = 1;
  while (va_arg(copy, char*) != nullptr) ++argument_count;
  va_end(copy);
  auto** const arguments = static_cast<char**>(alloca((argument_count + 1) * sizeof(char*)));
  arguments[0] = const_cast<char*>(first_argument);
  for (std::size_t index = 1; index <= argument_count; ++index) arguments[index] = va_arg(list, char*);
  return execute(arguments);
}

/// Returns `wait_status`, which is the result of system() or pclose().
int finish_shell_command(int wait_status) {
  if (wait_status != -1) report_child_status(0, wait_status);
  follow_replacements_of_child();
  return wait_status;
}

/// Whether a handler of SIGCHLD could reap a child as soon as a wait with `flags` has found it.
bool may_handler_reap_child(int flags) {
  sigset_t blocked_signals;
  pthread_sigmask(SIG_BLOCK, nullptr, &blocked_signals);
  struct sigaction action {};
  sigaction(SIGCHLD, nullptr, &action);
  return (flags & WNOHANG) == 0 && sigismember(&blocked_signals, SIGCHLD) == 0 && action.sa_handler != SIG_DFL;
}

/// Like wait4(), but lets the agent see a killed child before it is reaped. A parent that is descheduled between
/// reaping and reporting it would leave no trace of the kill, while the rest of a pipeline prints a partial result.
pid_t wait_for_child(pid_t selector, int* status, int flags, rusage* usage) {
  if (get_agent_pid() == 0 || may_handler_reap_child(flags)) return REPRISE_NEXT(wait4)(selector, status, flags, usage);
  const idtype_t type = selector == -1 ? P_ALL : (selector > 0 ? P_PID : P_PGID);
  const auto id = static_cast<id_t>(selector == 0 ? getpgrp() : std::abs(selector));
  while (true) {
    siginfo_t child{};
    if (REPRISE_NEXT(waitid)(type, id, &child, flags | WEXITED | WNOWAIT) != 0) return -1;
    if (child.si_pid == 0) return 0;
    if (child.si_code == CLD_KILLED && child.si_status == SIGKILL)
      call_agent({reprise::AgentRequest::Kind::abandon_children});
    // Another thread may have reaped it.
    if (const pid_t pid = REPRISE_NEXT(wait4)(child.si_pid, status, flags | WNOHANG, usage); pid > 0) return pid;
  }
}

pid_t reap_child(pid_t selector, int* status, int flags, rusage* usage) {
  int own_status = 0;
  const pid_t pid = wait_for_child(selector, &own_status, flags, usage);
  if (pid > 0) report_child_status(pid, own_status);
  if (pid > 0 && status != nullptr) *status = own_status;
  follow_replacements_of_child();
  return pid;
}

struct ThreadStart {
  void* (*function)(void*);
  void* argument;
  ThreadOrigin origin;
};

void* run_thread(void* memory) {
  const ThreadStart start = *static_cast<ThreadStart*>(memory);
  std::free(memory);
  set_thread_origin(start.origin);
  if (start.origin.scope != Scope::task || start.origin.is_team_member) return start.function(start.argument);
  ++task_thread_count;
  void* result = start.function(start.argument);
  --task_thread_count;
  return result;
}

/// The result is valid until the thread's next call.
[[gnu::noinline]] const char* locate_library(const char* path, int flags) {
  [[gnu::tls_model("initial-exec")]] static thread_local char* located_path = nullptr;
  if (path == nullptr) return path;
  if (((flags & RTLD_DEEPBIND) != 0 || std::string_view(path).ends_with(LIBC_SO)) && is_intercepting())
    redirect_libc_symbols();
  if (std::strchr(path, '/') == nullptr) return path;
  const ServerCall reply(Operation::locate, {AT_FDCWD, path});
  // The reply's value tells whether the run has written the file. A path in /proc names a descriptor, as of a memfd.
  const bool is_generated = reply.value != 0 || std::string_view(path).starts_with("/proc/");
  if (const auto hook = reprise_generated_library_hook.load(); hook != nullptr && is_generated) hook(reply.get_path());
  if (reply.get_path() == path) return path;
  std::free(std::exchange(located_path, strdup(reply.get_path())));
  return located_path;
}

}  // namespace

extern "C" {

int pthread_create(pthread_t* thread, const pthread_attr_t* attributes, void* (*function)(void*),
                   void* argument) noexcept {
  const ThreadOrigin origin = describe_new_thread(
      is_intercepting() && is_in_library(reinterpret_cast<void*>(function), {"/libgomp", "/libomp", "/libiomp"}));
  if (origin.scope == Scope::program && origin.owner == nullptr)
    return REPRISE_NEXT(pthread_create)(thread, attributes, function, argument);
  auto* start = static_cast<ThreadStart*>(std::malloc(sizeof(ThreadStart)));
  if (start == nullptr) return EAGAIN;
  *start = {function, argument, origin};
  const int error = REPRISE_NEXT(pthread_create)(thread, attributes, run_thread, start);
  if (error != 0) std::free(start);
  return error;
}

pid_t fork() noexcept {
  prepare_forked_descriptors();
  prepare_child_process();
  return REPRISE_NEXT(fork)();
}

#ifdef __x86_64__
[[gnu::visibility("hidden"), gnu::used]] void* reprise_prepare_vfork() {
  prepare_forked_descriptors();
  prepare_child_process();
  return reinterpret_cast<void*>(REPRISE_NEXT(vfork));
}
// The child returns on its parent's stack, so vfork() must have no frame here.
asm(R"(
  .pushsection .text
  .globl vfork
  .type vfork, @function
vfork:
  push %rax
  call reprise_prepare_vfork
  pop %rcx
  jmp *%rax
  .popsection
)");
#endif

int system(const char* command) {
  if (command != nullptr && is_intercepting() && is_in_task()) return run_task_command(command);
  return finish_shell_command(run_shell_command(command, REPRISE_NEXT(system)));
}
int pclose(FILE* stream) {
  if (const std::optional<int> status = close_task_command(stream)) return *status;
  return finish_shell_command(REPRISE_NEXT(pclose)(stream));
}
pid_t wait(int* status) { return reap_child(-1, status, 0, nullptr); }
pid_t waitpid(pid_t pid, int* status, int flags) { return reap_child(pid, status, flags, nullptr); }
int waitid(idtype_t type, id_t id, siginfo_t* status, int flags) {
  const int result = REPRISE_NEXT(waitid)(type, id, status, flags);
  if (result == 0 && status != nullptr && status->si_pid != 0 && status->si_code <= CLD_DUMPED) {
    report_child_status(status->si_pid,
                        status->si_code == CLD_EXITED ? W_EXITCODE(status->si_status, 0) : status->si_status);
  }
  follow_replacements_of_child();
  return result;
}
pid_t wait3(int* status, int flags, rusage* usage) noexcept { return reap_child(-1, status, flags, usage); }
pid_t wait4(pid_t pid, int* status, int flags, rusage* usage) noexcept { return reap_child(pid, status, flags, usage); }

FILE* popen(const char* command, const char* mode) {
  if (is_intercepting() && is_in_task()) return open_task_command(command, mode);
  return run_shell_command(command, [&](const char* text) { return REPRISE_NEXT(popen)(text, mode); });
}

int posix_spawn(pid_t* pid, const char* path, const posix_spawn_file_actions_t* actions,
                const posix_spawnattr_t* attributes, char* const arguments[], char* const variables[]) {
  return spawn_program(REPRISE_NEXT(posix_spawn), false, pid, path, actions, attributes, arguments, variables);
}

int posix_spawnp(pid_t* pid, const char* path, const posix_spawn_file_actions_t* actions,
                 const posix_spawnattr_t* attributes, char* const arguments[], char* const variables[]) {
  return spawn_program(REPRISE_NEXT(posix_spawnp), true, pid, path, actions, attributes, arguments, variables);
}

int execve(const char* path, char* const arguments[], char* const variables[]) noexcept {
  return start_program(path, false, arguments, variables, REPRISE_NEXT(execve));
}

int execvpe(const char* path, char* const arguments[], char* const variables[]) noexcept {
  return start_program(path, true, arguments, variables, REPRISE_NEXT(execvpe));
}

int execveat(int directory, const char* path, char* const arguments[], char* const variables[], int flags) noexcept {
  const ServerCall absolute(Operation::get_working_directory, {directory, path});
  return start_program(absolute.get_path(), false, arguments, variables, [&](const char* file, auto... lists) {
    return static_cast<int>(syscall(SYS_execveat, directory, file, lists..., flags));
  });
}

int fexecve(int descriptor, char* const arguments[], char* const variables[]) noexcept {
  return execveat(descriptor, "", arguments, variables, AT_EMPTY_PATH);
}

int execv(const char* path, char* const arguments[]) noexcept { return execve(path, arguments, environ); }
int execvp(const char* path, char* const arguments[]) noexcept { return execvpe(path, arguments, environ); }

int execl(const char* path, const char* argument, ...) noexcept {
  va_list list;
  va_start(list, argument);
  const int result = execute_argument_list(argument, list, [&](char** arguments) { return execv(path, arguments); });
  va_end(list);
  return result;
}

int execlp(const char* path, const char* argument, ...) noexcept {
  va_list list;
  va_start(list, argument);
  const int result = execute_argument_list(argument, list, [&](char** arguments) { return execvp(path, arguments); });
  va_end(list);
  return result;
}

int execle(const char* path, const char* argument, ...) noexcept {
  va_list list;
  va_start(list, argument);
  const int result = execute_argument_list(
      argument, list, [&](char** arguments) { return execve(path, arguments, va_arg(list, char* const*)); });
  va_end(list);
  return result;
}

// The C library takes the search path from the return address, so this must be a tail call.
void* dlopen(const char* path, int flags) noexcept { return REPRISE_NEXT(dlopen)(locate_library(path, flags), flags); }
}
