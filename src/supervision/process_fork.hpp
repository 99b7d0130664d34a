#pragma once

#include <cstdint>

namespace reprise {

/// Copies this process, which is at stream `position`, and hands the copy to the agent. Returns true in the copy.
///
/// The copy is a child of the agent, with streams and file offsets of its own. It has none of the runtime's threads and
/// descriptors, so it must never use or destroy their owners.
///
/// Throws std::runtime_error if the program has something that cannot be copied: a thread, a socket, a pipe, a device,
/// a writable shared mapping, a read-write file or a parent other than the agent.
bool fork_standby_process(std::uint64_t position);

}  // namespace reprise
