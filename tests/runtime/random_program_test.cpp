// Seeded random programs give the result of the sequential mode under every setting.
#include <gtest/gtest.h>

#include "runtime/costly_frames.hpp"
#include "runtime/script.hpp"
#include "runtime/seeds.hpp"

namespace reprise::testing {
namespace {

struct Workload {
  ScriptProfile profile;
  /// A trace is several hundred fragments, and must recur a few times before it is replayed as a whole. Fragments of 1
  /// to 4 launches get there within a short program.
  bool has_short_fragments = false;

  [[nodiscard]] ClusterConfig create_config(std::uint64_t seed) const {
    ClusterConfig config = create_random_config(seed);
    if (has_short_fragments) config.options.mean_fragment_length = 1U << (seed % 3);
    return config;
  }
};

const Workload mutating_loops{};
const Workload stable_loops{
    {.operation_count = 6000, .max_body_length = 200, .min_iteration_count = 40, .mutation_interval = 20}, true};
/// One trace spans many iterations.
const Workload short_stable_loops{
    {.operation_count = 6000, .max_body_length = 16, .min_iteration_count = 300, .mutation_interval = 150}, true};

struct Variant {
  const char* name;
  void (*configure)(ClusterConfig&);
  bool is_replay_expected = true;
};

void disable_replay_on_some_nodes(ClusterConfig& config) {
  config.configure_node = [seed = config.seed](NodeContext& context) {
    context.options.is_replay_disabled = mix_words(seed, context.options.node_index) % 3 == 0;
  };
}

void vary_settings_between_nodes(ClusterConfig& config) {
  config.configure_node = [seed = config.seed](NodeContext& context) {
    std::mt19937_64 random(mix_words(seed, context.options.node_index));
    context.options.worker_count = 1 + random() % 4;
    context.options.window_size = 16U << (random() % 10);
    context.options.window_bytes = std::size_t{256} << (random() % 16);
    context.options.is_replay_disabled = random() % 4 == 0;
  };
  config.options.peer_credit_bytes = 4096;
  config.options.stall_report_interval = std::chrono::milliseconds(1);
}

const std::array variants{
    Variant{"Defaults", [](ClusterConfig&) {}},
    Variant{"TracingOff", [](ClusterConfig& config) { config.options.is_tracing = false; }, false},
    Variant{"ConstantHash", [](ClusterConfig& config) { config.options.is_hash_constant = true; }},
    Variant{"TinyTraceCache", [](ClusterConfig& config) { config.options.trace_cache_bytes = 64 << 10; }},
    Variant{"TinyWindow", [](ClusterConfig& config) { config.options.window_size = 16; }},
    Variant{"TinyWindowBytes", [](ClusterConfig& config) { config.options.window_bytes = 64; }},
    Variant{"TinyCredits", [](ClusterConfig& config) { config.options.peer_credit_bytes = 64; }},
    Variant{"SomeNodesAnalyze", disable_replay_on_some_nodes},
    Variant{"UnequalNodes", vary_settings_between_nodes},
    // Only tasks of 10 us or more are ranked, and only a node that ranks holds messages back.
    Variant{"RankedTasks", [](ClusterConfig& config) { config.task_duration = std::chrono::microseconds(25); }},
    Variant{"CostlyFrames", [](ClusterConfig& config) { make_frames_costly(config); }},
};

class RandomProgram : public ::testing::TestWithParam<Variant> {
 protected:
  static void check_workload(const Workload& workload, std::uint64_t seed_count) {
    std::uint64_t replayed_count = 0;
    std::uint64_t mismatch_count = 0;
    check_seeds(seed_count, [&](std::uint64_t seed) {
      ClusterConfig config = workload.create_config(seed);
      GetParam().configure(config);
      const Script script = generate_script(hash_value(seed, std::string_view(GetParam().name)), workload.profile);
      const ClusterResult result = check_against_sequential(config, [&](Node& node) { run_script(script, node); });
      replayed_count += result.count_replayed();
      mismatch_count += result.count_mismatches();
    });
    EXPECT_EQ(replayed_count > 0, GetParam().is_replay_expected);
    EXPECT_EQ(mismatch_count > 0, GetParam().is_replay_expected);
  }
};

TEST_P(RandomProgram, MutatingLoops) { check_workload(mutating_loops, 16); }
TEST_P(RandomProgram, StableLoops) { check_workload(stable_loops, 4); }
TEST_P(RandomProgram, ShortStableLoops) { check_workload(short_stable_loops, 4); }

INSTANTIATE_TEST_SUITE_P(, RandomProgram, ::testing::ValuesIn(variants),
                         [](const auto& info) { return info.param.name; });

void check_random_program(const ClusterConfig& config, const ScriptProfile& profile) {
  const Script script = generate_script(config.seed, profile);
  EXPECT_GT(check_against_sequential(config, [&](Node& node) { run_script(script, node); }).count_replayed(), 0U);
}

TEST(RandomProgramWithTracesOfDefaultLength, EqualsSequential) {
  check_seeds(1, [](std::uint64_t seed) {
    ClusterConfig config = create_random_config(seed + 2);
    config.max_message_delay = {};
    config.options.mean_fragment_length = RuntimeOptions().mean_fragment_length;
    config.options.mean_trace_weight = RuntimeOptions().mean_trace_weight;
    check_random_program(
        config, {.operation_count = 1, .max_body_length = 300, .min_iteration_count = 300, .mutation_interval = 200});
  });
}

TEST(RandomProgramWithSpinningWorkers, EqualsSequential) {
  check_seeds(4, [](std::uint64_t seed) {
    ClusterConfig config = create_random_config(seed);
    config.options.node_count = 1 + seed % 2;
    config.options.worker_count = 3 - config.options.node_count;
    config.options.may_spin = true;
    check_random_program(config, mutating_loops.profile);
  });
}

// A blocked node probes its peers at every tick, while they are at arbitrary points of a call.
TEST(RandomProgramWithFrequentProbes, ReportsNoDivergence) {
  check_seeds(4, [](std::uint64_t seed) {
    ClusterConfig config = create_random_config(seed);
    config.options.node_count = 2 + seed % 7;
    config.options.stall_report_interval = {};
    config.options.window_size = 16U << (seed % 5);
    config.max_message_delay = std::chrono::milliseconds(2);
    check_random_program(config, {.operation_count = 300, .max_body_length = 12});
  });
}

TEST(RandomProgramWithExtremeSettings, EqualsSequential) {
  check_seeds(8, [](std::uint64_t seed) {
    ClusterConfig config = create_random_config(seed);
    config.max_message_delay = {};
    config.options.window_size = 1U << (seed % 3);
    config.options.window_bytes = config.options.peer_credit_bytes = 0;
    if (seed % 8 < 2) config.options.worker_count = 33;
    check_random_program(config, {.operation_count = 500, .max_body_length = 12});
  });
}

TEST(RandomProgramOnManyNodes, EqualsSequential) {
  check_seeds(4, [](std::uint64_t seed) {
    ClusterConfig config = create_random_config(seed);
    config.options.node_count = 9 + 13 * (seed % 4);
    config.options.worker_count = 1;
    check_random_program(config, mutating_loops.profile);
  });
}

TEST(RandomProgramWithEvictedTemporaries, EqualsSequential) {
  check_seeds(8, [](std::uint64_t seed) {
    const Workload& workload = seed % 5 < 2 ? mutating_loops : short_stable_loops;
    ScriptProfile profile = workload.profile;
    profile.injected_kinds.assign(6, Kind::evict_subsets);
    profile.injected_kinds.resize(7, Kind::evict_fields);
    if (seed % 7 == 1) profile.injected_kinds.push_back(Kind::recycle_keys);
    check_random_program(workload.create_config(seed), profile);
  });
}

TEST(TraceBoundaries, DependOnTheStreamAlone) {
  check_seeds(4, [](std::uint64_t seed) {
    const Script script = generate_script(seed, mutating_loops.profile);
    ClusterConfig config = create_random_config(seed + 2);
    const auto get_boundary_digest = [&] {
      return run_cluster(config, [&](Node& node) { run_script(script, node); }).nodes[0].report.boundary_digest;
    };
    const std::uint64_t expected = get_boundary_digest();
    EXPECT_NE(expected, 0U);
    config.max_message_delay += std::chrono::microseconds(100);
    vary_settings_between_nodes(config);
    EXPECT_EQ(get_boundary_digest(), expected) << config.description;
  });
}

}  // namespace
}  // namespace reprise::testing
