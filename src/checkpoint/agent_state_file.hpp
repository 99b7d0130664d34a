// The files in which an agent keeps its state, which includes the newest commit record.
#pragma once

#include <array>
#include <optional>

#include "platform/disk.hpp"

namespace reprise::storage {

/// In a node's directory.
inline constexpr std::array<const char*, 2> state_copy_names{"agent-state.0", "agent-state.1"};
/// In a shared checkpoint directory.
inline constexpr const char* shared_state_directory_name = "agent-states";

/// A file is "reprise-agent-state VERSION SIZE CHECKSUM\n", SIZE bytes of MessagePack, and padding.
std::string format_state_file(std::string_view body);
/// Returns the MessagePack, or nothing if the file is missing or corrupt. Throws Error if its version is unknown.
std::optional<std::string> read_state_file(Disk& disk, const Path& path);

}  // namespace reprise::storage
