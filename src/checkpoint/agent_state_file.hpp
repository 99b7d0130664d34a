// The files in which an agent keeps its state, which includes the newest commit record.
#pragma once

#include <array>
#include <optional>

#include "platform/disk.hpp"

namespace reprise::storage {

/// In a node's directory.
inline constexpr std::array<const char*, 2> state_copy_names{"agent-state.0", "agent-state.1"};
/// In a node's directory, or in a shared checkpoint directory.
inline constexpr const char* pack_directory_name = "checkpoints";
/// In a shared checkpoint directory.
inline constexpr const char* shared_state_directory_name = "agent-states";

/// A file is "reprise-agent-state VERSION SIZE CHECKSUM\n", SIZE bytes of MessagePack, and padding.
std::string format_state_file(std::string_view body);

// These return the MessagePack, or nothing if all files are missing or corrupt. They throw Error if a file cannot be
// read and no other one takes its place, or if its version is unknown.

std::optional<std::string> read_node_state_file(Disk& disk, const Path& node_directory);
/// Reads the file of the latest epoch.
std::optional<std::string> read_shared_state_file(Disk& disk, const Path& shared_directory);

}  // namespace reprise::storage
