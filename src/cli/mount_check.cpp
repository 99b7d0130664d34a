#include "cli/mount_check.hpp"

#include <fmt/format.h>
#include <mntent.h>

#include <algorithm>
#include <array>
#include <filesystem>
#include <memory>
#include <stdexcept>

#include "files/protocol.hpp"

namespace reprise::cli {
namespace {

namespace fs = std::filesystem;

bool is_network_entry(const mntent& entry) {
  constexpr std::array<std::string_view, 12> types{"nfs",    "nfs4",  "cifs",   "smb3",      "ceph", "lustre",
                                                   "beegfs", "panfs", "wekafs", "glusterfs", "gpfs", "efs"};
  return std::ranges::count(types, entry.mnt_type) != 0 || hasmntopt(&entry, "_netdev") != nullptr;
}

/// Returns the deepest mount point in the table `table_path` that is at or above `path`, or an empty text.
std::string find_mount_point(const char* table_path, const std::string& path, bool is_network_only) {
  std::string deepest;
  const std::unique_ptr<FILE, int (*)(FILE*)> table(setmntent(table_path, "re"), endmntent);
  while (const mntent* entry = table ? getmntent(table.get()) : nullptr) {
    // Resolving the mount point itself may block, if it belongs to an unrelated server that is down.
    const std::string mount_point = (fs::path(entry->mnt_dir) / "").lexically_normal().parent_path();
    if (files::is_within(path, mount_point) && mount_point.size() > deepest.size() &&
        (!is_network_only || is_network_entry(*entry)))
      deepest = mount_point;
  }
  return deepest;
}

}  // namespace

void check_network_mount(const std::string& checkpoint_directory) {
  if (checkpoint_directory.empty()) return;
  std::error_code ignored;
  const std::string path = fs::weakly_canonical(fs::absolute(checkpoint_directory), ignored);
  const std::string mount_point = find_mount_point("/etc/fstab", path, true);
  if (mount_point.empty() || find_mount_point("/proc/self/mounts", path, false).size() >= mount_point.size()) return;
  throw std::invalid_argument(
      fmt::format("--checkpoint-directory {} is in the network file system {} of /etc/fstab, which is not mounted; "
                  "mount it, or name another directory",
                  checkpoint_directory, mount_point));
}

}  // namespace reprise::cli
