#pragma once

#include <map>

#include "files/server/file_state.hpp"

namespace reprise::files {

/// What this process has put at a path. The default is a removal by the program.
struct OverlayEntry {
  FileSource source = FileSource::program;
  FileKind kind = FileKind::absent;
  std::string location{};    ///< Of the program's file.
  std::string first_path{};  ///< Of an output or a renamed original.
  std::uint64_t version = 0;
  bool is_temporary = false;  ///< See KeptVersion.
  /// One more than the stream position of the program's last change other than the creation of a directory, or 0.
  std::uint64_t end_position = 0;
  bool was_original = false;     ///< Of a removed file.
  std::uint64_t copied_key = 0;  ///< The content key of the original or the output that this file continues, or 0.
  VisibleTime visible_time{};
  bool is_history = false;  ///< The output is a store of append_fields.
};

/// The upper layer of a FileView: the paths that this process has changed, or has declared as outputs. Any other path
/// shows an original, or a member of its directory. No function touches a file.
class Overlay {
 public:
  [[nodiscard]] const std::map<std::string, OverlayEntry>& get_entries() const { return entries_; }
  [[nodiscard]] auto list_descendants(const std::string& path) const { return get_descendants(entries_, path); }
  [[nodiscard]] bool contains(const std::string& path) const { return entries_.contains(path); }
  /// Returns null if `path` has no entry.
  [[nodiscard]] const OverlayEntry* find_entry(const std::string& path) const {
    const auto entry = entries_.find(path);
    return entry != entries_.end() ? &entry->second : nullptr;
  }
  /// Returns the default if `path` has no entry.
  [[nodiscard]] OverlayEntry copy_entry(const std::string& path) const {
    return contains(path) ? entries_.at(path) : OverlayEntry{};
  }
  [[nodiscard]] bool has_source(const std::string& path, FileSource source) const {
    const OverlayEntry* entry = find_entry(path);
    return entry != nullptr && entry->source == source;
  }
  /// Returns null unless `path` holds an output whose launch has declared that same path.
  [[nodiscard]] const OverlayEntry* find_declared_output(const std::string& path) const {
    return has_source(path, FileSource::output) && entries_.at(path).first_path == path ? &entries_.at(path) : nullptr;
  }

  /// Returns the first path whose entry satisfies `predicate`.
  template <class Predicate>
  [[nodiscard]] std::optional<std::string> find_path(const Predicate& predicate) const {
    for (const auto& [path, entry] : entries_) {
      if (predicate(entry)) return path;
    }
    return std::nullopt;
  }

  void set_entry(const std::string& path, OverlayEntry entry) { entries_[path] = std::move(entry); }
  void remove_entry(const std::string& path) { entries_.erase(path); }
  void remove_descendants(const std::string& path) {
    const auto descendants = get_descendants(entries_, path);
    entries_.erase(descendants.begin(), descendants.end());
  }
  void forget_removals() {
    std::erase_if(entries_, [](const auto& entry) { return entry.second.kind == FileKind::absent; });
  }

  // These need an entry at `path`.
  void set_location(const std::string& path, const std::string& location) { entries_.at(path).location = location; }
  void set_copied_key(const std::string& path, std::uint64_t key) { entries_.at(path).copied_key = key; }
  void set_visible_time(const std::string& path, VisibleTime time) { entries_.at(path).visible_time = time; }

 private:
  std::map<std::string, OverlayEntry> entries_;
};

}  // namespace reprise::files
