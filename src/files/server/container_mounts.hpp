// Maps the paths of a process in another mount namespace to those of the view.
#pragma once

#include <sys/types.h>

#include <optional>
#include <string>
#include <vector>

namespace reprise::files {

class ContainerMounts {
 public:
  /// Returns nothing if `pid` has the mount namespace of this process.
  static std::optional<ContainerMounts> read_mounts(pid_t pid);

  /// Whether the absolute `path` has the same meaning for both processes.
  [[nodiscard]] bool is_shared(const std::string& path) const;
  /// Whether the container has `path` on a read-only mount.
  [[nodiscard]] bool is_read_only(const std::string& path) const;
  /// Returns this process's path for the container's `path`, if it lies within this process's `directory`.
  [[nodiscard]] std::optional<std::string> find_path_within(const std::string& path,
                                                            const std::string& directory) const;

 private:
  /// A path from the root of a file system, which is empty for that root.
  struct Location {
    std::string device;
    std::string path;
    bool operator==(const Location&) const = default;
  };
  struct Mount {
    Location root;
    std::string mount_point;
    bool is_read_only = false;
  };

  static std::vector<Mount> parse_mounts(const std::string& table_path);
  static const Mount* find_mount(const std::vector<Mount>& mounts, const std::string& normal_path);
  static Location find_location(const std::vector<Mount>& mounts, const std::string& path);

  std::vector<Mount> container_mounts_;
  std::vector<Mount> own_mounts_;
};

}  // namespace reprise::files
