#pragma once

#include <map>
#include <optional>

#include "platform/disk.hpp"
#include "simulation/simulator/scheduler.hpp"

namespace reprise::simulation {

/// The content of every file by absolute path. A directory has no content.
using DiskSnapshot = std::map<Path, std::optional<std::string>>;

/// A file system that keeps only what POSIX promises across a power loss. Relative paths start at the root.
/// The Disk and File calls take simulated time; the others are instantaneous.
class SimulatedDisk final : public Disk {
 public:
  explicit SimulatedDisk(Scheduler& scheduler);

  std::unique_ptr<File> open_file(const Path& path, OpenMode mode) override;
  bool exists(const Path& path) override;
  std::uint64_t get_free_bytes(const Path& /*path*/) override { return is_full_ ? 0 : std::uint64_t{1} << 40; }
  void create_directory(const Path& path) override;
  std::vector<std::string> list_directory(const Path& path) override;
  void sync_directory(const Path& path) override;
  void rename(const Path& source, const Path& target) override;
  bool exchange(const Path& source, const Path& target) override;
  void remove_empty_directory(const Path& path) override;
  void remove(const Path& path) override;
  FileStatus get_status(const Path& path) override;

  /// What a reader would see now.
  [[nodiscard]] DiskSnapshot get_visible_snapshot() const;
  /// What is certain to survive a power loss.
  [[nodiscard]] DiskSnapshot get_durable_snapshot() const;
  /// Replaces the contents: with an old snapshot for a rolled-back disk, or with {} for an empty one.
  void restore_snapshot(const DiskSnapshot& snapshot);
  /// Keeps a random subset of the unsynced changes, and tears unsynced files.
  void lose_unsynced_writes();
  /// While full, creating or extending a file fails with ENOSPC.
  void set_full(bool is_full) { is_full_ = is_full; }
  /// Each sync takes this much longer.
  void set_sync_delay(Duration delay) { sync_delay_ = delay; }
  /// `observer` runs in the renaming process, and must not block.
  void set_rename_observer(std::function<void(const Path& target)> observer) { rename_observer_ = std::move(observer); }

 private:
  struct Inode;
  class OpenFile;
  /// Binds `name` in `directory` to `inode`, or removes it if that is null.
  struct Link {
    std::shared_ptr<Inode> directory;
    std::string name;
    std::shared_ptr<Inode> inode;
    std::uint64_t sequence = 0;
  };

  void wait_for_device(Duration maximum = std::chrono::microseconds(200));
  void wait_for_sync();
  void check_free_space(const Path& path) const;
  [[nodiscard]] std::shared_ptr<Inode> find_inode(const Path& path) const;
  [[nodiscard]] std::shared_ptr<Inode> get_directory(const Path& path) const;
  [[nodiscard]] Link create_link(const Path& path, std::shared_ptr<Inode> inode);
  void apply_links(const std::vector<Link>& links);
  /// Makes each selected operation durable.
  void persist_operations(const std::function<bool(const std::vector<Link>&)>& is_selected);
  [[nodiscard]] DiskSnapshot collect_snapshot(bool is_durable,
                                              const std::function<std::string(const Inode&)>& get_content) const;

  Scheduler& scheduler_;
  std::shared_ptr<Inode> root_;
  std::vector<std::vector<Link>> unsynced_operations_;  ///< The links of one operation persist atomically.
  std::uint64_t last_sequence_ = 0;
  Duration sync_delay_{0};
  bool is_full_ = false;
  std::function<void(const Path&)> rename_observer_;
};

}  // namespace reprise::simulation
