// Where the files of a view are stored: the private copies of a process, and the real files that the writer changes.
#pragma once

#include <deque>
#include <map>
#include <string>

#include "files/server/file_view.hpp"

namespace reprise::files {

/// The directory that holds a process's own copies. Its functions throw Error if that disk fails.
class PrivateFiles {
 public:
  explicit PrivateFiles(std::string directory) : directory_(std::move(directory)) {}
  PrivateFiles(const PrivateFiles&) = delete;
  ~PrivateFiles() { remove_files(); }

  void remove_files();

  /// Returns an unused location.
  std::string allocate_location();
  /// An empty directory that stands for the view's directory `path` in descriptors and as the working directory.
  const std::string& get_proxy(const std::string& path, mode_t mode);
  /// Returns null if `path` has no proxy.
  [[nodiscard]] const std::string* find_proxy(const std::string& path) const;
  void rename_proxy(const std::string& old_path, const std::string& new_path);
  void remove_proxy(const std::string& path);
  /// Returns the former path of a recently removed proxy, which may still be a working directory, or null.
  [[nodiscard]] const std::string* find_removed_directory(const std::string& location) const;
  /// A process enters the real directory `path`, which the writer may rename earlier or later than this view.
  void add_entered_directory(const std::string& path);
  /// Returns null unless the directory `id` was entered.
  [[nodiscard]] const std::string* find_entered_directory(FileId id) const;
  /// Returns the path for which `location` is the proxy, or else `location`.
  [[nodiscard]] std::string translate_proxy(const std::string& location) const;

  /// Stands for `source`, with the attributes `file`, until its content is read. `cp`, for one, needs the same inode
  /// from stat() and from open(). `key` is its content key. Only the most recent placeholders are kept, besides the
  /// pinned ones.
  const std::string& get_placeholder(std::uint64_t key, const FileState& source, const FileAttributes& file,
                                     bool should_pin = false);
  /// Gives the placeholder of `key` the attributes of `file`, unless it is pinned or filled. Its inode stays.
  void update_placeholder(std::uint64_t key, const FileAttributes& file);
  /// The program has a descriptor of the placeholder, if `key` has one, and may read from it.
  void keep_until_filled(std::uint64_t key);
  [[nodiscard]] bool has_placeholder(std::uint64_t key) const { return placeholders_.contains(key); }
  /// Returns null unless the placeholder is pinned.
  [[nodiscard]] const std::string* find_pinned_placeholder(std::uint64_t key) const;
  /// Returns null unless `file` has a placeholder.
  const std::string* fill_placeholder(std::uint64_t key, const FileState& file);
  void remove_placeholder(std::uint64_t key);

  /// A full disk is the only sign of a failed write that the preloaded library does not see. Call this periodically.
  void check_free_space();
  [[nodiscard]] bool has_copies() const { return location_count_ != 0; }
  /// Throws Error, which names `path`, if the disk has been full.
  void require_complete_copies(const std::string& path);

 private:
  struct Placeholder {
    std::string location;
    FileAttributes attributes;  ///< At its creation or its last update.
    bool is_filled = false;
    bool is_pinned = false;
    bool is_awaited = false;  ///< See keep_until_filled().
  };

  const std::string directory_;
  std::map<std::uint64_t, Placeholder> placeholders_;
  std::deque<std::uint64_t> recent_keys_;
  std::uint64_t location_count_ = 0;
  std::map<std::string, std::string> proxies_;
  std::map<std::string, std::string> paths_by_proxy_;
  std::map<std::string, FileId> entered_directories_;
  std::deque<std::pair<std::string, std::string>> removed_proxies_;  ///< Each with its former path.
  std::map<FileId, std::string> entered_paths_;
  bool has_been_full_ = false;
};

/// Changes real directory entries. Each one passes through the epoch's fence directory, which the next writer removes,
/// so a writer that returns from a pause cannot complete a change that it has begun.
class RealFiles {
 public:
  explicit RealFiles(FileView& view) : view_(view) {}

  /// It is called before a real path loses its file or directory.
  std::function<void(const std::string& path)> prepare_removal = [](const std::string&) {};

  /// Throws RetryRequest if a later epoch has a writer.
  void check_epoch() { journal_.claim_epoch(view_.get_role().epoch, view_.get_role().start_position); }
  /// See VersionJournal::mark_directory(). The nodes of one machine share the journal, and need no marker.
  void mark_directory(const std::string& path) {
    if (view_.get_options().has_other_machines()) journal_.mark_directory(path);
  }
  /// Returns an unused hidden path beside `path`, whose missing directories it creates. Create it exclusively.
  std::string allocate_location(const std::string& path);
  /// Replaces whatever is at `path`.
  void move_file(const std::string& location, const std::string& path);
  /// The same for a copy that this layer has made. A power loss must not leave an empty file in place of a durable one.
  void move_copy(const std::string& location, const std::string& path);
  void remove_file(const std::string& path);
  void remove_tree(const std::string& path);
  void create_directory(const std::string& path, mode_t mode);
  void create_parent_directories(const std::string& path);
  /// A directory stays if it holds the staged or published files of later launches.
  void remove_directory(const std::string& path);

 private:
  /// Returns the file's new location, which is the old one if it is on another file system than the journal.
  std::string move_into_fence(const std::string& location);

  FileView& view_;
  VersionJournal& journal_ = view_.get_journal();
};

}  // namespace reprise::files
