#include "cli/legacy_stop.hpp"

#include <elf.h>

#include <fstream>
#include <nlohmann/json.hpp>
#include <sstream>

#include "cli/run_directory.hpp"
#include "cluster/output_tracker.hpp"
#include "cluster/system/child_process.hpp"

namespace reprise::cli {

bool is_direct_command(const std::vector<std::string>& command) {
  std::ostringstream executable;
  executable << std::ifstream(cluster::find_executable(command.at(0)).value_or(command[0])).rdbuf();
  return executable.view().starts_with(ELFMAG) && executable.view().find("libreprise") != std::string_view::npos;
}

std::vector<NodeId> read_stopped_nodes(const Path& status_directory) {
  const auto status = nlohmann::json::parse(std::ifstream(status_directory / "status.json"), nullptr, false);
  if (!status.is_object() || !status.value("message", "").starts_with("stopped at the checkpoint")) return {};
  return status.value("workers", std::vector<NodeId>());
}

std::deque<std::uint64_t> read_logged_line_hashes(const Path& run_directory, NodeId node) {
  cluster::OutputTracker tracker(std::nullopt);
  for (const char* name : {"program.log.old", "program.log"}) {
    std::ostringstream text;
    text << std::ifstream(get_node_directory(run_directory, node) / name).rdbuf();
    tracker.append_text(text.view(), {});
  }
  return cluster::hash_last_lines(tracker.take_lines({}).lines);
}

std::deque<std::uint64_t> read_stopped_line_hashes(const Path& status_directory, const Path& run_directory,
                                                   std::optional<NodeId> own_id) {
  // The other active nodes have logged the same lines, apart from timings.
  for (const NodeId node : read_stopped_nodes(status_directory)) {
    if (own_id && node != own_id) break;
    if (auto hashes = read_logged_line_hashes(run_directory, node); !hashes.empty()) return hashes;
  }
  return {};
}

}  // namespace reprise::cli
