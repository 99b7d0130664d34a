#include "files/server/hard_links.hpp"

#include <fmt/format.h>

#include "files/server/system_files.hpp"

namespace reprise::files {
namespace {

namespace fs = std::filesystem;

/// The run directory, and the run directories and journals of earlier jobs beside it or in the working directory.
std::set<fs::path> list_run_directories(const ViewOptions& options) {
  std::error_code error;
  std::set<fs::path> directories{fs::canonical(options.run_directory, error)};
  const std::string journal_name = get_file_name(options.journal_parent_directory);
  for (const fs::path& parent : {fs::path(options.working_directory), directories.begin()->parent_path()}) {
    for (fs::directory_iterator entry(parent, error), end; entry != end; entry.increment(error)) {
      const bool is_journal = entry->path().filename().native().starts_with(hidden_name_prefix);
      if (!entry->is_symlink(error) && (is_journal || fs::exists(entry->path() / journal_name, error)))
        directories.insert(fs::canonical(*entry, error));
    }
  }
  return directories;
}

}  // namespace

void refuse_other_links(const FileView& view, const FileState& original, const std::string& kept_path) {
  std::set<std::string> paths{original.path, original.first_path};
  for (const auto& [path, change] : view.get_overlay().get_entries()) {
    if (change.first_path == original.first_path) paths.insert(path);
  }
  const auto is_other_file = [&](const std::string& path) { return read_attributes(path).inode != original.inode; };
  std::erase_if(paths, is_other_file);
  if (paths.empty() && is_other_file(kept_path)) return;
  const std::string location = paths.empty() ? kept_path : *paths.begin();
  const std::uint64_t link_count = read_attributes(location).link_count;
  const FileId id = read_file_id(location);
  for (const fs::path& directory : list_run_directories(view.get_options())) {
    std::error_code error;
    for (fs::recursive_directory_iterator entry(directory, error), end; entry != end; entry.increment(error)) {
      if (!entry->is_symlink(error) && read_file_id(entry->path()) == id) paths.insert(entry->path());
    }
  }
  // Another node may add or remove a link of its own meanwhile.
  if (std::min(link_count, read_attributes(location).link_count) <= paths.size()) return;
  throw Error(
      fmt::format("code outside tasks writes to {}, which has another hard link that a recovery could not keep up to "
                  "date. Replace the file by a copy, or the other link by a symbolic link",
                  view.format_path(original.path)));
}

}  // namespace reprise::files
