#pragma once

#include <deque>
#include <optional>

#include "files/server/file_state.hpp"

namespace reprise::files {

/// Returns `directory` without the numbers at its end, which are part of the keys of a store's chunks.
inline std::string strip_chunk_directories(std::string directory) {
  while (!directory.empty() && get_file_name(directory).find_first_not_of("0123456789") == std::string::npos)
    directory = get_parent_path(directory);
  return directory;
}

/// The originals that tasks have used under UntrackedReads. The view forgets all but the latest, and then knows as much
/// about them as about the inputs of another node's tasks.
class UntrackedPaths {
 public:
  struct Entry {
    std::string path;
    std::uint64_t content_key = 0;
    FileId id;
  };

  void add_entry(Entry entry) { entries_.push_back(std::move(entry)); }
  /// Removes an entry that is not among the latest.
  std::optional<Entry> take_expired_entry() {
    if (entries_.size() <= min_entry_count) return std::nullopt;
    std::optional entry = std::move(entries_.front());
    entries_.pop_front();
    return entry;
  }

 private:
  /// It covers the files that the runtime has open.
  static constexpr std::size_t min_entry_count = 1024;

  std::deque<Entry> entries_;
};

}  // namespace reprise::files
