// Nodes that are late, issue different streams, or run a task that throws.
#include <fmt/format.h>
#include <gmock/gmock.h>

#include <cstring>
#include <regex>
#include <thread>

#include "runtime/modes.hpp"
#include "runtime/ring.hpp"

namespace reprise::testing {
namespace {

using ::testing::AllOf;
using ::testing::HasSubstr;

struct Divergence {
  const char* name;
  /// Called by every node at the same point of the stream. Returns false to exit the program.
  bool (*diverge)(Node&, const Ring&, bool is_divergent);
};

Access<Word> get_tile(const Ring& ring, std::size_t tile) { return ring.fields[0][ring.tiles[tile]]; }

const std::array divergences{
    Divergence{"AddedLaunch",
               [](Node& node, const Ring& ring, bool is_divergent) {
                 if (is_divergent) node.runtime.launch<copy_tile>(get_tile(ring, 0), get_tile(ring, 7), TaskId{0});
                 return true;
               }},
    Divergence{"OmittedLaunch",
               [](Node& node, const Ring& ring, bool is_divergent) {
                 if (!is_divergent) node.runtime.launch<copy_tile>(get_tile(ring, 0), get_tile(ring, 7), TaskId{0});
                 return true;
               }},
    Divergence{"AlteredSubset",
               [](Node& node, const Ring& ring, bool is_divergent) {
                 node.runtime.launch<copy_tile>(get_tile(ring, is_divergent ? 3 : 0), get_tile(ring, 7), TaskId{0});
                 return true;
               }},
    Divergence{
        "AlteredSubsetContent",
        [](Node& node, const Ring& ring, bool is_divergent) {
          const Subset subset = node.runtime.create_subset(std::vector<std::size_t>{0, is_divergent ? 2U : 1U, 13});
          node.runtime.launch<copy_tile>(ring.fields[0][subset], get_tile(ring, 7), TaskId{0});
          return true;
        }},
    Divergence{"AlteredSubsetSize",
               [](Node& node, const Ring& ring, bool is_divergent) {
                 const Subset subset = node.runtime.create_range(0, is_divergent ? 2 : 20);
                 node.runtime.launch<copy_tile>(ring.fields[0][subset], get_tile(ring, 7), TaskId{0});
                 return true;
               }},
    Divergence{"AlteredFunction",
               [](Node& node, const Ring& ring, bool is_divergent) {
                 if (is_divergent) node.runtime.launch<copy_part>(get_tile(ring, 0), get_tile(ring, 7), TaskId{0});
                 if (!is_divergent) node.runtime.launch<copy_tile>(get_tile(ring, 0), get_tile(ring, 7), TaskId{0});
                 return true;
               }},
    Divergence{"AlteredArgument",
               [](Node& node, const Ring& ring, bool is_divergent) {
                 node.runtime.launch<scale_tile>(get_tile(ring, 7), is_divergent ? 1.0 : -1.0, TaskId{0});
                 return true;
               }},
    Divergence{"AlteredFuture",
               [](Node& node, const Ring& ring, bool is_divergent) {
                 const std::array sums{ring.issue_sum(), ring.issue_sum()};
                 node.runtime.launch<scale_tile>(get_tile(ring, 7), sums[is_divergent ? 1 : 0], TaskId{0});
                 return true;
               }},
    Divergence{"AlteredPartition",
               [](Node& node, const Ring& ring, bool is_divergent) {
                 const auto field =
                     node.runtime.create_field<Word>("field", node.runtime.create_partition(32, is_divergent ? 3 : 8));
                 node.runtime.launch<copy_tile>(field[ring.tiles[4]], get_tile(ring, 7), TaskId{0});
                 return true;
               }},
    Divergence{"AlteredWrite",
               [](Node& node, const Ring& ring, bool is_divergent) {
                 node.runtime.write(get_tile(ring, 7), std::vector<Word>(4, is_divergent ? 1 : 2));
                 return true;
               }},
    Divergence{"ExtraWait",
               [](Node& node, const Ring& ring, bool is_divergent) {
                 const Future<double> future = node.runtime.launch<measure_tile>(get_tile(ring, 4), TaskId{0});
                 if (is_divergent) node.runtime.wait(future);
                 return true;
               }},
    Divergence{"ExtraWaitForAReducedFuture",
               [](Node& node, const Ring& ring, bool is_divergent) {
                 const Future<double> future = ring.issue_sum();
                 if (is_divergent) node.runtime.wait(future);
                 return true;
               }},
    Divergence{"OmittedRead",
               [](Node& node, const Ring& ring, bool is_divergent) {
                 if (!is_divergent) node.runtime.read(ring.fields[0][ring.tiles.get_whole()]);
                 return true;
               }},
    Divergence{"EarlyExit", [](Node&, const Ring&, bool is_divergent) { return !is_divergent; }},
    Divergence{"LateExit", [](Node&, const Ring&, bool is_divergent) { return is_divergent; }},
};

/// Expects that every node fails with a message that names `divergent_node` and a position.
void expect_divergence_error(const ClusterResult& result, std::uint32_t divergent_node) {
  const std::regex node_pattern(fmt::format(R"([Nn]odes? (\d+(, | and ))*{}\b)", divergent_node));
  for (const NodeResult& node : result.nodes) {
    EXPECT_TRUE(std::regex_search(node.error, node_pattern)) << "node " << divergent_node << ": " << node.error;
    EXPECT_THAT(node.error, ::testing::ContainsRegex("position [0-9]+"));
    EXPECT_EQ(node.reported_failure, node.error);
    EXPECT_FALSE(node.report.is_final);
  }
}

class DivergentNode : public ::testing::TestWithParam<Divergence> {
 protected:
  static void check_divergence(ClusterConfig config, std::uint32_t divergent_node, std::size_t steps_before,
                               std::size_t steps_after) {
    config.description =
        fmt::format("node {} diverges after {} steps, with {} to follow", divergent_node, steps_before, steps_after);
    SCOPED_TRACE(config.description);
    const ClusterResult result = run_cluster(config, [&](Node& node) {
      const Ring ring(node, 8);
      ring.issue_steps(steps_before);
      ring.issue_launches(0, 5);
      if (!GetParam().diverge(node, ring, node.index == divergent_node)) return;
      ring.issue_launches(5, ring.get_step_length());
      ring.issue_steps(steps_after);
    });
    expect_divergence_error(result, divergent_node);
  }
};

TEST_P(DivergentNode, FailsUnderDefaultSettings) { check_divergence(create_config(4), 2, 100, 100); }

TEST_P(DivergentNode, FailsAmongManyNodes) {
  ClusterConfig config = create_config(20);
  config.options.stall_report_interval = std::chrono::milliseconds(50);
  // Node 7 is home to a tile and inside the tree; node 19 has no tile and is a leaf.
  for (const std::uint32_t divergent_node : {7, 19}) check_divergence(config, divergent_node, 50, 50);
}

TEST_P(DivergentNode, FailsBeforeAndDuringReplayOnAnyNode) {
  ClusterConfig config = create_config(4, 2);
  config.options.stall_report_interval = std::chrono::milliseconds(20);
  for (const std::uint32_t divergent_node : {0, 1, 3}) {
    for (const std::size_t steps_before : {0, 100}) {
      // With 5,000 steps to follow, issuing blocks on the window before it reaches the end of the program.
      for (const std::size_t steps_after : {0, 5000})
        check_divergence(config, divergent_node, steps_before, steps_after);
    }
  }
}

INSTANTIATE_TEST_SUITE_P(, DivergentNode, ::testing::ValuesIn(divergences),
                         [](const auto& info) { return info.param.name; });

TEST(SeveralNodes, NodeDependentDestructionOrderGivesEqualIdsOrAnError) {
  const Program program = [](Node& node) {
    Runtime& runtime = node.runtime;
    const Ring ring(node, 8);
    std::array fields{runtime.create_field<Word>("first", ring.tiles),
                      runtime.create_field<Word>("second", ring.tiles)};
    std::array subsets{runtime.create_range(1, 9), runtime.create_range(2, 30)};
    std::array futures{ring.issue_sum(), ring.issue_sum()};
    for (std::size_t step = 0; step < 50; ++step) {
      for (const std::size_t index : {node.index % 2, 1 - node.index % 2}) {
        runtime.destroy(fields[index]);
        runtime.destroy(subsets[index]);
        futures[index].reset();
      }
      for (std::size_t index = 0; index < 2; ++index) {
        fields[index] = runtime.create_field<Word>("replacement", ring.tiles);
        subsets[index] = runtime.create_range(index, 20);
        futures[index] = ring.issue_sum();
        runtime.launch<scale_tile>(fields[index][subsets[index]], futures[index], node.create_id());
        runtime.launch<copy_tile>(fields[index][subsets[index]], ring.fields[0][ring.tiles[7]], node.create_id());
      }
    }
    node.observe_checksum();
  };
  const ClusterResult result = run_cluster(create_config(2), program);
  if (result.nodes[0].error.empty()) {
    expect_equal_results(run_cluster(create_sequential_config(), program), result);
  } else {
    expect_divergence_error(result, 1);
  }
}

// Destroying a future is no call of the runtime: a program may keep one longer on one node, to print it for example.
TEST(SeveralNodes, FuturesMayBeReleasedAtNodeDependentPoints) {
  const ClusterResult result = check_against_sequential(create_config(3), [](Node& node) {
    const Ring ring(node, 6);
    std::vector<Future<double>> retained_futures;
    for (std::size_t step = 0; step < 200; ++step) {
      ring.issue_steps(1);
      const Future<double> future = node.runtime.launch<measure_tile>(ring.fields[0][ring.tiles[0]], node.create_id());
      node.runtime.launch<scale_tile>(ring.fields[0][ring.tiles[5]], future, node.create_id());
      retained_futures.push_back(future);
      if (step % (1 + 7 * node.index) == 0) retained_futures.clear();
    }
    node.observe_checksum();
  });
  EXPECT_GT(result.count_replayed(), 0U);
}

struct PaddedValue {
  char tag;
  double value;
};

void scale_by_padded_values(ReadWrite<Word> tile, PaddedValue first, std::span<const PaddedValue> rest, TaskId id) {
  fill_words(tile, record_inputs(id, first.tag, first.value, rest[0].tag, rest[0].value));
}

TEST(SeveralNodes, PaddingOfArgumentsMayDifferBetweenNodes) {
  check_against_sequential(create_config(3), [](Node& node) {
    const Ring ring(node, 6);
    PaddedValue argument;
    std::memset(&argument, static_cast<int>(node.index), sizeof argument);
    argument.tag = 'a';
    argument.value = 2;
    node.runtime.launch<scale_by_padded_values>(get_tile(ring, 3), argument, std::span(&argument, 1), node.create_id());
  });
}

enum class DelayPoint { start_up, allocation, replay };
using DelayedNode = ::testing::TestWithParam<std::tuple<DelayPoint, std::uint32_t>>;

TEST_P(DelayedNode, CatchesUpWithWhatTheOthersSent) {
  const auto delay_at = [](DelayPoint point, std::uint32_t node_index) {
    if (std::tuple(point, node_index) == GetParam()) std::this_thread::sleep_for(std::chrono::seconds(1));
  };
  ClusterConfig config = create_config(4, 2);
  // The others report their digests meanwhile, which must not be taken for divergence.
  config.options.stall_report_interval = std::chrono::milliseconds(100);
  config.configure_node = [&](NodeContext& context) { delay_at(DelayPoint::start_up, context.options.node_index); };
  const ClusterResult result = check_against_sequential(config, [&](Node& node) {
    Ring(node, 8).issue_steps(2);
    delay_at(DelayPoint::allocation, node.index);
    const Ring ring(node, 12);
    ring.issue_steps(100);
    delay_at(DelayPoint::replay, node.index);
    ring.issue_steps(100);
    node.observe_checksum();
  });
  EXPECT_GT(result.count_replayed(), 0U);
}

INSTANTIATE_TEST_SUITE_P(, DelayedNode,
                         ::testing::Combine(::testing::Values(DelayPoint::start_up, DelayPoint::allocation,
                                                              DelayPoint::replay),
                                            ::testing::Values(0U, 2U)));

enum class Outcome { success, standard_exception, other_exception };

double check_depth(ReadWrite<Word> /*tile*/, Outcome outcome) {
  if (outcome == Outcome::standard_exception) throw std::domain_error("depth is -3");
  if (outcome == Outcome::other_exception) throw 3;
  return 1;
}

using TaskException = ModeTest;
INSTANTIATE_FOR_ALL_MODES(TaskException);

TEST_P(TaskException, EndsEveryNodeWithTheTaskNameAndCallSite) {
  for (const std::size_t failing_step : {0, 100, 5000}) {
    for (const Outcome outcome : {Outcome::standard_exception, Outcome::other_exception}) {
      const int launch_line = __LINE__ + 6;
      const ClusterResult result = run_cluster(GetParam().config, [&](Node& node) {
        const Ring ring(node, 6);
        for (std::size_t step = 0; step <= 5000; ++step) {
          ring.issue_steps(1);
          const Outcome argument = step == failing_step ? outcome : Outcome::success;
          const Future<double> depth = node.runtime.launch<check_depth>(get_tile(ring, 3), argument);
          if (step == 100) node.runtime.wait(depth);
          EXPECT_FALSE(step == 100 && failing_step == 100) << "the wait returned a value";
        }
      });
      for (const NodeResult& node : result.nodes) {
        EXPECT_THAT(node.error,
                    AllOf(HasSubstr("check_depth"), HasSubstr(fmt::format("divergence_test.cpp:{}", launch_line)),
                          HasSubstr(outcome == Outcome::standard_exception ? "depth is -3" : "")));
        EXPECT_EQ(node.reported_failure, node.error);
      }
    }
  }
}

TEST_P(TaskException, CannotBeTurnedIntoSuccessByCatchingIt) {
  const ClusterResult result = run_cluster(GetParam().config, [](Node& node) {
    const Ring ring(node, 6);
    EXPECT_THROW(node.runtime.wait(node.runtime.launch<check_depth>(get_tile(ring, 3), Outcome::standard_exception)),
                 Error);
  });
  for (const NodeResult& node : result.nodes) EXPECT_THAT(node.error, HasSubstr("depth is -3"));
}

}  // namespace
}  // namespace reprise::testing
