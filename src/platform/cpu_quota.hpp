#pragma once

#include <cstdint>
#include <filesystem>
#include <optional>

namespace reprise {

/// The whole cores, at least 1, that the strictest CPU quota of this process's control groups and their ancestors
/// allows. Both cgroup versions count. `root` holds the directories proc and sys.
std::optional<std::uint32_t> read_cpu_quota(const std::filesystem::path& root = "/");

}  // namespace reprise
