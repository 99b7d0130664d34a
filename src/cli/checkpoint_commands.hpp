#pragma once

#include <string>

namespace reprise::cli {

/// `reprise checkpoints`.
void print_checkpoints(const std::string& run_directory, bool is_json);

}  // namespace reprise::cli
