#pragma once

#include <nlohmann/json.hpp>
#include <string>

namespace reprise::cli {

/// What `reprise status --json` prints. Throws std::invalid_argument if `run_directory` has no run.
nlohmann::ordered_json read_run_status(const std::string& run_directory);

}  // namespace reprise::cli
