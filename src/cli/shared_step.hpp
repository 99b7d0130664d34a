// One srun for the agents of many hosts. Each srun takes about 4 ports of SrunPortRange and a step of the controller.
//
// srun's own streams would tie the hosts together, so `reprise tunnel-agent` on each host connects back to the
// launcher. Only the secret of these connections passes through srun.
#pragma once

#include <functional>
#include <map>
#include <mutex>

#include "cluster/system/child_process.hpp"

namespace reprise::cli {

/// Wraps `command` so that it runs once on each of `hosts`, which all receive the wrapper's standard input.
using WrapSharedCommand = std::function<std::vector<std::string>(const std::vector<std::string>& hosts,
                                                                 const std::vector<std::string>& command)>;

class SharedStep {
 public:
  /// Each of `streams` becomes the standard input and output of `reprise remote-agent` on its host, or is closed.
  SharedStep(const WrapSharedCommand& wrap_command, const std::string& executable,
             std::map<std::string, Descriptor> streams);

  /// Accepts the hosts that have connected, and gives up on overdue ones. Does not block.
  void accept_connections();
  /// Gives up on the hosts that have not connected.
  void cancel_start();
  /// Whether srun has exited, or has long had no connection, as when its last hosts have failed.
  [[nodiscard]] bool has_ended() const;

 private:
  /// Shared with the thread of each connection.
  struct State {
    std::string secret;
    std::mutex mutex;
    std::map<std::uint32_t, Descriptor> waiting_streams;  ///< By the index of the host.
    std::optional<Duration> change_time;                  ///< When a host last connected or disconnected.
    std::size_t open_count = 0;
    std::size_t handshake_count = 0;
  };

  static void serve_connection(const std::shared_ptr<State>& state, std::unique_ptr<Socket> socket);

  std::shared_ptr<State> state_ = std::make_shared<State>();
  std::size_t max_handshake_count_;
  std::unique_ptr<Listener> listener_;  ///< Null once no stream waits.
  std::optional<cluster::ChildProcess> process_;
};

inline constexpr std::string_view tunnel_agent_command = "tunnel-agent";
/// The body of `reprise tunnel-agent PORT HOST,...`.
int run_tunnel_agent(const std::string& port, const std::string& host_list);

}  // namespace reprise::cli
