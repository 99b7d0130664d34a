#pragma once

#include <string>

namespace reprise::cli {

/// `reprise checkpoints`.
void print_checkpoints(const std::string& run_directory, bool is_json);
/// `reprise export`. An empty `name` selects the newest checkpoint.
void export_checkpoint(const std::string& run_directory, const std::string& name, const std::string& path);

}  // namespace reprise::cli
