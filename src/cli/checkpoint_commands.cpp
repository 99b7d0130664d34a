#include "cli/checkpoint_commands.hpp"

#include <fmt/chrono.h>
#include <fmt/format.h>

#include "checkpoint/stored_run.hpp"

namespace reprise::cli {
namespace {

const char* get_kind_name(CheckpointKind kind) {
  if (kind == CheckpointKind::automatic) return "automatic";
  return is_final(kind) ? "final" : "requested";
}

}  // namespace

void print_checkpoints(const std::string& run_directory, bool is_json) {
  const storage::StoredRun run(run_directory);
  const std::vector<CheckpointId> ids = list_checkpoints(run.get_record());
  std::size_t name_width = 4;
  const std::vector<std::string> names = list_checkpoint_names(run.get_record());
  for (const std::string& name : names) name_width = std::max(name_width, name.size());
  if (!is_json) fmt::print("{:{}}  {:9}  {:>14}  {}\n", "NAME", name_width, "KIND", "TASKS", "SAVED");
  auto entries = nlohmann::ordered_json::array();
  for (std::uint32_t index = 0; index < ids.size(); ++index) {
    const CheckpointId& id = ids[index];
    const std::string& name = names[index];
    const auto time = std::chrono::file_clock::to_sys(run.get_time(run.read_manifest(index)));
    const std::string time_text = fmt::format("{:%FT%TZ}", fmt::gmtime(std::chrono::system_clock::to_time_t(time)));
    if (!is_json)
      fmt::print("{:{}}  {:9}  {:>14}  {}\n", name, name_width, get_kind_name(id.kind), id.task_count, time_text);
    entries.push_back(
        {{"name", name}, {"kind", get_kind_name(id.kind)}, {"position", id.task_count}, {"time", time_text}});
  }
  if (is_json) fmt::print("{}\n", entries.dump());
}

}  // namespace reprise::cli
