#pragma once

#include <memory>

#include "output/output_service.hpp"
#include "platform/platform.hpp"

namespace reprise {

/// Output files of a single process that has no run directory. A task writes into a private directory beside the final
/// path, and confirm_outputs() renames the file. Destroying the service removes every file that is not published.
std::shared_ptr<OutputService> create_local_output_service(Platform& platform = get_system_platform());

namespace output {

/// Publishes the file or directory that `write` creates and syncs at the path that it receives.
void publish_atomically(const std::string& final_path, bool is_directory,
                        const std::function<void(const Path&)>& write);

/// Calls `operation` with a staging path beside the directory `final_path`, and then removes what is left there.
void call_with_staging_path(const std::string& final_path, const std::function<void(const Path&)>& operation);

}  // namespace output
}  // namespace reprise
