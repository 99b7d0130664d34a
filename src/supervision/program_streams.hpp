// The descriptors between an agent and one process of its program.
#pragma once

#include <sys/types.h>

#include <array>
#include <cstdint>
#include <optional>

#include "platform/descriptor.hpp"

namespace reprise {

/// On `standby_stream`, a process sends the agent a ForkedProcess for each copy of itself.
enum StreamIndex : std::size_t { link_stream, output_stream, error_stream, standby_stream, stream_count };

/// The numbers of the streams in the program. Standard output is a duplicate, which the program may redirect.
inline constexpr std::array<int, stream_count> program_descriptors{200, 201, STDERR_FILENO, 202};

using StreamEnds = std::array<Descriptor, stream_count>;

struct ProgramStreams {
  ProgramStreams();

  StreamEnds agent_ends;
  StreamEnds program_ends;
};

struct ForkedProcess {
  pid_t pid = 0;
  std::uint64_t position = 0;  ///< Its stream position.
  StreamEnds agent_ends;
};

void send_forked_process(int socket, const ForkedProcess& process);
/// Returns nothing at the end of the stream, or if `socket` would block.
std::optional<ForkedProcess> receive_forked_process(int socket);

}  // namespace reprise
