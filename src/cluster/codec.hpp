// Serialization of the types of this directory, compiled once. Decoding throws std::exception on malformed input.
#pragma once

#include <string>
#include <string_view>

namespace reprise::cluster {

/// `T` is Message, Event, Checkpoint, NodeState, AgentMessage, ProgramMessage or ProcessConfig.
template <class T>
std::string encode(const T& value);
template <class T>
T decode(std::string_view bytes);

/// As above, as one line of ASCII text.
template <class T>
std::string encode_line(const T& value);
template <class T>
T decode_line(std::string_view line);

}  // namespace reprise::cluster
