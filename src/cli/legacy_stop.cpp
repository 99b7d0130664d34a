#include "cli/legacy_stop.hpp"

#include <fstream>
#include <nlohmann/json.hpp>
#include <sstream>

#include "cli/run_directory.hpp"
#include "cluster/output_tracker.hpp"

namespace reprise::cli {

std::deque<std::uint64_t> read_stopped_line_hashes(const Path& status_directory, const Path& run_directory,
                                                   std::optional<NodeId> own_id) {
  const auto status = nlohmann::json::parse(std::ifstream(status_directory / "status.json"), nullptr, false);
  if (!status.is_object() || !status.value("message", "").starts_with("stopped at the checkpoint")) return {};
  // The other active nodes have logged the same lines, apart from timings.
  for (const NodeId node : status.value("workers", std::vector<NodeId>())) {
    if (own_id && node != own_id) break;
    cluster::OutputTracker tracker(std::nullopt);
    for (const char* name : {"program.log.old", "program.log"}) {
      std::ostringstream text;
      text << std::ifstream(get_node_directory(run_directory, node) / name).rdbuf();
      tracker.append_text(text.view(), {});
    }
    if (tracker.get_pending_bytes() != 0) return cluster::hash_last_lines(tracker.take_lines({}).lines);
  }
  return {};
}

}  // namespace reprise::cli
