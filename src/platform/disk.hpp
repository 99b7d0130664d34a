// Files with POSIX durability: contents survive a power loss only after File::sync, and the creation, renaming or
// removal of a name only after Disk::sync_directory on its parent. Failures (ENOENT, ENOSPC, EIO and so on) are thrown
// as std::system_error with the path in the message.
#pragma once

#include <chrono>
#include <cstddef>
#include <cstdint>
#include <filesystem>
#include <memory>
#include <span>
#include <string>
#include <string_view>
#include <vector>

namespace reprise {

using Path = std::filesystem::path;

inline constexpr std::size_t uncached_block_bytes = 4096;

class File {
 public:
  virtual ~File() = default;
  /// Returns the filled prefix of `buffer`, which is shorter only at the end of the file.
  virtual std::string_view read_into(std::uint64_t offset, std::span<char> buffer) = 0;
  /// Returns fewer than `size` bytes only at the end of the file.
  std::string read(std::uint64_t offset, std::size_t size);
  /// A failure may leave a prefix of `bytes` written.
  virtual void write(std::uint64_t offset, std::string_view bytes) = 0;
  virtual void truncate(std::uint64_t size) = 0;
  /// After a failure, unsynced contents are undefined even if a later call succeeds.
  virtual void sync() = 0;
  /// Starts the write-back without waiting for it, so that several files can be synced in about the time of one.
  virtual void start_sync() {}
  /// Writes `head` and then `body`, and leaves neither in the page cache. `offset` and the total size are multiples of
  /// uncached_block_bytes. Unlike sync(), it makes nothing durable.
  virtual void write_uncached(std::uint64_t offset, std::string_view head, std::string_view body);
  virtual std::uint64_t get_size() = 0;
  /// The last call for a file that was written. NFS and Lustre may report a failed write only here, and the destructor
  /// ignores that.
  virtual void close() = 0;
};

/// Writes a new file that will rarely be read. The page cache would cost it several times the CPU time of the write
/// itself, and most on a virtual machine, whose host must first provide the pages.
class UncachedWriter {
 public:
  /// `file` must outlive this object. `header` is the start of its content.
  explicit UncachedWriter(File& file, std::string header = {}) : file_(file), remainder_(std::move(header)) {}

  void append_bytes(std::string_view bytes);
  /// Writes the last partial block. Call it before File::sync() or File::close().
  void flush_remainder();

 private:
  File& file_;
  std::uint64_t written_bytes_ = 0;
  std::string remainder_;
};

struct FileStatus {
  bool is_directory = false;
  std::uint32_t mode = 0;    ///< The permission bits.
  std::uint64_t device = 0;  ///< Identifies the file system within this machine.
  std::uint64_t link_count = 1;
};

struct MountIdentity {
  std::string mount_point;
  std::string volume;  ///< Differs between machines, and after the file system has been created again.
  bool operator==(const MountIdentity&) const = default;
};

enum class OpenMode {
  read,
  update,          ///< Read and write. Creates the file if it is missing.
  replace,         ///< Like update, and truncates the file.
  replace_private  ///< Like replace, with mode 0600.
};

/// Thread-safe.
class Disk {
 public:
  virtual ~Disk() = default;
  virtual std::unique_ptr<File> open_file(const Path& path, OpenMode mode) = 0;
  virtual bool exists(const Path& path) = 0;
  /// The space that this user may still use on the file system of `path`, which must exist.
  virtual std::uint64_t get_free_bytes(const Path& path) = 0;
  /// Returns the absolute path that a write to `path` would reach through symbolic links. The file may be missing.
  /// Fails if it is a directory, a device or another special file.
  virtual Path resolve_file(const Path& path) { return ("/" / path).lexically_normal(); }
  /// As resolve_file(), for a path of any type.
  virtual Path resolve_path(const Path& path) { return ("/" / path).lexically_normal(); }
  /// Follows symbolic links.
  virtual FileStatus get_status(const Path& path) = 0;
  /// Returns the mount of the nearest existing ancestor of `path`.
  virtual MountIdentity identify_mount(const Path& /*path*/) { return {}; }
  virtual void set_mode(const Path& /*path*/, std::uint32_t /*mode*/) {}
  /// The mode that the umask gives a new file.
  virtual std::uint32_t get_default_mode() { return 0; }
  /// The mode of a new file in `directory`, which may have a default ACL.
  virtual std::uint32_t get_creation_mode(const Path& /*directory*/) { return 0; }
  /// Gives `destination` the group, the ACLs and the mode of `source`.
  virtual void copy_access_rights(const Path& /*source*/, const Path& /*destination*/) {}
  /// If the private file `path` is in the directory of a project, gives it the group permissions of a new file there.
  virtual void share_with_project(const Path& /*path*/) {}
  /// Gives a file that was moved to `path` the group, the ACL and the mode of a new one there.
  virtual void inherit_access_rights(const Path& /*path*/) {}
  /// The parent must exist. Does nothing if the directory exists.
  virtual void create_directory(const Path& path) = 0;
  /// As create_directory(), with mode 0700.
  virtual void create_private_directory(const Path& path) { create_directory(path); }
  /// Returns the names of the entries in ascending order.
  virtual std::vector<std::string> list_directory(const Path& path) = 0;
  virtual void sync_directory(const Path& path) = 0;
  /// Atomically replaces `target`. Both paths must be on one file system.
  virtual void rename(const Path& source, const Path& target) = 0;
  /// Gives the file `source` the new name `target`, or else makes a synced copy there.
  virtual void link_or_copy(const Path& source, const Path& target);
  /// Returns a path that leads to `directory` while the result lives, even if another process renames the directory.
  virtual std::shared_ptr<const Path> pin_directory(const Path& directory) { return std::make_shared<Path>(directory); }
  /// Holds an advisory lock of `directory` while the result lives. Returns null if the file system has no such lock, or
  /// if another process has held it for `timeout`.
  virtual std::shared_ptr<const void> lock_directory(const Path& /*directory*/, std::chrono::seconds /*timeout*/) {
    return nullptr;
  }
  /// Atomically swaps two existing paths. Returns false if their file system cannot do that.
  virtual bool exchange(const Path& source, const Path& target) = 0;
  /// Does nothing unless `path` is an empty directory that can be removed.
  virtual void remove_empty_directory(const Path& path) = 0;
  /// Removes a file or a directory tree. Does nothing if `path` is missing.
  virtual void remove(const Path& path) = 0;
};

std::string read_file(Disk& disk, const Path& path);
/// Replaces the content of `path`, neither atomically nor durably.
void write_file(Disk& disk, const Path& path, std::string_view bytes, OpenMode mode = OpenMode::replace);
/// Syncs a file that was written through another descriptor.
void sync_file(Disk& disk, const Path& path);

/// Creates `path` and its missing ancestors, durably. A directory that exists may not be durable, so call this before
/// the first use in each process even then.
void create_directories(Disk& disk, const Path& path);

/// Replaces `path` atomically and durably through `path` + ".tmp". Two calls for one path must not overlap.
void write_file_atomically(Disk& disk, const Path& path, std::string_view bytes, OpenMode mode = OpenMode::replace);

Disk& get_system_disk();
/// Its pin_directory() returns the path itself. The file layer takes a path through /proc for a direct one.
Disk& get_unpinned_system_disk();

}  // namespace reprise
