#pragma once

#include <set>

#include "cli/request_file.hpp"
#include "cli/run_recorder.hpp"

namespace reprise::cli {

/// The agents of a launcher.
class AgentPool {
 public:
  virtual ~AgentPool() = default;
  [[nodiscard]] virtual std::size_t get_agent_count() const = 0;
  /// Whether the drained node `id` may be started again for `request`.
  [[nodiscard]] virtual bool is_reusable(NodeId id, const UserRequest& request) const = 0;
  /// Starts an agent with the next id. Throws std::invalid_argument with a message for the user.
  virtual void add_agent(const UserRequest& request) = 0;
  /// The addresses of the added agents, as far as all earlier ones are known too.
  [[nodiscard]] virtual std::vector<Address> list_added_nodes() const = 0;
  /// Does nothing unless that agent is running.
  virtual void send_line(NodeId id, std::string_view line) = 0;
};

/// Carries out `reprise drain` and `reprise resize` in a launcher: decides which agents to add and to drain, and
/// repeats that to the coordinator until the status shows it.
class Resizer {
 public:
  Resizer(AgentPool& agents, RunRecorder& recorder);

  /// Call it regularly while the run goes on.
  void poll_requests();
  /// Whether the run has released node `id`, whose agent is then not started again.
  [[nodiscard]] bool is_drained(NodeId id) const { return drained_nodes_.contains(id); }
  [[nodiscard]] bool is_leaving(NodeId id) const { return leaving_nodes_.contains(id) || is_drained(id); }
  /// Tells the command why its request has failed.
  void refuse(const std::string& message);

 private:
  void resize(const UserRequest& request);
  [[nodiscard]] std::vector<NodeId> list_staying_nodes() const;

  AgentPool& agents_;
  RunRecorder& recorder_;
  std::set<NodeId> leaving_nodes_;
  std::set<NodeId> drained_nodes_;
  std::optional<std::uint32_t> active_count_;  ///< Until the run has it.
  Duration poll_time_{0};
};

}  // namespace reprise::cli
