#include "files/server/leftover_files.hpp"

#include <fmt/format.h>

#include "files/server/system_files.hpp"

namespace reprise::files {
namespace {

void refuse_leftover_tree(FileView& view, const std::string& path) {
  const FileAttributes file = read_attributes(path);
  const OverlayEntry* change = view.get_overlay().find_entry(path);
  const bool is_changed = change != nullptr;
  if (!file.exists() || get_file_name(path).starts_with(hidden_name_prefix) ||
      get_file_name(path) == bytecode_cache_name)
    return;
  if (file.is_directory() && (!is_changed || change->source == FileSource::program)) {
    for (const auto& [name, kind] : read_directory(path)) refuse_leftover_tree(view, fmt::format("{}/{}", path, name));
  } else if (!is_changed && read_change_time(path) <= view.get_options().input_log.start_time &&
             view.find_original(path).exists()) {
    throw Error(
        fmt::format("{} is on the machine that takes over rank 0, but the former one did not have it. Move it "
                    "away, with the other files that only some machines have, and pass --resume",
                    view.format_path(path)));
  }
}

}  // namespace

void refuse_leftover_files(FileView& view) {
  if (!view.get_options().has_other_machines()) return;
  std::vector<std::string> paths;  // The search adds usages.
  for (const auto& [path, usage] : view.get_usages().get_entries()) {
    if (view.get_records().was_absent_elsewhere(path)) paths.push_back(path);
  }
  for (const std::string& path : paths) refuse_leftover_tree(view, path);
}

}  // namespace reprise::files
