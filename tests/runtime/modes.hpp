#pragma once

#include <gtest/gtest.h>

#include "runtime/harness.hpp"

namespace reprise::testing {

struct Mode {
  const char* name;
  ClusterConfig config;
};

/// For behaviour that must be the same in the sequential mode, under analysis and under replay.
inline std::vector<Mode> get_modes() {
  ClusterConfig untraced_config = create_config(3);
  untraced_config.options.is_tracing = false;
  return {{"Sequential", create_sequential_config()},
          {"OneNode", create_config(1)},
          {"OneNodeWithWorkers", create_config(1, 3)},
          {"UntracedNodes", untraced_config},
          {"NodesWithWorkers", create_config(3, 2)}};
}

class ModeTest : public ::testing::TestWithParam<Mode> {
 protected:
  /// Runs `program`, which holds the assertions, and expects that no node fails.
  static ClusterResult run_program(const Program& program) {
    ClusterResult result = run_cluster(GetParam().config, program);
    for (const NodeResult& node : result.nodes) EXPECT_EQ(node.error, "");
    return result;
  }
};

#define INSTANTIATE_FOR_ALL_MODES(suite) \
  INSTANTIATE_TEST_SUITE_P(, suite, ::testing::ValuesIn(get_modes()), [](const auto& info) { return info.param.name; })

}  // namespace reprise::testing
