#include "files/server/container_mounts.hpp"

#include <absl/strings/escaping.h>
#include <absl/strings/str_split.h>
#include <fmt/format.h>

#include <filesystem>
#include <fstream>

#include "files/server/system_files.hpp"

namespace reprise::files {
namespace {

/// The result has no slash at its end, even for the root.
std::string normalize_path(const std::string& path) {
  const std::string normal_path = std::filesystem::path(path).lexically_normal();
  return normal_path.substr(0, normal_path.find_last_not_of('/') + 1);
}

std::string decode_path(std::string_view field) {
  std::string path;
  absl::CUnescape(std::string(field), &path);
  return normalize_path(path);
}

}  // namespace

std::optional<ContainerMounts> ContainerMounts::read_mounts(pid_t pid) {
  static const FileId own_namespace = read_file_id("/proc/self/ns/mnt");
  const FileId peer_namespace = read_file_id(fmt::format("/proc/{}/ns/mnt", pid));
  if (peer_namespace == own_namespace || peer_namespace == FileId{}) return std::nullopt;
  ContainerMounts mounts;
  // After chroot(), the links in /proc and the mount table have different roots, so no path counts as shared.
  if (std::error_code error; std::filesystem::read_symlink(fmt::format("/proc/{}/root", pid), error) != "/")
    return mounts;
  mounts.container_mounts_ = parse_mounts(fmt::format("/proc/{}/mountinfo", pid));
  // The wrappers need /proc/self/fd, which a launcher lacks while it sets up the container.
  if (!read_attributes(fmt::format("/proc/{}/root/proc/self", pid)).exists()) return ContainerMounts();
  mounts.own_mounts_ = parse_mounts("/proc/self/mountinfo");
  return mounts;
}

std::vector<ContainerMounts::Mount> ContainerMounts::parse_mounts(const std::string& table_path) {
  std::vector<Mount> mounts;
  std::ifstream table(table_path);
  for (std::string line; std::getline(table, line);) {
    const std::vector<std::string> fields = absl::StrSplit(line, ' ');
    mounts.push_back(
        {{fields.at(2), decode_path(fields.at(3))}, decode_path(fields.at(4)), fields.at(5).starts_with("ro")});
  }
  return mounts;
}

const ContainerMounts::Mount* ContainerMounts::find_mount(const std::vector<Mount>& mounts,
                                                          const std::string& normal_path) {
  const Mount* visible_mount = nullptr;
  // A mount hides the earlier ones below it. The table may list the root after those that were moved onto it.
  for (const Mount& mount : mounts) {
    if (is_within(normal_path, mount.mount_point) && (visible_mount == nullptr || !mount.mount_point.empty()))
      visible_mount = &mount;
  }
  return visible_mount;
}

ContainerMounts::Location ContainerMounts::find_location(const std::vector<Mount>& mounts, const std::string& path) {
  const std::string normal_path = normalize_path(path);
  const Mount* mount = find_mount(mounts, normal_path);
  if (mount == nullptr) return {};
  return {mount->root.device, mount->root.path + normal_path.substr(mount->mount_point.size())};
}

bool ContainerMounts::is_read_only(const std::string& path) const {
  const Mount* mount = find_mount(container_mounts_, normalize_path(path));
  return mount != nullptr && mount->is_read_only;
}

bool ContainerMounts::is_shared(const std::string& path) const {
  const Location location = find_location(container_mounts_, path);
  return !location.device.empty() && location == find_location(own_mounts_, path);
}

std::optional<std::string> ContainerMounts::find_path_within(const std::string& path,
                                                             const std::string& directory) const {
  const Location location = find_location(container_mounts_, path);
  const Location base = find_location(own_mounts_, directory);
  if (location.device.empty() || location.device != base.device || !is_within(location.path, base.path))
    return std::nullopt;
  return directory + location.path.substr(base.path.size()) + (path.ends_with('/') ? "/" : "");
}

}  // namespace reprise::files
