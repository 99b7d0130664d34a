// The socket through which the processes of a command reach its agent. The preloaded library uses it, so this needs
// nothing but libc.
#pragma once

#include <sys/socket.h>
#include <sys/syscall.h>
#include <sys/un.h>
#include <unistd.h>

#include <cerrno>
#include <cstddef>
#include <cstdint>
#include <string_view>

namespace reprise {

/// The name of the socket, which starts with the agent's pid. It is in the environment of the command and of a wrapper
/// script's children, and the program removes it when it joins the run.
inline constexpr const char* agent_link_variable = "REPRISE_AGENT_LINK";

/// The only message of a connection to the socket.
struct AgentRequest {
  enum class Kind : std::int32_t {
    join,  ///< `value` is from reprise_get_inherited_pipes(). The answer has the descriptors of the link and the
           ///< output.
    report_child,      ///< A wait has returned `value` for `pid`. The agent closes once the sender may act on that.
    announce_signal,   ///< The sender is about to call kill() with `pid` and the signal `value`.
    identify_sender,   ///< The agent answers with one byte if `pid` has announced SIGTERM.
    inherit_children,  ///< The sender has executed a program, and has children from before that.
    abandon_children   ///< The sender is about to reap a killed child, or to exit without waiting for its children.
  };
  Kind kind = Kind::join;
  pid_t pid = 0;  ///< 0 if the sender does not know it.
  int value = 0;
};

/// Returns the size of `address`, which is in the abstract namespace.
inline socklen_t fill_socket_address(sockaddr_un& address, std::string_view name) {
  address = {AF_UNIX, {}};
  std::size_t size = 0;
  for (; size < name.size() && size + 1 < sizeof address.sun_path; ++size) address.sun_path[size + 1] = name[size];
  return offsetof(sockaddr_un, sun_path) + 1 + size;
}

/// Returns the connection, or -1. Async-signal-safe.
inline int send_agent_request(std::string_view socket_name, const AgentRequest& request) {
  sockaddr_un address{};
  const socklen_t size = fill_socket_address(address, socket_name);
  const auto connection = static_cast<int>(syscall(SYS_socket, AF_UNIX, SOCK_SEQPACKET | SOCK_CLOEXEC, 0));
  if (connection < 0) return -1;
  if (TEMP_FAILURE_RETRY(syscall(SYS_connect, connection, &address, size)) == 0 &&
      TEMP_FAILURE_RETRY(syscall(SYS_sendto, connection, &request, sizeof request, MSG_NOSIGNAL, nullptr, 0)) >= 0)
    return connection;
  syscall(SYS_close, connection);
  return -1;
}

}  // namespace reprise

/// Defined by the preloaded library, which then stops to filter SIGTERM for this process and leaves it ignored, unless
/// the process has a handler.
extern "C" [[gnu::visibility("default")]] void reprise_release_sigterm();
/// Defined by the preloaded library. Bit N is set if the descriptor N, 1 or 2, is a pipe that the process has had since
/// its start.
extern "C" [[gnu::visibility("default")]] int reprise_get_inherited_pipes();
