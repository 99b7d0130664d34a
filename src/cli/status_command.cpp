#include "cli/status_command.hpp"

#include <fmt/format.h>
#include <fmt/ranges.h>
#include <unistd.h>

#include <ctime>
#include <deque>
#include <fstream>
#include <nlohmann/json.hpp>
#include <thread>

#include "checkpoint/stored_state.hpp"
#include "cli/commands.hpp"
#include "cli/progress_format.hpp"
#include "cli/run_directory.hpp"

namespace reprise::cli {
namespace {

using Json = nlohmann::ordered_json;

Json list_nodes(const Json& file, const std::string& run_state, bool is_active) {
  const Json& active_nodes = file.at("workers");
  Json nodes = Json::array();
  for (const Json& host : file.at("hosts")) {
    const char* state = file.at("epoch") == 0 ? "starting" : "failed";
    nodes.push_back({{"index", nodes.size()},
                     {"host", host},
                     {"state", state},
                     {"pid", nullptr},
                     {"rank", nullptr},
                     {"load_percent", nullptr}});
  }
  for (const std::size_t id : file.at("spares")) nodes.at(id)["state"] = active_nodes.empty() ? "waiting" : "spare";
  for (std::size_t rank = 0; rank < active_nodes.size(); ++rank) {
    Json& node = nodes.at(active_nodes[rank].get<std::size_t>());
    node.update({{"state", run_state}, {"rank", rank}});
    if (const Json& pid = file.at("pids").at(rank); is_active && pid != 0) node["pid"] = pid;
  }
  for (const Json& load : file.value("load_percents", Json::array())) {
    const std::size_t id = load.at(0);
    if (id < nodes.size() && nodes[id].at("state") == "running") nodes[id]["load_percent"] = load.at(1);
  }
  // Versions up to 0.6.0 wrote none of these lists.
  for (const std::size_t id : file.value("leaving", Json::array())) {
    if (is_active) nodes.at(id)["state"] = "draining";
  }
  for (const std::size_t id : file.value("drained", Json::array())) nodes.at(id)["state"] = "drained";
  for (const Json& entry : file.value("unfit", Json::array()))
    nodes.at(entry.at(0).get<std::size_t>())["error"] = entry.at(1);
  for (const Json& entry : file.value("needed_disks", Json::array()))
    nodes.at(entry.at(0).get<std::size_t>())["needed_files"] = entry.at(1);
  for (Json& node : nodes) node["is_removed"] = false;
  for (const std::size_t id : file.value("removed", Json::array())) nodes.at(id)["is_removed"] = true;
  return nodes;
}

/// The last lines of the log, which name each failure with its time and cause.
Json read_recent_messages(const Path& directory) {
  constexpr std::size_t message_count = 5;
  constexpr std::streamoff max_bytes = 16 << 10;
  std::ifstream log(directory / "reprise.log", std::ios::ate);
  const std::streamoff begin = std::max<std::streamoff>(log.tellg(), max_bytes) - max_bytes;
  std::string line;
  if (log.seekg(begin) && begin != 0) std::getline(log, line);
  std::deque<std::string> lines;
  while (std::getline(log, line)) {
    lines.push_back(line);
    if (lines.size() > message_count) lines.pop_front();
  }
  return lines;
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
  status["is_membership_settled"] = file.value("is_membership_settled", false);
  status["nodes"] = list_nodes(file, state, is_active);
  status["progress"] = file.value("progress", Json());
  if (state != "running" && state != "finished" && !status["progress"].is_null())
    status["progress"].update({{"steps_per_second", nullptr}, {"remaining_seconds", nullptr}});
  const std::int64_t checkpoint_time = file.value("checkpoint_time", std::int64_t{0});
  status["checkpoint_age_seconds"] =
      checkpoint_time == 0 ? Json() : Json(std::max<std::int64_t>(std::time(nullptr) - checkpoint_time, 0));
  status["recent_messages"] = read_recent_messages(directory);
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
          {"nodes", Json::array()},
          {"progress", nullptr},
          {"checkpoint_age_seconds", nullptr},
          {"recent_messages", read_recent_messages(run_directory)}};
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

void print_text(const Json& status, bool is_detailed) {
  const std::uint64_t position = status.at("last_acknowledged_position");
  std::string checkpoint = position == 0 ? "no checkpoint" : fmt::format("last checkpoint at task {}", position);
  if (const Json& age = status.at("checkpoint_age_seconds"); is_detailed && position != 0 && !age.is_null())
    checkpoint += ", " + describe_seconds(age) + " ago";
  fmt::print("{}, epoch {}, {}\n", format_cell(status.at("state")), format_cell(status.at("epoch")), checkpoint);
  if (const Json& progress = status.at("progress"); !progress.is_null())
    fmt::print("{}\n", describe_progress(progress));
  if (const std::string message = status.at("message"); !message.empty()) fmt::print("{}\n", message);
  if (const Json& losses = status.at("survivable_losses"); !losses.is_null())
    fmt::print("{}\n", describe_losses(losses));
  constexpr const char* row_format = "{:>5}  {:>5}  {:<11}  {:>8}{}  {}\n";
  fmt::print(row_format, "node", "rank", "state", "pid", is_detailed ? "  load" : "", "host");
  for (const Json& node : status.at("nodes")) {
    const Json& load = node.at("load_percent");
    fmt::print(row_format, format_cell(node.at("index")), format_cell(node.at("rank")), format_cell(node.at("state")),
               format_cell(node.at("pid")),
               is_detailed ? fmt::format("{:>6}", load.is_null() ? "-" : load.dump() + '%') : "",
               format_cell(node.at("host")));
  }
  for (const Json& node : status.at("nodes")) {
    if (node.contains("error")) fmt::print("{}\n", describe_node_error(node));
  }
  if (const std::vector<std::string> messages = status.at("recent_messages"); is_detailed && !messages.empty())
    fmt::print("recent messages:\n  {}\n", fmt::join(messages, "\n  "));
}

}  // namespace

Json read_run_status(const std::string& run_directory) {
  Json status = read_status(run_directory);
  // A launcher removes the nodes' files, so they are of a later command. Version 0.4.0 left them, with a lower epoch.
  if (Json merged = merge_node_statuses(run_directory);
      status.is_null() || (!merged.is_null() && (merged.at("epoch") == 0 || merged.at("epoch") >= status.at("epoch"))))
    status = std::move(merged);
  if (status.is_null()) status = recover_status(run_directory);
  if (status.is_null()) throw std::invalid_argument(run_directory + " is not the directory of a run");
  return status;
}

int print_status(const std::string& run_directory, bool is_json, bool is_watching) {
  constexpr std::chrono::seconds watch_interval(2);
  for (bool is_first = true;; is_first = false) {
    const Json status = read_run_status(run_directory);
    if (is_json) {
      fmt::print("{}\n", status.dump(-1, ' ', false, Json::error_handler_t::replace));
    } else {
      if (is_watching) fmt::print("{}", isatty(STDOUT_FILENO) != 0 ? "\033[H\033[2J" : is_first ? "" : "\n");
      print_text(status, is_watching);
    }
    const std::string state = status.at("state");
    if (!is_watching || is_final_state(state) || state == "interrupted" || std::fflush(stdout) != 0) return 0;
    std::this_thread::sleep_for(watch_interval);
  }
}

std::string describe_node_error(const nlohmann::ordered_json& node) {
  return fmt::format("Node {} gets no tiles, because the program fails there: {}", format_cell(node.at("index")),
                     format_cell(node.at("error")));
}

}  // namespace reprise::cli
