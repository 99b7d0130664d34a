#include "files/server/abandoned_names.hpp"

#include <fmt/format.h>

#include "files/server/file_backups.hpp"
#include "files/server/system_files.hpp"

namespace reprise::files {
namespace {

/// What the writers have created with one path pattern at one position, without the names that they have in common.
struct Creations {
  std::map<std::uint64_t, std::vector<std::string>> old_paths;  ///< By epoch.
  std::size_t new_count = 0;
  bool has_new_result = false;  ///< A new name still exists, so any of the old ones may be a result too.
};

/// A path belongs to the group of its directory, and to those of the names which differ from it only in their decimal
/// digits, only in their hexadecimal ones, or only in the letters and digits before their extension.
std::vector<std::string> list_patterns(const std::string& path) {
  std::vector<std::string> patterns{get_parent_path(path)};
  const std::string name = get_file_name(path);
  const std::size_t stem_size = std::min(name.rfind('.'), name.size());
  const auto add_pattern = [&](std::string text, int (*is_variable)(int), const std::string& suffix) {
    std::erase_if(text, [&](unsigned char character) { return is_variable(character) != 0; });
    patterns.push_back(fmt::format("{}//{}/{}{}", patterns[0], patterns.size(), text, suffix));
  };
  add_pattern(name, isdigit, "");
  add_pattern(name, isxdigit, "");
  add_pattern(name.substr(0, stem_size), isalnum, fmt::format("{}/{}", name.substr(stem_size), name.size()));
  return patterns;
}

/// Returns null unless the program of some epoch has created the path of `versions`.
const KeptVersion* find_creation(const VersionJournal::Versions& versions) {
  const auto original = versions.find(0);
  return original != versions.end() && !original->second.exists() && original->second.is_changed_by_program
             ? &original->second
             : nullptr;
}

}  // namespace

std::set<std::uint64_t> list_abandoned_positions(const FileView& view) {
  std::set<std::uint64_t> positions;
  for (const auto& [path, versions] : view.get_journal().get_versions()) {
    const KeptVersion* creation = find_creation(versions);
    if (creation != nullptr && creation->epoch < view.get_role().epoch && !view.get_overlay().contains(path) &&
        read_attributes(path).exists())
      positions.insert(creation->end_position);
  }
  return positions;
}

void remove_abandoned_names(FileView& view, RealFiles& real_files,
                            const std::vector<std::uint64_t>& repeated_epochs) try {
  if (repeated_epochs.empty()) return;
  std::map<std::pair<std::string, std::uint64_t>, Creations> groups;
  for (const auto& [path, versions] : view.get_journal().get_versions()) {
    const KeptVersion* creation = find_creation(versions);
    if (creation == nullptr) continue;
    const std::uint64_t epoch = creation->epoch;
    const OverlayEntry* change = view.get_overlay().find_entry(path);
    for (const std::string& pattern : list_patterns(path)) {
      if (change == nullptr) {
        groups[{pattern, creation->end_position}].old_paths[epoch].push_back(path);
      } else if (epoch == view.get_role().epoch) {
        Creations& creations = groups[{pattern, view.get_usages().use_path(path).creation_position}];
        ++creations.new_count;
        creations.has_new_result |= change->kind != FileKind::absent;
      }
    }
  }
  for (const auto& [key, creations] : groups) {
    for (const auto& [epoch, paths] : creations.old_paths) {
      if (creations.has_new_result || paths.size() > creations.new_count ||
          std::ranges::count(repeated_epochs, epoch) == 0)
        continue;
      for (const std::string& path : paths) {
        if (!read_attributes(path).exists() || has_link_above(path) || view.get_journal().is_outside_copy(path))
          continue;
        back_up_tree(view, path);
        real_files.remove_tree(path);
      }
    }
  }
} catch (const std::runtime_error&) {  // The remaining entries only take up space.
}

}  // namespace reprise::files
