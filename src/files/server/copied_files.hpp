#pragma once

#include "files/server/original_sizes.hpp"
#include "files/server/view_editor.hpp"

namespace reprise::files {

/// The program modifies a copy of an original or an output, since other nodes may still be reading its inode. This
/// class makes the copy stand for that inode: for the links, descriptors and mappings of the program, and on other
/// machines.
class CopiedFiles {
 public:
  CopiedFiles(FileView& view, ViewEditor& editor, Counters& counters)
      : view_(view), editor_(editor), counters_(counters) {}

  /// The program or a task gets the descriptor `reader` for `file`.
  void add_reader(const FileState& file, const Descriptor& reader);
  [[nodiscard]] bool has_reader(const FileState& file) const { return readers_.contains(view_.get_content_key(file)); }
  /// No descriptor of the file with `content_key` is open.
  void forget_readers(std::uint64_t content_key) { readers_.erase(content_key); }
  /// The program is about to write to `file`. See TaskReads::add_change().
  void check_task_readers(const FileState& file, const Access& access);
  [[nodiscard]] bool has_copy(const FileState& file) const { return copies_.contains(view_.get_content_key(file)); }
  /// The program has given `file` another hard link.
  void add_link(const FileState& file);
  /// For the writer, before it replaces `original`. See refuse_other_links(). Keeps the inode of another owner for
  /// restore_inodes().
  void keep_inode(const FileState& original);
  /// A copy has just replaced `original`. Unless `is_truncated`, it has the same content.
  void add_copy(const FileState& original, bool is_truncated, const Access& access);

  struct Replacement {
    ReplacedFile replaced_file;
    std::uint64_t index = 0;
    Descriptor copy;
    std::vector<Mapping> mappings;
  };
  /// See Operation::find_replacement.
  std::optional<Replacement> find_replacement(pid_t pid, std::uint64_t first_index);
  /// Follows each request of `caller_pid`. Throws Error if that has replaced a file which `root_pid` or a descendant
  /// has mapped, other than the caller. That process would read the old content without any call.
  void refuse_other_mappings(pid_t root_pid, pid_t caller_pid);
  /// Returns the link count of `file` without the journal's links, or 0 if the real count applies.
  [[nodiscard]] std::uint64_t count_links(const FileState& file) const;

  /// The program is about to write to `file` without truncating it, or to create it. On the writer, this throws Error
  /// if the writer of an earlier epoch has continued another content, and otherwise tells the other agents this one.
  void add_continued_file(const FileState& file);
  /// The program is about to open `file` for appending. See OriginalSizes.
  void verify_continued_file(const FileState& file, int flags, const Access& access);
  void publish_original_sizes() { original_sizes_.publish_sizes(); }
  /// Whether the other agents need the result of update_prefixes() between checkpoints.
  [[nodiscard]] bool has_published_prefixes() const {
    return options_.has_other_machines() && role_.is_writer() && !keys_with_prefix_.empty();
  }
  /// Finds out which copies still start with the content of their originals.
  const WriterRecords::Prefixes& update_prefixes();
  /// Throws Error if a copy continues another original than the checkpoint's rank 0 did.
  void verify_prefixes();
  /// Calls keep_inode() for the originals that a fast-forward has copied.
  void keep_inodes();
  /// For the writer, once all nodes have ended. Writes the copies to the kept inodes, which get their paths back.
  void restore_inodes();

 private:
  struct Reader {
    ReplacedFile file;
    std::string location;
  };

  /// The result does not exist if the program has removed the copy.
  FileState find_copy(std::uint64_t key);
  [[nodiscard]] std::vector<std::string> list_paths(std::uint64_t key) const;
  /// Those `mapped_files` that must move from `reader` to its copy.
  static std::vector<Mapping> select_mappings(const std::vector<MappedFile>& mapped_files, const Reader& reader);
  void publish_prefix(const std::string& name, const WriterRecords::Prefix& prefix);
  /// Throws Error if a writer on another machine has published a retained prefix of `name` other than `prefix`.
  void verify_published_prefix(const std::string& name, const WriterRecords::Prefix& prefix);
  /// Adds the content of the original `path` to `prefix`, if other machines may lack it and it is small enough.
  void record_content(const std::string& path, WriterRecords::Prefix& prefix);
  /// Whether this machine's original `name` matches `prefix`.
  bool has_original(const std::string& name, const WriterRecords::Prefix& prefix);
  /// Makes `prefix.content` the original `name` in the journal, unless a writer on this machine has changed that path.
  void restore_original(const std::string& name, const WriterRecords::Prefix& prefix);
  /// The program has seen another original than `expected`. Throws RestartError if a new process will see the right
  /// one, and otherwise Error.
  [[noreturn]] void reject_original(const std::string& name, const WriterRecords::Prefix& expected);
  bool has_kept_inode(const FileState& original);
  void restore_inode(std::uint64_t key, const std::string& inode_path);

  FileView& view_;
  const ViewOptions& options_ = view_.get_options();
  const ViewRole& role_ = view_.get_role();
  VersionJournal& journal_ = view_.get_journal();
  InputRecords& records_ = view_.get_records();
  Overlay& overlay_ = view_.get_overlay();
  ViewEditor& editor_;
  Counters& counters_;
  // By content key.
  std::map<std::uint64_t, FileState> copies_;  ///< The files that copies have replaced.
  std::multimap<std::uint64_t, Reader> readers_;
  std::vector<std::pair<std::uint64_t, Reader>> replaced_readers_;
  std::size_t checked_count_ = 0;  ///< refuse_other_mappings() is complete for this many of them.
  std::set<std::uint64_t> linked_keys_;
  std::set<std::uint64_t> keys_with_prefix_;

  /// The inodes and times of the files in `linked_keys_`. A skipped launch gives such a file another content key.
  std::set<std::pair<std::uint64_t, std::int64_t>> linked_inodes_;
  WriterRecords::Prefixes prefixes_;
  std::uint64_t recorded_bytes_ = 0;  ///< Of the contents in `prefixes_`.
  OriginalSizes original_sizes_{view_};
};

}  // namespace reprise::files
