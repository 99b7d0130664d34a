#include "files/server/pattern_watches.hpp"

#include <fnmatch.h>

#include "files/server/system_files.hpp"
#include "files/shell_pattern.hpp"

namespace reprise::files {
namespace {

constexpr std::size_t max_watch_count = 256;
/// Beyond this, the watches are dropped, and created anew from the overlay.
constexpr std::size_t max_changed_path_count = 4096;

/// Whether `path` is a match of `pattern`, or lies above or below one.
bool overlaps_pattern(const std::string& path, std::string pattern) {
  // Only as many components as the path has.
  for (auto count = std::ranges::count(pattern, '/') - std::ranges::count(path, '/'); count > 0; --count)
    pattern = get_parent_path(pattern);
  return is_within(path, pattern) ||
         fnmatch(pattern.c_str(), path.c_str(), FNM_PATHNAME | FNM_PERIOD | FNM_LEADING_DIR) == 0;
}

/// Whether `path` is in `paths`, or lies above or below one of them.
bool overlaps_paths(std::string path, const std::set<std::string>& paths) {
  if (const auto members = get_descendants(paths, path); members.begin() != members.end()) return true;
  for (; !path.empty(); path = get_parent_path(path)) {
    if (paths.contains(path)) return true;
  }
  return false;
}

}  // namespace

void PatternWatches::add_change(const std::string& path, bool is_declaration) {
  if (watches_.empty()) return;
  has_executed_ |= view_.get_role().is_executing;
  const Overlay& overlay = view_.get_overlay();
  const bool is_new_output =
      is_declaration &&
      (overlay.contains(path)
           ? overlay.find_declared_output(path) != nullptr
           : !has_executed_ ||
                 !view_.get_usages().get_usage(path).original_attributes.value_or(FileAttributes{}).exists());
  changed_paths_.try_emplace(path, true).first->second &= is_new_output;
  if (changed_paths_.size() <= max_changed_path_count) return;
  changed_paths_.clear();
  watches_.clear();
  has_dropped_watch_ = true;
}

void PatternWatches::add_linked_change(FileId id) {
  if (watches_.empty()) return;
  for (const auto& [path, entry] : view_.get_overlay().get_entries()) {
    if (!entry.location.empty() && read_file_id(entry.location) == id) add_change(path);
  }
}

void PatternWatches::resolve_prefix(Watch& watch) {
  const std::size_t separator = watch.pattern.rfind('/', watch.pattern.find_first_of("*?["));
  const std::size_t size = separator == std::string::npos ? 0 : separator + 1;
  const FileState prefix =
      view_.resolve_path(watch.directory + '/' + watch.pattern.substr(0, size), true, internal_access);
  watch.prefix = prefix.path.substr(0, prefix.path.find_last_not_of('/') + 1);
  watch.suffix = watch.pattern.substr(size);
  watch.is_direct = is_system_path(watch.prefix) || (prefix.source == FileSource::direct && !watch.prefix.empty()) ||
                    view_.is_direct(watch.prefix + '/' + watch.suffix);
}

std::set<std::string> PatternWatches::list_links(const Watch& watch) {
  std::set<std::string> paths;
  std::vector<std::string> matches = list_matches(watch.prefix, watch.suffix).value_or(std::vector<std::string>());
  matches.push_back(watch.suffix);  // A name may have the characters of a wildcard.
  const bool has_directory_wildcard = watch.suffix.find('/') != std::string::npos;
  for (const std::string& match : matches) {
    const std::string path = watch.prefix + '/' + match;
    if (read_attributes(path).kind == FileKind::symlink || (has_directory_wildcard && has_link_above(path)))
      paths.insert(path);
  }
  const auto add_link = [&](const std::string& path, FileKind kind) {
    if (kind == FileKind::symlink && overlaps_pattern(path.substr(watch.prefix.size() + 1), watch.suffix))
      paths.insert(path);
  };
  // The writer may be ahead of this process.
  view_.get_journal().read_new_entries({});
  for (const auto& [path, versions] : get_descendants(view_.get_journal().get_versions(), watch.prefix)) {
    if (!versions.empty()) add_link(path, versions.begin()->second.kind);
  }
  for (const auto& [path, entry] : view_.get_overlay().list_descendants(watch.prefix)) add_link(path, entry.kind);
  return paths;
}

std::set<std::string> PatternWatches::resolve_targets(const Watch& watch) {
  std::set<std::string> targets;
  std::vector<FileState> links;
  const std::string spelled_prefix = watch.pattern.substr(0, watch.pattern.size() - watch.suffix.size());
  std::set<std::string> paths = list_links(watch);
  const std::string prefix = *paths.insert(watch.directory + '/' + spelled_prefix).first;
  for (const std::string& path : paths) {
    try {
      const FileState target = view_.resolve_path(path, true, internal_access, &links);
      if (path != prefix) targets.insert(target.path);
    } catch (const std::system_error&) {  // The reader reports it.
    }
  }
  for (const FileState& link : links) targets.insert(link.path);
  return targets;
}

void PatternWatches::match_change(Watch& watch, const std::string& path, bool is_new_output) {
  const bool is_match =
      is_within(watch.prefix, path) ||
      (is_within(path, watch.prefix) && overlaps_pattern(path.substr(watch.prefix.size() + 1), watch.suffix));
  if (is_match && is_new_output && get_file_name(watch.suffix).find_first_of("*?[") != std::string::npos &&
      std::ranges::count(path, '/') == std::ranges::count(watch.prefix + '/' + watch.suffix, '/')) {
    watch.has_new_output = true;
    return;
  }
  if (!is_match && !watch.targets) watch.targets = resolve_targets(watch);
  if (!is_match && !overlaps_paths(path, *watch.targets)) return;
  watch.is_changed = true;
  watch.has_new_output |= view_.get_overlay().find_declared_output(path) != nullptr;
  watch.written_paths.insert(path);
}

PatternWatches::Status PatternWatches::get_status(const std::string& directory, const std::string& pattern,
                                                  const std::function<bool(FileId)>& is_open_for_writing) {
  for (Watch& watch : watches_) {
    for (const auto& [path, is_new_output] : changed_paths_) match_change(watch, path, is_new_output);
  }
  has_executed_ |= view_.get_role().is_executing;
  changed_paths_.clear();
  const auto known = std::ranges::find_if(
      watches_, [&](const Watch& watch) { return watch.directory == directory && watch.pattern == pattern; });
  if (known != watches_.end()) {
    watches_.splice(watches_.begin(), watches_, known);
  } else {
    Watch watch{directory, pattern};
    resolve_prefix(watch);
    for (const auto& [path, entry] : view_.get_overlay().get_entries()) {
      const bool is_output = entry.source == FileSource::output && entry.first_path == path;
      if (entry.source != FileSource::task) match_change(watch, path, is_output && !has_dropped_watch_);
    }
    watches_.push_front(std::move(watch));
    has_dropped_watch_ |= watches_.size() > max_watch_count;
    if (watches_.size() > max_watch_count) watches_.pop_back();
  }
  Watch& watch = watches_.front();
  if (watch.is_changed) {  // A link may lead elsewhere now.
    resolve_prefix(watch);
    watch.targets.reset();
    watch.version = ++last_version_;
  }
  if (std::exchange(watch.has_new_output, false) || (watch.is_changed && watch.output_version != 0))
    watch.output_version = ++last_version_;
  std::erase_if(watch.written_paths, [&](const std::string& path) {
    const OverlayEntry* entry = view_.get_overlay().find_entry(path);
    return entry == nullptr || entry->kind != FileKind::regular || entry->location.empty() ||
           !is_open_for_writing(read_file_id(entry->location));
  });
  watch.is_changed = !watch.written_paths.empty();
  return {{directory, watch.version, watch.output_version, !watch.is_direct}, watch.is_changed};
}

}  // namespace reprise::files
