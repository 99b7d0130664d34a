#pragma once

#include "files/server/view_editor.hpp"

namespace reprise::files {

/// Precedes a change of attributes. The VisibleTime of `path` then applies only while the file keeps `real_time`.
void pin_visible_time(FileView& view, const std::string& path, std::int64_t real_time);

/// The mode and the time of the originals and outputs whose content the program does not change. The writer changes
/// those of the real file, after it has added them to the journal. Any other process changes a pinned placeholder.
class AttributeChanges {
 public:
  AttributeChanges(FileView& view, ViewEditor& editor) : view_(view), editor_(editor) {}

  /// Returns the placeholder that has the mode and the time of `file` in this view, or null if it needs none.
  const std::string* find_placeholder(const FileState& file);
  /// The attributes of `file`, with the changes that this process has made so far.
  FileAttributes get_attributes(const FileState& file);
  /// Returns `file`, with the location on which the writer changes the attributes if it has done so.
  FileState locate_changed_file(FileState file);
  /// Returns the location on which the program changes the attributes of the regular `file`.
  std::string prepare_change(const FileState& file, const Access& access);
  /// Whether the program has changed an attribute of `file` since the launch of the task at `position`.
  [[nodiscard]] bool has_changed_since(const FileState& file, std::uint64_t position) const;
  /// Applies the changes of a fast-forward to the real files.
  void install_changes();
  [[nodiscard]] bool has_changed_outputs() const { return has_changed_outputs_; }

 private:
  [[nodiscard]] const FileAttributes* find_first_attributes(const FileState& file) const;

  FileView& view_;
  VersionJournal& journal_ = view_.get_journal();
  ViewEditor& editor_;
  std::set<std::uint64_t> real_keys_;  ///< The content keys of the real files that this process has changed.
  /// By content key: the latest position at which the program has changed an attribute while tasks were unfinished.
  std::map<std::uint64_t, std::uint64_t> change_positions_;
  bool has_changed_outputs_ = false;
};

}  // namespace reprise::files
