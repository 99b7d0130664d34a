#include "files/server/socket_file.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/socket.h>
#include <sys/un.h>

#include <csignal>
#include <filesystem>
#include <random>

#include "files/protocol.hpp"
#include "files/server/system_files.hpp"

namespace reprise::files {
namespace {

/// A process in another mount namespace may have a PID namespace too, in which its number means nothing here.
std::string format_namespace_prefix() { return fmt::format("{}-", read_file_id("/proc/self/ns/mnt").second); }

}  // namespace

std::string generate_address_prefix() {
  std::random_device device;
  return fmt::format("{}{}-{:08x}{:08x}", format_namespace_prefix(), getpid(), device(), device());
}

SocketFile::SocketFile(const Descriptor& listener, const std::string& address_prefix)
    : path_(socket_file_prefix + address_prefix) {
  sockaddr_un address{AF_UNIX, {}};
  path_.copy(address.sun_path, sizeof address.sun_path - 1);
  if (bind(listener.get(), reinterpret_cast<sockaddr*>(&address), sizeof address) != 0) return;
  file_ = Descriptor(open(path_.c_str(), O_PATH | O_CLOEXEC));
  check_system_call(listen(listener.get(), SOMAXCONN), "listen");
}

SocketFile::~SocketFile() { unlink(path_.c_str()); }

void remove_socket_files() {
  const std::string prefix = socket_file_prefix + format_namespace_prefix();
  std::error_code error;
  for (const auto& entry : std::filesystem::directory_iterator(std::filesystem::path(prefix).parent_path(), error)) {
    const std::string& path = entry.path().native();
    if (!path.starts_with(prefix)) continue;
    const auto pid = static_cast<pid_t>(std::strtol(&path[prefix.size()], nullptr, 10));
    if (pid == getpid() || (kill(pid, 0) != 0 && errno == ESRCH)) unlink(path.c_str());
  }
}

}  // namespace reprise::files
