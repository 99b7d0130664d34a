#pragma once

#include <unistd.h>

#include <functional>
#include <map>
#include <memory>
#include <vector>

#include "files/output_change.hpp"
#include "files/server/file_storage.hpp"
#include "files/server/file_view.hpp"

namespace reprise::files {

/// Whether the journal has the content of the resolved `file`.
inline bool has_kept_content(const FileState& file) {
  return file.is_kept && !file.location.empty() && file.location != file.first_path;
}

/// What code outside tasks has done to outputs, for the catalog of their copies. The catalog of a new epoch starts from
/// list_changes(), so that it agrees with the view, and then follows take_new_changes().
class OutputHistory {
 public:
  OutputHistory(FileView& view, PrivateFiles& private_files, Counters& counters)
      : view_(view), private_files_(private_files), counters_(counters) {}

  /// `change` replaces `previous` at `path`, for a launch or for the program at `position`. This may take over the
  /// private copy of `previous`.
  void record_change(const std::string& path, OverlayEntry& previous, const OverlayEntry& change,
                     std::uint64_t position);
  /// The program sets the `mode` of the resolved `file` at `position`.
  void record_mode(const FileState& file, mode_t mode, std::uint64_t position);
  /// Call this before the program gives the resolved `file` a further path.
  void prepare_link(const FileState& file);
  [[nodiscard]] bool is_empty() const { return entries_.empty() && hidden_files_.empty(); }
  /// Whether the program has given an output the name `path`.
  [[nodiscard]] bool has_link(const std::string& path) const;
  /// How many paths of the view lead to the resolved output `file`.
  [[nodiscard]] std::uint64_t count_paths(const FileState& file) const;
  /// The latest change of each path. A link whose content this machine lacks has a location.
  std::vector<OutputChange> list_changes();
  /// The writer's changes since the last call of either function, in program order.
  std::vector<OutputChange> take_new_changes();
  /// For the writer. Lets the journal's content of some of the renamed outputs that the user has removed expire.
  void expire_removed_outputs(std::uint64_t acknowledged_position);
  /// For the writer, once its program has ended. See `final_changes_name`.
  void save_final_changes() const;
  /// Returns the file that the catalog has restored for the link `path`, or an empty text. The caller removes it.
  std::string take_restored_file(const std::string& path);
  /// Passes the program's changes that launches have replaced in the view, but whose tasks were all skipped, to
  /// `install`. Each has a location, or is a removal.
  void install_hidden_files(const std::function<void(const std::string& path, OverlayEntry& change)>& install);

 private:
  /// What the program had left at the path of a launch. It owns the private copy of `change`.
  struct HiddenContent {
    HiddenContent(OverlayEntry hidden_change, OutputChange hidden_link)
        : change(std::move(hidden_change)), link(std::move(hidden_link)) {}
    HiddenContent(const HiddenContent&) = delete;
    HiddenContent& operator=(const HiddenContent&) = delete;
    ~HiddenContent() { unlink(change.location.c_str()); }

    const OverlayEntry change;
    const OutputChange link;  ///< It has a source if `change` is an output.
  };
  using SourceKey = std::pair<std::string, std::uint64_t>;  ///< The first path and the version.
  /// A version that has other paths than that of its launch.
  struct Source {
    std::uint64_t position = 0;                      ///< Of its first link.
    std::shared_ptr<const HiddenContent> content{};  ///< Set if its task was skipped.
    std::size_t link_count = 0;
  };
  struct Entry {
    OutputChange change;
    std::optional<SourceKey> source{};
  };

  struct HiddenFile {
    std::shared_ptr<const HiddenContent> content;
    std::uint64_t position = 0;                       ///< Of the first launch since the program's change.
    std::optional<FileAttributes> real_attributes{};  ///< For the writer: the file that stays until a task runs.
    std::string marker_location{};                    ///< See OutputChange::is_launch.
  };

  /// Returns the file with `content`, or an empty text if only the catalog has it.
  std::string locate_content(const HiddenContent& content);
  [[nodiscard]] OutputChange describe_launch(const std::string& path, std::uint64_t position) const;
  void record_launch(const std::string& path, OverlayEntry& previous, const OverlayEntry& launch);
  void add_new_change(OutputChange change);
  [[nodiscard]] bool holds_output(const std::string& path) const;
  [[nodiscard]] bool needs_restoration(const Entry& link);
  void remove_link(Entry& entry);

  FileView& view_;
  const ViewRole& role_ = view_.get_role();
  PrivateFiles& private_files_;
  Counters& counters_;
  std::map<std::string, Entry> entries_;  ///< By path.
  std::map<SourceKey, Source> sources_;
  std::map<SourceKey, OutputChange> mode_changes_;
  std::map<std::string, HiddenFile> hidden_files_;  ///< By path.
  std::vector<OutputChange> new_changes_;
  std::string removal_check_cursor_;  ///< The key in `entries_` at which expire_removed_outputs() continues.
};

}  // namespace reprise::files
