#pragma once

#include <map>
#include <set>

#include "cli/request_file.hpp"
#include "cli/run_recorder.hpp"

namespace reprise::cli {

/// The agents of a launcher.
class AgentPool {
 public:
  virtual ~AgentPool() = default;
  [[nodiscard]] virtual std::size_t get_agent_count() const = 0;
  /// The most agents for which `descriptor_count` open files in each process suffice.
  [[nodiscard]] virtual std::size_t get_max_agent_count(std::size_t descriptor_count) const = 0;
  /// Returns a message if the last attempts to start the agent `id` have all failed.
  [[nodiscard]] virtual std::optional<std::string> find_start_failure(NodeId id) const = 0;
  /// Forgets the failed attempts of `id`, so that its next one is due.
  virtual void reset_failures(NodeId id) = 0;
  /// Whether the drained node `id` may be started again for `request`.
  [[nodiscard]] virtual bool is_reusable(NodeId id, const UserRequest& request) const = 0;
  /// Adds an agent with the next id, which starts soon. Throws an exception with a message for the user, and then adds
  /// none.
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
  /// Whether a resize has started node `id`, and waits for it.
  [[nodiscard]] bool is_starting(NodeId id) const { return starting_nodes_.contains(id); }
  [[nodiscard]] bool is_joining(NodeId id) const { return is_starting(id) && !is_present(id); }
  /// Refuses the resize that has added the nodes from `first_id` on, which the pool has removed again.
  void cancel_added_nodes(NodeId first_id, const std::string& error);

 private:
  void handle_request(const UserRequest& request);
  void drain(const std::vector<NodeId>& nodes);
  void send_request(const cluster::MembershipRequest& request);
  void resize(const UserRequest& request);
  /// Ends the wait for the nodes that have joined, and drains those that cannot.
  void update_starting_nodes();
  void refuse_resize(const std::string& error);
  [[nodiscard]] bool is_present(NodeId id) const;
  [[nodiscard]] std::vector<NodeId> list_staying_nodes() const;

  AgentPool& agents_;
  RunRecorder& recorder_;
  std::set<NodeId> leaving_nodes_;
  std::set<NodeId> drained_nodes_;
  std::set<NodeId> starting_nodes_;
  std::optional<std::uint32_t> active_count_;    ///< Until the run has it.
  std::optional<std::uint32_t> previous_count_;  ///< The run's target before the latest resize.
  std::optional<std::uint32_t> restored_count_;  ///< That count after a refusal, until it is the target again.
  std::string resize_id_;                        ///< The UserRequest::id of the latest resize.
  std::string resize_error_;                     ///< Its refusal.
  Duration poll_time_{0};
};

}  // namespace reprise::cli
