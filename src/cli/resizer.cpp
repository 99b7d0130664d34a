#include "cli/resizer.hpp"

#include <fmt/format.h>
#include <unistd.h>

#include <algorithm>

#include "cli/launcher.hpp"
#include "cluster/codec.hpp"

namespace reprise::cli {

Resizer::Resizer(AgentPool& agents, RunRecorder& recorder) : agents_(agents), recorder_(recorder) {
  clear_requests(recorder.get_options().run_directory);  // They were meant for an earlier command.
}

std::vector<NodeId> Resizer::list_staying_nodes() const {
  std::vector<NodeId> nodes;
  for (NodeId id = 0; id < agents_.get_agent_count(); ++id) {
    if (!is_leaving(id)) nodes.push_back(id);
  }
  return nodes;
}

bool Resizer::is_present(NodeId id) const {
  const cluster::RunStatus& status = recorder_.get_status();
  return std::ranges::count(status.active_nodes, id) + std::ranges::count(status.spares, id) != 0;
}

void Resizer::refuse_resize(const std::string& error) {
  active_count_.reset();
  restored_count_ = previous_count_;
  if (resize_error_.empty()) resize_error_ = error;
}

void Resizer::cancel_added_nodes(NodeId first_id, const std::string& error) {
  for (auto* nodes : {&starting_nodes_, &leaving_nodes_}) nodes->erase(nodes->lower_bound(first_id), nodes->end());
  refuse_resize(error);
}

void Resizer::update_starting_nodes() {
  const cluster::RunStatus& status = recorder_.get_status();
  std::erase_if(starting_nodes_, [&](NodeId id) {
    std::optional<std::string> error = is_present(id) ? std::nullopt : agents_.find_start_failure(id);
    if (const auto entry = status.unfit_nodes.find(id); entry != status.unfit_nodes.end())
      error = fmt::format("node {} cannot join, and the run continues without it: {}", id, entry->second);
    if (error) {
      leaving_nodes_.insert(id);
      refuse_resize(*error);
    }
    // While the run lacks active nodes, a new spare has yet to show that it can be one.
    return is_leaving(id) || std::ranges::count(status.active_nodes, id) != 0 || (is_present(id) && !active_count_);
  });
}

void Resizer::drain(const std::vector<NodeId>& nodes) {
  // The coordinator would ignore it, and with it every later drain.
  const auto is_remaining = [&](NodeId id) {
    return is_present(id) && !recorder_.get_status().unfit_nodes.contains(id) && std::ranges::count(nodes, id) == 0;
  };
  if (std::ranges::none_of(list_staying_nodes(), is_remaining)) throw std::invalid_argument(no_remaining_node_message);
  for (const NodeId id : nodes) {
    if (id < agents_.get_agent_count() && !is_drained(id)) leaving_nodes_.insert(id);
  }
}

void Resizer::send_request(const cluster::MembershipRequest& request) {
  agents_.send_line(recorder_.get_status().active_nodes.front(),
                    std::string(request_line_prefix) + cluster::encode_line(request));
}

void Resizer::resize(const UserRequest& request) {
  if (recorder_.get_options().is_sequential) throw std::invalid_argument("a run with --sequential has one node");
  const cluster::RunStatus& status = recorder_.get_status();
  const std::size_t node_count = *request.active_count + recorder_.get_options().spare_count;
  const auto descriptor_count = static_cast<std::size_t>(sysconf(_SC_OPEN_MAX));
  if (node_count > std::max(agents_.get_max_agent_count(descriptor_count), agents_.get_agent_count())) {
    throw std::invalid_argument(
        fmt::format("the run's limit of {} open files allows {} nodes, not {}; stop the run, and resume it with a "
                    "higher `ulimit -Hn`",
                    descriptor_count, agents_.get_max_agent_count(descriptor_count), node_count));
  }
  std::vector<NodeId> nodes = list_staying_nodes();
  std::erase_if(nodes, [&](NodeId id) {
    const bool is_lost = !is_present(id) && !is_starting(id) &&
                         (std::ranges::count(status.removed_nodes, id) != 0 || agents_.find_start_failure(id));
    return (is_lost || status.unfit_nodes.contains(id)) && leaving_nodes_.insert(id).second;
  });
  // Absent nodes go first, and the coordinator last.
  std::ranges::sort(nodes, {},
                    [&](NodeId id) { return std::tuple(id != status.active_nodes.front(), !is_present(id), id); });
  for (; nodes.size() > node_count; nodes.pop_back()) leaving_nodes_.insert(nodes.back());
  // The start of many local agents delays the running ones, which must first raise their timeouts.
  if (nodes.size() < node_count) send_request({.expected_node_count = static_cast<std::uint32_t>(node_count)});
  for (std::size_t count = nodes.size(); count < node_count; ++count) {
    const auto reusable =
        std::ranges::find_if(drained_nodes_, [&](NodeId id) { return agents_.is_reusable(id, request); });
    if (reusable == drained_nodes_.end()) {
      agents_.add_agent(request);
      starting_nodes_.insert(agents_.get_agent_count() - 1);
    } else {
      agents_.reset_failures(*reusable);
      starting_nodes_.insert(drained_nodes_.extract(reusable));
    }
  }
  active_count_ = request.active_count;
  restored_count_.reset();
}

void Resizer::handle_request(const UserRequest& request) {
  const Path directory = recorder_.get_options().run_directory;
  try {
    if (request.active_count.value_or(0) == 0) return drain(request.drained_nodes);
    if (std::exchange(resize_id_, request.id) != request.id) {
      resize_error_.clear();
      if (!active_count_) previous_count_ = restored_count_.value_or(recorder_.get_status().target_active_count);
    }
    if (resize_error_.empty()) resize(request);
    if (!resize_error_.empty() || starting_nodes_.empty()) answer_request(directory, request.id, resize_error_);
  } catch (const std::exception& error) {
    if (request.id == resize_id_) refuse_resize(error.what());
    answer_request(directory, request.id, error.what());
  }
}

void Resizer::poll_requests() {
  const cluster::RunStatus& status = recorder_.get_status();
  for (const NodeId id : status.removed_nodes) {
    if (std::ranges::count(status.drained_nodes, id) != 0 && leaving_nodes_.erase(id) != 0) drained_nodes_.insert(id);
  }
  if (get_time() < poll_time_ || status.state != "running") return;
  poll_time_ = get_time() + request_poll_interval / 2;
  update_starting_nodes();
  for (const UserRequest& request : take_requests(recorder_.get_options().run_directory)) handle_request(request);
  const std::vector<Address> added_nodes = agents_.list_added_nodes();
  const std::optional<std::uint32_t> count = active_count_ ? active_count_ : restored_count_;
  if (leaving_nodes_.empty() && !count && added_nodes == status.added_nodes) return;
  send_request({{leaving_nodes_.begin(), leaving_nodes_.end()}, count, added_nodes});
  if (restored_count_ == status.target_active_count) restored_count_.reset();
  if (active_count_ == status.active_nodes.size() && leaving_nodes_.empty()) active_count_.reset();
}

}  // namespace reprise::cli
