#include "cli/resizer.hpp"

#include <algorithm>

#include "cli/launcher.hpp"
#include "cluster/codec.hpp"

namespace reprise::cli {

Resizer::Resizer(AgentPool& agents, RunRecorder& recorder) : agents_(agents), recorder_(recorder) {
  withdraw_request(recorder.get_options().run_directory);  // It was meant for an earlier command.
}

std::vector<NodeId> Resizer::list_staying_nodes() const {
  std::vector<NodeId> nodes;
  for (NodeId id = 0; id < agents_.get_agent_count(); ++id) {
    if (!is_leaving(id)) nodes.push_back(id);
  }
  return nodes;
}

void Resizer::refuse(const std::string& message) {
  active_count_.reset();
  refuse_request(recorder_.get_options().run_directory, message);
}

void Resizer::resize(const UserRequest& request) {
  if (recorder_.get_options().is_sequential) throw std::invalid_argument("a run with --sequential has one node");
  const cluster::RunStatus& status = recorder_.get_status();
  const std::size_t node_count = *request.active_count + recorder_.get_options().spare_count;
  std::vector<NodeId> nodes = list_staying_nodes();
  // Failed nodes go first, and the coordinator last.
  std::ranges::sort(nodes, {}, [&](NodeId id) {
    const bool is_present = std::ranges::count(status.active_nodes, id) + std::ranges::count(status.spares, id) != 0;
    return std::tuple(id != status.active_nodes.front(), !is_present, id);
  });
  for (; nodes.size() > node_count; nodes.pop_back()) leaving_nodes_.insert(nodes.back());
  for (std::size_t count = nodes.size(); count < node_count; ++count) {
    const auto reusable =
        std::ranges::find_if(drained_nodes_, [&](NodeId id) { return agents_.is_reusable(id, request); });
    reusable != drained_nodes_.end() ? void(drained_nodes_.erase(reusable)) : agents_.add_agent(request);
  }
  active_count_ = request.active_count;
}

void Resizer::poll_requests() {
  const cluster::RunStatus& status = recorder_.get_status();
  for (const NodeId id : status.removed_nodes) {
    if (leaving_nodes_.erase(id) != 0) drained_nodes_.insert(id);
  }
  if (get_time() < poll_time_ || status.state != "running") return;
  poll_time_ = get_time() + request_poll_interval / 2;
  if (const auto request = take_request(recorder_.get_options().run_directory)) {
    for (const NodeId id : request->drained_nodes) {
      if (id < agents_.get_agent_count() && !is_drained(id)) leaving_nodes_.insert(id);
    }
    try {
      if (request->active_count > 0U) resize(*request);
    } catch (const std::invalid_argument& error) {
      refuse(error.what());
    }
  }
  const std::vector<Address> added_nodes = agents_.list_added_nodes();
  if (leaving_nodes_.empty() && !active_count_ && added_nodes == status.added_nodes) return;
  agents_.send_line(status.active_nodes.front(),
                    std::string(request_line_prefix) +
                        cluster::encode_line(cluster::MembershipRequest{
                            {leaving_nodes_.begin(), leaving_nodes_.end()}, active_count_, added_nodes}));
  if (active_count_ == status.active_nodes.size() && leaving_nodes_.empty()) active_count_.reset();
}

}  // namespace reprise::cli
