#pragma once

#include <nlohmann/json.hpp>
#include <string>

namespace reprise::cli {

/// What `reprise status --json` prints. Throws std::invalid_argument if `run_directory` has no run.
nlohmann::ordered_json read_run_status(const std::string& run_directory);

/// `node` is an element of the status's `nodes` that has an `error`.
std::string describe_node_error(const nlohmann::ordered_json& node);

}  // namespace reprise::cli
