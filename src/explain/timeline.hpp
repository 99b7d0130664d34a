#pragma once

#include <string>

#include "explain/run_documents.hpp"

namespace reprise::explain {

/// The profiles in the Chrome trace event format, which Perfetto opens. Each node is a process.
std::string format_timeline(const std::map<std::uint32_t, ProfileDocument>& profiles);

}  // namespace reprise::explain
