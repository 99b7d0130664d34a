#pragma once

#include <memory>

#include "output/output_service.hpp"
#include "platform/platform.hpp"

namespace reprise {

/// Output files of a single process that has no run directory. A task writes into a private directory beside the final
/// path, and confirm_outputs() renames the file. Destroying the service removes every file that is not published.
std::shared_ptr<OutputService> create_local_output_service(Platform& platform = get_system_platform());

}  // namespace reprise
