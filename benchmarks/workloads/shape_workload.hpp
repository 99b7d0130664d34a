#pragma once

#include "common/options.hpp"

namespace bench {

/// Adds the subcommand `shape`: a generated stream with one option for each of its dimensions.
void add_shape_workload(CLI::App& application);

}  // namespace bench
