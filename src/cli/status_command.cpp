#include <fmt/format.h>
#include <fmt/ranges.h>

#include <fstream>
#include <nlohmann/json.hpp>

#include "checkpoint/stored_state.hpp"
#include "cli/commands.hpp"
#include "cli/run_directory.hpp"

namespace reprise::cli {
namespace {

using Json = nlohmann::ordered_json;

Json list_nodes(const Json& file, const std::string& run_state, bool is_active) {
  const Json& active_nodes = file.at("workers");
  Json nodes = Json::array();
  for (const Json& host : file.at("hosts")) {
    const char* state = file.at("epoch") == 0 ? "starting" : "failed";
    nodes.push_back({{"index", nodes.size()}, {"host", host}, {"state", state}, {"pid", nullptr}, {"rank", nullptr}});
  }
  for (const std::size_t id : file.at("spares")) nodes.at(id)["state"] = active_nodes.empty() ? "waiting" : "spare";
  for (std::size_t rank = 0; rank < active_nodes.size(); ++rank) {
    Json& node = nodes.at(active_nodes[rank].get<std::size_t>());
    node.update({{"state", run_state}, {"rank", rank}});
    if (const Json& pid = file.at("pids").at(rank); is_active && pid != 0) node["pid"] = pid;
  }
  return nodes;
}

/// Returns null if `directory` has no status.
Json read_status(const Path& directory) {
  const bool is_locked = is_directory_locked(directory);
  std::ifstream stream(directory / "status.json");
  const Json file = Json::parse(stream, nullptr, false);
  if (!file.is_object()) return nullptr;
  std::string state = file.at("state");
  const bool has_ended = is_final_state(state);
  const bool is_active = !has_ended && (is_locked || is_directory_locked(directory));
  if (!has_ended && !is_active) state = "interrupted";
  Json status{{"state", state}};
  for (const char* key : {"message", "epoch", "last_acknowledged_position", "etcd_nodes"}) status[key] = file.at(key);
  status["survivable_losses"] = state == "running" ? file.value("survivable_losses", Json()) : Json();
  status["nodes"] = list_nodes(file, state, is_active);
  return status;
}

/// Without a launcher, every node writes what it knows. The coordinator knows all process ids.
Json merge_node_statuses(const Path& run_directory) {
  // A node that has left, or that an earlier command had, keeps the status of an earlier epoch.
  const auto get_key = [](const Json& status) {
    const auto pid_count =
        std::ranges::count_if(status.at("nodes"), [](const Json& node) { return !node.at("pid").is_null(); });
    const std::string state = status.at("state");
    const bool is_interrupted = state == "interrupted";
    const std::uint64_t epoch = status.at("epoch");
    return std::tuple(epoch != 0 && !is_interrupted && !is_final_state(state), epoch, !is_interrupted, pid_count);
  };
  std::vector<Json> statuses;
  for (const NodeId id : list_node_directories(run_directory)) {
    if (Json status = read_status(get_node_directory(run_directory, id)); !status.is_null())
      statuses.push_back(std::move(status));
  }
  if (statuses.empty()) return nullptr;
  Json best = *std::ranges::max_element(statuses, {}, get_key);
  Json& position = best.at("last_acknowledged_position");
  for (const Json& status : statuses) {
    if (status.at("epoch") == best.at("epoch")) position = std::max(position, status.at("last_acknowledged_position"));
  }
  return best;
}

/// A power loss may have emptied status.json, but not the agents' states. Returns null if there are none.
Json recover_status(const Path& run_directory) {
  const auto states =
      storage::read_stored_states(get_system_disk(), run_directory, list_node_directories(run_directory));
  if (states.empty() || is_directory_locked(run_directory, false)) return nullptr;
  const storage::StoredState state = storage::select_stored_state(states);
  return {{"state", "interrupted"},
          {"message", ""},
          {"epoch", state.last_epoch},
          {"last_acknowledged_position", decode_commit_record(state.record).value_or(CommitRecord{}).id.task_count},
          {"etcd_nodes", Json::array()},
          {"survivable_losses", nullptr},
          {"nodes", Json::array()}};
}

std::string describe_losses(const Json& losses) {
  const std::size_t machine_count = losses.at("machine_count");
  const std::size_t adjacent_count = losses.at("adjacent_machine_count");
  const std::vector<std::string> domains = losses.at("failure_domains");
  std::vector<std::string> parts;
  if (machine_count != 0) parts.push_back(fmt::format("any {} machine{}", machine_count, machine_count > 1 ? "s" : ""));
  if (adjacent_count > machine_count) parts.push_back(fmt::format("{} adjacent machines", adjacent_count));
  if (!domains.empty()) parts.push_back(fmt::format("one of the failure domains {}", fmt::join(domains, ", ")));
  if (parts.empty()) return "may not survive the loss of a machine";
  return fmt::format("would survive the loss of {}", fmt::join(parts, ", or "));
}

std::string format_cell(const Json& value) {
  if (value.is_null()) return "-";
  return value.is_string() ? value.get<std::string>() : value.dump();
}

}  // namespace

int print_status(const std::string& run_directory, bool is_json) {
  Json status = read_status(run_directory);
  // A launcher removes the nodes' files, so they are of a later command. Version 0.4.0 left them, with a lower epoch.
  if (Json merged = merge_node_statuses(run_directory);
      status.is_null() || (!merged.is_null() && (merged.at("epoch") == 0 || merged.at("epoch") >= status.at("epoch"))))
    status = std::move(merged);
  if (status.is_null()) status = recover_status(run_directory);
  if (status.is_null()) throw std::invalid_argument(run_directory + " is not the directory of a run");
  if (is_json) {
    fmt::print("{}\n", status.dump());
    return 0;
  }
  const std::uint64_t position = status.at("last_acknowledged_position");
  fmt::print("{}, epoch {}, {}\n", format_cell(status.at("state")), format_cell(status.at("epoch")),
             position == 0 ? "no checkpoint" : fmt::format("last checkpoint at task {}", position));
  if (const std::string message = status.at("message"); !message.empty()) fmt::print("{}\n", message);
  if (const Json& losses = status.at("survivable_losses"); !losses.is_null())
    fmt::print("{}\n", describe_losses(losses));
  constexpr const char* row_format = "{:>5}  {:>5}  {:<11}  {:>8}  {}\n";
  fmt::print(row_format, "node", "rank", "state", "pid", "host");
  for (const Json& node : status.at("nodes")) {
    fmt::print(row_format, format_cell(node.at("index")), format_cell(node.at("rank")), format_cell(node.at("state")),
               format_cell(node.at("pid")), format_cell(node.at("host")));
  }
  return 0;
}

}  // namespace reprise::cli
