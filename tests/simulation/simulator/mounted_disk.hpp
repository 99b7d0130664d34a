#pragma once

#include "platform/disk.hpp"

namespace reprise::simulation {

/// A machine's view of its own disk, with a shared file system at /shared and one in memory at /dev/shm.
class MountedDisk final : public Disk {
 public:
  MountedDisk(Disk& local_disk, Disk& shared_disk, Disk& memory_disk)
      : local_disk_(local_disk), shared_disk_(shared_disk), memory_disk_(memory_disk) {}

  std::unique_ptr<File> open_file(const Path& path, OpenMode mode) override {
    return select_disk(path).open_file(path, mode);
  }
  bool exists(const Path& path) override { return select_disk(path).exists(path); }
  void create_directory(const Path& path) override { select_disk(path).create_directory(path); }
  std::vector<std::string> list_directory(const Path& path) override { return select_disk(path).list_directory(path); }
  void sync_directory(const Path& path) override { select_disk(path).sync_directory(path); }
  void rename(const Path& source, const Path& target) override { select_disk(source).rename(source, target); }
  bool exchange(const Path& source, const Path& target) override {
    return select_disk(source).exchange(source, target);
  }
  void remove_empty_directory(const Path& path) override { select_disk(path).remove_empty_directory(path); }
  FileStatus get_status(const Path& path) override { return select_disk(path).get_status(path); }
  void remove(const Path& path) override { select_disk(path).remove(path); }
  std::uint64_t get_free_bytes(const Path& path) override { return select_disk(path).get_free_bytes(path); }

 private:
  Disk& select_disk(const Path& path) {
    if (path.native().starts_with("/dev/shm")) return memory_disk_;
    return path.native().starts_with("/shared") ? shared_disk_ : local_disk_;
  }

  Disk& local_disk_;
  Disk& shared_disk_;
  Disk& memory_disk_;
};

}  // namespace reprise::simulation
