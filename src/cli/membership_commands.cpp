// `reprise drain` and `reprise resize`.
#include <fcntl.h>
#include <fmt/format.h>
#include <sys/file.h>

#include <algorithm>
#include <functional>

#include "cli/commands.hpp"
#include "cli/host_list.hpp"
#include "cli/launcher.hpp"
#include "cli/request_file.hpp"
#include "cli/run_directory.hpp"
#include "cli/status_command.hpp"

namespace reprise::cli {
namespace {

using Status = nlohmann::ordered_json;

constexpr Duration status_poll_interval = std::chrono::milliseconds(50);
constexpr Duration wait_report_interval = std::chrono::seconds(20);

bool has_ended(const Status& status) {
  const std::string state = status.at("state");
  return is_final_state(state) || state == "interrupted";
}

std::size_t count_nodes_in_state(const Status& status, const char* state) {
  return std::ranges::count_if(status.at("nodes"), [&](const Status& node) { return node.at("state") == state; });
}

bool can_run_program(const Status& node) {
  return node.at("state") == "running" || (node.at("state") == "spare" && !node.contains("error"));
}

bool has_launcher(const Path& run_directory) {
  return exists(run_directory / "status.json") && is_directory_locked(run_directory) &&
         std::ranges::none_of(list_node_directories(run_directory), [&](NodeId id) {
           const Path directory = get_node_directory(run_directory, id);
           return exists(directory / "status.json") && is_directory_locked(directory);
         });
}

/// That of the launcher, or else of a member of the epoch whose agent is running, and whose directory this machine
/// sees.
std::optional<Path> find_request_directory(const Path& run_directory, const Status& status) {
  if (has_launcher(run_directory)) return run_directory;
  for (const Status& node : status.at("nodes")) {
    Path directory = get_node_directory(run_directory, node.at("index"));
    if (node.at("state") != "failed" && node.at("state") != "drained" && is_directory_locked(directory))
      return directory;
  }
  return std::nullopt;
}

/// Repeats `request` until `is_done` accepts the status, and a launcher has confirmed a resize. `check_request` may
/// throw. It gets each running status until then, since other commands and failures can make the request impossible.
void submit_request(const Path& run_directory, UserRequest request,
                    const std::function<void(const Status&)>& check_request,
                    const std::function<bool(const Status&)>& is_done) {
  Clock& clock = get_system_clock();
  request.id = generate_secret().substr(0, 16);
  std::optional<Path> directory;
  bool is_checked = false;
  bool is_submitted = false;
  bool is_confirmed = !request.active_count;
  Duration request_time{0};
  for (Duration report_time = clock.get_time() + wait_report_interval;; clock.sleep_for(status_poll_interval)) {
    const Status status = read_run_status(run_directory);
    // The first request has been taken by the time of the second, and may have an effect that no status shows.
    const bool is_due = clock.get_time() >= request_time;
    is_submitted |= is_due && directory;
    const bool is_reached = is_submitted && is_done(status);
    const bool is_completed = is_reached && (is_confirmed || directory != run_directory);
    if (directory && (is_completed || has_ended(status) || is_due)) {
      const auto answer = withdraw_request(*directory, request.id);
      if (answer && !answer->empty()) throw std::runtime_error(*answer);
      is_confirmed |= answer.has_value();
    }
    if (is_completed || (is_reached && is_confirmed) || (has_ended(status) && directory && is_done(status))) return;
    if (is_due && status.at("state") == "running") {
      check_request(status);
      is_checked = true;
    }
    if (has_ended(status)) {
      throw std::runtime_error(fmt::format("the run in {} is {}{}", run_directory.string(),
                                           status.at("state").get<std::string>(),
                                           directory ? ", and had not completed the request" : ""));
    }
    if (is_due && is_checked && (directory = find_request_directory(run_directory, status))) {
      write_request(*directory, request);
      request_time = clock.get_time() + 3 * request_poll_interval / 2;
    }
    if (clock.get_time() < report_time) continue;
    report_time += wait_report_interval;
    const std::string message = status.at("message");
    fmt::print(stderr, "reprise: waiting for a checkpoint{}; the run is {}{}{}\n",
               request.active_count ? " that the new nodes have reached" : "", status.at("state").get<std::string>(),
               message.empty() ? "" : ": ", message);
  }
}

}  // namespace

void drain_nodes(const std::string& run_directory, const std::vector<NodeId>& indices) {
  const auto check_request = [&](const Status& status) {
    const Status& nodes = status.at("nodes");
    if (const NodeId index = std::ranges::max(indices); index >= nodes.size())
      throw std::invalid_argument(fmt::format("the run has no node {}; its last one is {}", index, nodes.size() - 1));
    const auto is_remaining = [&](const Status& node) {
      return can_run_program(node) && std::ranges::count(indices, node.at("index").get<NodeId>()) == 0;
    };
    if (std::ranges::none_of(nodes, is_remaining)) throw std::invalid_argument(no_remaining_node_message);
  };
  submit_request(run_directory, {.drained_nodes = indices}, check_request, [&](const Status& status) {
    const Status& nodes = status.at("nodes");
    return std::ranges::all_of(indices, [&](NodeId index) {
      return index < nodes.size() && nodes[index].at("is_removed") == true && nodes[index].at("state") == "drained";
    });
  });
  const Status status = read_run_status(run_directory);
  for (const NodeId index : indices) {
    if (const Status& node = status.at("nodes").at(index); node.contains("needed_files")) {
      throw std::runtime_error(
          fmt::format("node {} has left the run, but only its machine has {}; copy them before you give up its disk",
                      index, node.at("needed_files").get<std::string>()));
    }
  }
}

void resize_run(const std::string& run_directory, std::uint32_t active_count, const std::string& host_file) {
  UserRequest request{.active_count = active_count};
  if (!host_file.empty()) {
    request.hosts = read_host_file(host_file);
    if (request.hosts.empty()) throw std::invalid_argument("--hostfile " + host_file + " lists no host");
    request.failure_domains = read_failure_domains(host_file);
  }
  bool is_first_check = true;
  const auto check_request = [&](const Status& status) {
    const Status& nodes = status.at("nodes");
    // A node that fails after the first check may return.
    const std::size_t member_count = std::ranges::count_if(nodes, [&](const Status& node) {
      return can_run_program(node) ||
             (!is_first_check && node.at("state") == "failed" && node.at("is_removed") == false);
    });
    is_first_check = false;
    if (has_launcher(run_directory) || (host_file.empty() && active_count <= member_count)) return;
    const auto unfit_node = std::ranges::find_if(nodes, [](const Status& node) { return node.contains("error"); });
    throw std::invalid_argument(
        fmt::format("the run has {} nodes and no launcher that could start more; add them with `reprise node --join`{}",
                    member_count, unfit_node == nodes.end() ? "" : ". " + describe_node_error(*unfit_node)));
  };
  // Two resizes would undo each other for as long as both repeat their requests.
  const Descriptor lock(open(run_directory.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  if (flock(lock.get(), LOCK_EX | LOCK_NB) != 0 && errno == EWOULDBLOCK) {
    fmt::print(stderr, "reprise: waiting for another `reprise resize` to return\n");
    flock(lock.get(), LOCK_EX);
  }
  submit_request(run_directory, request, check_request, [&](const Status& status) {
    return count_nodes_in_state(status, "running") == active_count && status.value("is_membership_settled", false);
  });
}

}  // namespace reprise::cli
