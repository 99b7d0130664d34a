#pragma once

#include <linux/magic.h>
#include <sys/vfs.h>

#include <algorithm>
#include <array>
#include <string>

namespace reprise::files {

/// Whether `path` is on a type of file system that machines cannot share.
inline bool is_on_local_file_system(const std::string& path) {
  constexpr long zfs_magic = 0x2fc12fc1;
  constexpr long bcachefs_magic = 0xca451a4e;
  constexpr std::array<long, 10> types{EXT4_SUPER_MAGIC, XFS_SUPER_MAGIC, BTRFS_SUPER_MAGIC,     F2FS_SUPER_MAGIC,
                                       TMPFS_MAGIC,      RAMFS_MAGIC,     OVERLAYFS_SUPER_MAGIC, SQUASHFS_MAGIC,
                                       zfs_magic,        bcachefs_magic};
  struct statfs status {};
  return statfs(path.c_str(), &status) == 0 && std::ranges::count(types, status.f_type) != 0;
}

}  // namespace reprise::files
