// The descriptors between an agent and one process of its program.
#pragma once

#include <unistd.h>

#include <array>

namespace reprise {

enum StreamIndex : std::size_t { link_stream, output_stream, error_stream, stream_count };

/// The numbers of the streams in the program. Standard output is a duplicate, which the program may redirect.
inline constexpr std::array<int, stream_count> program_descriptors{200, 201, STDERR_FILENO};

}  // namespace reprise
