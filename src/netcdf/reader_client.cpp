#include "netcdf/reader_client.hpp"

#include <dlfcn.h>
#include <fcntl.h>
#include <fmt/format.h>
#include <spawn.h>
#include <sys/wait.h>

#include <filesystem>
#include <mutex>
#include <nlohmann/json.hpp>
#include <vector>

#include "netcdf/protocol.hpp"
#include "reprise/error.hpp"

namespace reprise::netcdf {
namespace {

/// A reader may be killed while it is idle, and its successors while the machine is short of memory.
constexpr int max_attempt_count = 10;
constexpr timeval suspension_timeout{1, 0};

struct Reader {
  Descriptor socket;
  pid_t pid = 0;  ///< 0 if it has ended at its start.
};

/// The file layer would treat the reader as a child process of the program, and record it as one of the run's inputs.
#define REPRISE_LIBC_FUNCTION(name) reinterpret_cast<decltype(&::name)>(dlsym(RTLD_NEXT, #name))

/// The reader is installed beside libreprise. A test program in the build tree may contain the runtime itself.
std::string find_reader() {
  Dl_info library{};
  dladdr(reinterpret_cast<void*>(&describe_file), &library);
  const std::filesystem::path directory = std::filesystem::path(library.dli_fname).parent_path();
  for (const std::filesystem::path& path : {directory / reader_name, directory / "../lib" / reader_name}) {
    if (syscall(SYS_faccessat, AT_FDCWD, path.c_str(), X_OK) == 0) return path;
  }
  throw Error(fmt::format("{} does not exist, so NetCDF files cannot be read. Build Reprise with libnetcdf",
                          (directory / reader_name).string()));
}

Reader start_reader() {
  std::string path = find_reader();
  std::array<int, 2> ends{-1, -1};
  check_system_call(syscall(SYS_socketpair, AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0, ends.data()), "socketpair");
  Descriptor own_end(ends[0]);
  Descriptor reader_end(ends[1]);
  std::vector<char*> variables;
  for (char** variable = environ; *variable != nullptr; ++variable) {
    const std::string_view text = *variable;
    if (text.starts_with("LD_LIBRARY_PATH=") || text.starts_with("HDF5_PLUGIN_PATH=")) variables.push_back(*variable);
  }
  variables.push_back(nullptr);
  const std::array<char*, 2> arguments{path.data(), nullptr};
  posix_spawn_file_actions_t actions;
  REPRISE_LIBC_FUNCTION(posix_spawn_file_actions_init)(&actions);
  REPRISE_LIBC_FUNCTION(posix_spawn_file_actions_adddup2)(&actions, reader_end.get(), STDIN_FILENO);
  pid_t pid = 0;
  const int error =
      REPRISE_LIBC_FUNCTION(posix_spawn)(&pid, path.c_str(), &actions, nullptr, arguments.data(), variables.data());
  REPRISE_LIBC_FUNCTION(posix_spawn_file_actions_destroy)(&actions);
  if (error != 0) throw Error(fmt::format("cannot start {}: {}", path, std::generic_category().message(error)));
  // That process forks the reader and exits, so the program has no further child.
  int status = 0;
  while (TEMP_FAILURE_RETRY(syscall(SYS_wait4, pid, &status, WUNTRACED, nullptr)) == pid && WIFSTOPPED(status))
    syscall(SYS_kill, pid, SIGCONT);
  reader_end = Descriptor();
  check_system_call(
      syscall(SYS_setsockopt, own_end.get(), SOL_SOCKET, SO_RCVTIMEO, &suspension_timeout, sizeof(suspension_timeout)),
      "setsockopt");
  const std::optional<Message> greeting = receive_message(own_end.get());
  return {std::move(own_end), greeting ? std::stoi(greeting->body) : 0};
}

#undef REPRISE_LIBC_FUNCTION

std::string call_reader(int file, const nlohmann::json& request) {
  struct Connection {
    std::mutex mutex;
    Reader reader;
    pid_t owner = 0;
  };
  static Connection& connection = *new Connection;  // Tasks may still run while static objects are destroyed.
  const std::string body = request.dump();
  const std::scoped_lock lock(connection.mutex);
  for (int attempt = 0; attempt < max_attempt_count; ++attempt) {
    if (connection.owner != getpid()) connection.reader = start_reader();
    connection.owner = getpid();
    const auto& [socket, pid] = connection.reader;
    const bool is_sent = pid != 0 && send_message(socket.get(), false, body, file);
    if (auto reply = is_sent ? receive_message(socket.get(), pid) : std::nullopt) {
      if (reply->is_error) throw Error(reply->body);
      return std::move(reply->body);
    }
    connection.owner = 0;
  }
  throw Error(
      fmt::format("{} has ended without an answer: the file is corrupt, or libnetcdf cannot be loaded, or the machine "
                  "is out of memory",
                  reader_name));
}

}  // namespace

std::string describe_file(int file) { return call_reader(file, nlohmann::json::object()); }

std::string read_box(int file, const std::string& variable, std::span<const std::size_t> start,
                     std::span<const std::size_t> count) {
  return call_reader(file, {{"variable", variable},
                            {"start", std::vector(start.begin(), start.end())},
                            {"count", std::vector(count.begin(), count.end())}});
}

}  // namespace reprise::netcdf
