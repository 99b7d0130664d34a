#pragma once

#include <functional>
#include <list>
#include <set>

#include "files/server/file_view.hpp"

namespace reprise::files {

/// Tells whether this process has changed the files that a shell pattern matches, so that the runtime may cache what it
/// has read from them.
class PatternWatches {
 public:
  struct Status {
    PatternState state;
    bool is_volatile = false;  ///< A file is open for writing, so it may change without a request.
  };

  explicit PatternWatches(FileView& view) : view_(view) {}

  /// The program changes `path`, or declares an output there. Call this before the overlay has that.
  void add_change(const std::string& path, bool is_declaration = false);
  /// The program changes its file `id`, which may have several paths.
  void add_linked_change(FileId id);
  /// `pattern` starts at the absolute `directory`, or is absolute itself.
  Status get_status(const std::string& directory, const std::string& pattern,
                    const std::function<bool(FileId)>& is_open_for_writing);

 private:
  struct Watch {
    std::string directory;
    std::string pattern;
    std::string prefix{};  ///< The directories before the first wildcard, resolved.
    std::string suffix{};  ///< The rest of the pattern.
    /// What the links in the pattern and its matches lead through or to. Absent until a change makes them matter.
    std::optional<std::set<std::string>> targets{};
    std::set<std::string> written_paths{};  ///< They may still be open for writing.
    std::uint64_t version = 0;
    std::uint64_t output_version = 0;
    bool is_changed = false;  ///< Since `version` was returned.
    bool has_new_output = false;
    bool is_direct = false;
  };

  void resolve_prefix(Watch& watch);
  /// Returns the matches that are, or may be, symbolic links.
  std::set<std::string> list_links(const Watch& watch);
  std::set<std::string> resolve_targets(const Watch& watch);
  void match_change(Watch& watch, const std::string& path, bool is_new_output);

  FileView& view_;
  std::list<Watch> watches_;  ///< The last used one first.
  /// Since the last get_status(). True for an output that replaces no file which a task may have read.
  std::map<std::string, bool> changed_paths_;
  bool has_executed_ = false;  ///< Tasks may have read the files of a watch.
  bool has_dropped_watch_ = false;
  std::uint64_t last_version_ = 0;
};

}  // namespace reprise::files
