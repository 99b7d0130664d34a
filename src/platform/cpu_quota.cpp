#include "platform/cpu_quota.hpp"

#include <algorithm>
#include <fstream>
#include <string>

namespace reprise {
namespace {

namespace fs = std::filesystem;

/// Without a quota, version 2 has the word "max" and version 1 has -1.
std::optional<std::uint32_t> read_group_quota(const fs::path& directory) {
  std::int64_t quota = 0;
  std::int64_t period = 0;
  if (!(std::ifstream(directory / "cpu.max") >> quota >> period)) {
    std::ifstream(directory / "cpu.cfs_quota_us") >> quota;
    std::ifstream(directory / "cpu.cfs_period_us") >> period;
  }
  if (quota <= 0 || period <= 0) return std::nullopt;
  return static_cast<std::uint32_t>(std::max<std::int64_t>(1, quota / period));
}

}  // namespace

std::optional<std::uint32_t> read_cpu_quota(const fs::path& root) {
  std::optional<std::uint32_t> core_count;
  std::ifstream groups(root / "proc/self/cgroup");
  for (std::string id, controllers, group;
       std::getline(groups, id, ':') && std::getline(groups, controllers, ':') && std::getline(groups, group);) {
    if (!controllers.empty() && (',' + controllers + ',').find(",cpu,") == std::string::npos) continue;
    // A container may have its own group at the mount point, so the path's other directories need not exist.
    fs::path directory = root / "sys/fs/cgroup" / (controllers.empty() ? "" : "cpu");
    for (const fs::path& name : fs::path(group)) {
      directory /= name.relative_path();
      if (const auto quota = read_group_quota(directory)) core_count = std::min(*quota, core_count.value_or(*quota));
    }
  }
  return core_count;
}

}  // namespace reprise
