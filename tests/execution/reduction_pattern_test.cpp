// The patterns of collectives, and their choice.
#include <gtest/gtest.h>

#include <future>
#include <latch>
#include <numeric>
#include <random>
#include <set>
#include <thread>

#include "messaging/all_reducer.hpp"
#include "runtime/ring.hpp"
#include "support/memory_transport.hpp"

namespace reprise::testing {
namespace {

/// The messaging of a node that has no operations.
struct MessagingNode final : ExecutionState {
  MessagingNode(Transport& transport, NodeLayout layout)
      : messenger(transport, layout, 1 << 20), reducer(layout, messenger, *this) {}

  void block_until(absl::FunctionRef<bool()> is_done) override {
    for (messenger.flush(); !is_done(); messenger.flush()) messenger.poll(std::chrono::seconds(1));
  }
  void call_when_retired(std::function<void()> callback, std::size_t /*bytes*/) override { callback(); }
  std::uint64_t get_oldest_position() override { return no_position; }
  std::optional<Round> find_current_round() override { return std::nullopt; }

  Messenger messenger;
  AllReducer reducer;
};

DynamicFuture create_future(std::uint32_t owner) {
  auto* future = new FutureState;
  future->type = element_type_of<double>;
  future->owner = owner;
  return DynamicFuture(future);
}

/// A reduction of futures with random owners, whose sum depends on the order. Every node must use the same seed.
struct RandomReduction {
  /// The owners are the first `owner_count` nodes.
  RandomReduction(std::mt19937& generator, std::uint32_t owner_count) : values(1 + generator() % (2 * owner_count)) {
    for (double& value : values) {
      value = std::lognormal_distribution(0.0, 5.0)(generator);
      inputs.push_back(create_future(generator() % owner_count));
    }
  }
  void set_inputs(std::uint32_t node_index) const {
    for (std::size_t index = 0; index < values.size(); ++index) {
      FutureState& input = get_state(inputs[index].get_header());
      if (input.owner == node_index) input.add_result(0, view_bytes(values[index]));
    }
  }
  void start_reduction(AllReducer& reducer, StreamMark mark, Reduction reduction, bool may_omit_empty_nodes = false) {
    expected = reduction == Reduction::sum   ? std::accumulate(values.begin(), values.end(), 0.0)
               : reduction == Reduction::min ? std::ranges::min(values)
                                             : std::ranges::max(values);
    reducer.start_reduction(mark, reduction, detail::get_headers(inputs), get_state(result.get_header()),
                            may_omit_empty_nodes);
  }

  std::vector<double> values;
  std::vector<DynamicFuture> inputs;
  DynamicFuture result = create_future(0);
  double expected = 0;
};

/// Every third node.
std::vector<std::uint32_t> list_empty_nodes(std::uint32_t node_count) {
  std::vector<std::uint32_t> nodes;
  for (std::uint32_t node = 1; node < node_count; node += 3) nodes.push_back(node);
  return nodes;
}

/// Batches of reductions are open at once, and their inputs become ready in another order on each node. The pattern
/// changes while they are open.
void check_random_reductions(Transport& transport, NodeLayout layout) {
  MessagingNode node(transport, layout);
  std::vector<std::uint32_t> ternary_parents(layout.node_count);
  for (std::uint32_t index = 1; index < layout.node_count; ++index) ternary_parents[index] = (index - 1) / 3;
  const std::array patterns{
      create_exchange_pattern(layout, 2), create_exchange_pattern(layout, 3),
      choose_reduction_pattern(layout, {.has_high_latency = true, .empty_nodes = list_empty_nodes(layout.node_count)}),
      create_tree_pattern(layout.node_index, ternary_parents)};
  std::mt19937 generator(layout.node_count);
  std::mt19937 local_generator(layout.node_index);
  std::uint64_t position = 0;
  for (const std::size_t batch_size : {1, 256, 3, 256, 20}) {
    std::vector<RandomReduction> batch;
    while (batch.size() < batch_size) {
      ++position;
      const ReductionPattern& pattern = patterns[position / 7 % patterns.size()];
      if (position % 7 == 0) node.reducer.set_patterns(pattern, pattern);
      batch.emplace_back(generator, layout.node_count)
          .start_reduction(node.reducer, {position, 7 * position}, static_cast<Reduction>(position % 3));
    }
    std::ranges::shuffle(batch, local_generator);
    for (const RandomReduction& reduction : batch) reduction.set_inputs(layout.node_index);
    node.block_until([&] { return node.reducer.is_idle(); });
    for (const RandomReduction& reduction : batch) {
      EXPECT_EQ(parse_payload<double>(get_state(reduction.result.get_header()).value), reduction.expected)
          << "node " << layout.node_index << " of " << layout.node_count;
    }
  }
}

TEST(ReductionPattern, FoldsEachValueOnceInProgramOrder) {
  for (const std::uint32_t node_count : {1, 2, 3, 5, 6, 8, 12, 17, 32, 40}) {
    const auto transports = create_memory_transports(node_count, {std::chrono::microseconds(200), node_count});
    std::vector<std::jthread> threads;
    threads.reserve(node_count);
    for (std::uint32_t node = 0; node < node_count; ++node)
      threads.emplace_back(check_random_reductions, std::ref(*transports[node]), NodeLayout{node, node_count});
  }
}

/// The nodes from `owner_count` on are empty, and start only when the others have finished 100 reductions. Then those
/// run as far ahead as they can.
void check_lagging_empty_nodes(Transport& transport, NodeLayout layout, std::uint32_t owner_count, std::latch& lead) {
  MessagingNode node(transport, layout);
  MachineTraits traits{.has_high_latency = true};
  for (std::uint32_t index = owner_count; index < layout.node_count; ++index) traits.empty_nodes.push_back(index);
  node.reducer.set_patterns(choose_reduction_pattern(layout, traits), choose_reduction_pattern(layout, traits, true));
  const bool is_empty = layout.node_index >= owner_count;
  if (is_empty) lead.wait();
  std::mt19937 generator(owner_count);
  std::vector<RandomReduction> reductions;
  for (std::uint64_t position = 1; position <= 1100; ++position) {
    RandomReduction& reduction = reductions.emplace_back(generator, owner_count);
    reduction.set_inputs(layout.node_index);
    reduction.start_reduction(node.reducer, {position, 7 * position}, static_cast<Reduction>(position % 3), true);
    if (position != 100 || is_empty) continue;
    node.block_until([&] { return node.reducer.is_idle(); });
    lead.count_down();
  }
  node.block_until([&] { return node.reducer.is_idle(); });
  for (const RandomReduction& reduction : reductions)
    EXPECT_EQ(parse_payload<double>(get_state(reduction.result.get_header()).value), reduction.expected);
}

TEST(ReductionPattern, DoesNotWaitForEmptyNodes) {
  for (const auto& [node_count, owner_count] : {std::pair(2U, 1U), {12, 3}, {24, 18}, {40, 35}}) {
    const auto transports = create_memory_transports(node_count, {std::chrono::microseconds(100), node_count});
    std::latch lead(owner_count);
    std::vector<std::jthread> threads;
    threads.reserve(node_count);
    for (std::uint32_t node = 0; node < node_count; ++node) {
      threads.emplace_back(check_lagging_empty_nodes, std::ref(*transports[node]), NodeLayout{node, node_count},
                           owner_count, std::ref(lead));
    }
  }
}

/// The number of stages in which any node sends, and the largest number of messages that one node sends.
std::pair<std::size_t, std::size_t> count_hops_and_messages(std::uint32_t node_count, const MachineTraits& traits) {
  std::set<std::size_t> sending_stages;
  std::size_t max_message_count = 0;
  std::map<std::array<std::size_t, 3>, int> unmatched_counts;
  for (std::uint32_t node = 0; node < node_count; ++node) {
    const ReductionPattern pattern = choose_reduction_pattern({node, node_count}, traits);
    EXPECT_LE(pattern.size(), AllReducer::max_stage_count);
    std::size_t message_count = 0;
    for (std::size_t stage = 0; stage < pattern.size(); ++stage) {
      for (const std::uint32_t source : pattern[stage].sources) --unmatched_counts[{stage, source, node}];
      for (const std::uint32_t destination : pattern[stage].destinations) {
        ++unmatched_counts[{stage, node, destination}];
        sending_stages.insert(stage);
        ++message_count;
      }
    }
    max_message_count = std::max(max_message_count, message_count);
  }
  for (const auto& [message, count] : unmatched_counts) EXPECT_EQ(count, 0) << node_count << " nodes";
  return {sending_stages.size(), max_message_count};
}

TEST(ReductionPattern, HasFewerHopsOnANetworkOfHighLatency) {
  using Counts = std::pair<std::size_t, std::size_t>;
  const MachineTraits fast{.are_all_spinning = true}, slow{.are_all_spinning = true, .has_high_latency = true};
  EXPECT_EQ(count_hops_and_messages(8, fast), Counts(3, 3));
  EXPECT_EQ(count_hops_and_messages(8, slow), Counts(1, 7));
  EXPECT_EQ(count_hops_and_messages(64, fast), Counts(6, 6));
  EXPECT_EQ(count_hops_and_messages(64, slow), Counts(3, 14));
  EXPECT_EQ(count_hops_and_messages(64, {}), Counts(3, 14));
  EXPECT_EQ(count_hops_and_messages(800, slow), Counts(5, 18));
  for (std::uint32_t node_count = 9; node_count < 70; ++node_count)
    EXPECT_EQ(count_hops_and_messages(node_count, slow).first, node_count <= 32 ? 2U : 3U) << node_count << " nodes";
}

TEST(ReductionPattern, HasOneRootForMachinesOfSeveralCoresAndAVeryHighLatency) {
  MachineTraits traits{.are_all_spinning = true, .has_high_latency = true, .has_very_high_latency = true};
  EXPECT_EQ(count_hops_and_messages(100, traits).first, 2U);
  EXPECT_EQ(count_hops_and_messages(200, traits).first, 3U);
  traits.are_all_spinning = false;
  EXPECT_EQ(count_hops_and_messages(100, traits).first, 3U);
}

TEST(ReductionPattern, MakesEmptyNodesLeavesUnlessTheOthersAreVeryFew) {
  for (const auto& [node_count, owner_count] : {std::pair(100U, 40U), {1000, 200}, {1000, 1}, {1000, 20}}) {
    MachineTraits traits{.are_all_spinning = true,
                         .has_high_latency = true,
                         .has_very_high_latency = true,
                         .empty_nodes = std::vector<std::uint32_t>(node_count - owner_count)};
    std::iota(traits.empty_nodes.begin(), traits.empty_nodes.end(), 0);
    EXPECT_LE(count_hops_and_messages(node_count, traits).second, 2 * 32U);
    if (owner_count < 40) continue;
    for (const std::uint32_t node : traits.empty_nodes) {
      std::size_t message_count = 0;
      for (const ReductionStage& stage : choose_reduction_pattern({node, node_count}, traits, true))
        message_count += stage.destinations.size();
      EXPECT_EQ(message_count, node == 0 ? 1U : 0U) << "node " << node;
    }
  }
}

TEST(ReductionPattern, LetsEmptyNodesForwardOnlyAmongThemselves) {
  for (const std::uint32_t node_count : {64, 800}) {
    const MachineTraits traits{.empty_nodes = list_empty_nodes(node_count)};
    EXPECT_LE(count_hops_and_messages(node_count, traits).first, 7U);
    for (const std::uint32_t node : traits.empty_nodes) {
      for (const ReductionStage& stage : choose_reduction_pattern({node, node_count}, traits)) {
        for (const std::uint32_t child : stage.has_result ? stage.destinations : stage.sources)
          EXPECT_TRUE(std::ranges::binary_search(traits.empty_nodes, child)) << "node " << node;
      }
    }
  }
}

/// Runs blocking sums on 4 nodes, and calls `diverge` on node 2 once they use the AllReducer.
void expect_divergence_among_blocking_sums(const std::function<void(Runtime&)>& diverge) {
  constexpr int agreed_step_count = 8;
  ClusterConfig config = create_config(4);
  config.options.stall_report_interval = std::chrono::milliseconds(50);
  const ClusterResult result = run_cluster(config, [&diverge](Node& node) {
    const Ring ring(node, 4);
    for (int step = 0; step < agreed_step_count; ++step) node.runtime.wait(ring.issue_sum());
    if (node.index == 2) diverge(node.runtime);
    node.runtime.wait(ring.issue_sum());
    ADD_FAILURE() << "node " << node.index << " received a result of different programs";
  });
  for (const NodeResult& node : result.nodes) EXPECT_NE(node.error.find("diverged"), std::string::npos) << node.error;
}

TEST(ReductionPattern, OfBlockingReductionsComparesDigests) {
  expect_divergence_among_blocking_sums([](Runtime& runtime) { runtime.mark_time(); });
}

TEST(ReductionPattern, OfBlockingReductionsDetectsANodeThatWaitsInTheTree) {
  expect_divergence_among_blocking_sums([](Runtime& runtime) { runtime.collect_statistics(); });
}

void check_blocking_reductions(const std::function<void(NodeContext&)>& configure_node) {
  // Recursive doubling, one stage, and a tree. The delay is in microseconds.
  for (const auto& [node_count, may_spin, delay] : {std::tuple(2, true, 200),
                                                    {3, true, 90},
                                                    {5, true, 90},
                                                    {8, true, 90},
                                                    {3, true, 200},
                                                    {5, true, 200},
                                                    {8, true, 200},
                                                    {7, false, 90}}) {
    ClusterConfig config = create_config(node_count, node_count == 5 ? 2 : 1);
    config.options.may_spin = may_spin;
    config.max_message_delay = std::chrono::microseconds(delay);
    config.configure_node = configure_node;
    check_against_sequential(config, [](Node& node) {
      const Ring ring(node, 7);
      for (int step = 0; step < 60; ++step) {
        ring.issue_steps(1);
        const auto values = node.runtime.launch_index<measure_tile>(7, ring.fields[0][ring.tiles], node.create_id());
        node.observe(node.runtime.wait(node.runtime.reduce(static_cast<Reduction>(step % 3), values)));
      }
    });
  }
}

TEST(ReductionPattern, OfBlockingReductionsKeepsTheSequentialBits) { check_blocking_reductions({}); }

TEST(ReductionPattern, OfBlockingReductionsKeepsTheSequentialBitsUnderMigrationsAndProbes) {
  check_blocking_reductions([](NodeContext& context) {
    context.options.stall_report_interval = {};
    context.choose_tile_map = [generator = std::mt19937(context.options.node_count)](TileMap map) mutable {
      std::vector<std::uint32_t> homes(7);
      for (std::uint32_t& home : homes) home = generator() % map.get_node_count();
      map.set_homes(7, std::move(homes));
      return std::optional(std::move(map));
    };
  });
}

double measure_point(PointIndex point) { return 1 / (3.0 + static_cast<double>(point.value)); }

/// Reductions of 7 tiles, between which empty nodes get values in each possible way.
void reduce_values_of_empty_nodes(Node& node) {
  Runtime& runtime = node.runtime;
  const Ring ring(node, 7);
  const auto launch_points = [&](const Ring& source) {
    return runtime.launch_index<measure_tile>(source.tiles.get_tile_count(), source.fields[0][source.tiles],
                                              node.create_id());
  };
  for (int step = 0; step < 60; ++step) {
    const auto observe = [&](const auto& values) {
      node.observe(runtime.wait(runtime.reduce(static_cast<Reduction>(step % 3), values)));
    };
    const auto earlier_values = launch_points(ring);
    ring.issue_steps(1);
    observe(launch_points(ring));
    observe(launch_points(ring));
    observe(earlier_values);  // The tiles may have moved since the launch.
    observe(runtime.launch_index<measure_point>(9, point_index));
    if (step % 5 != 0) continue;
    const Ring other_ring(node, 11);
    const auto values =
        runtime.launch_index<measure_tile>(7, other_ring.fields[0][runtime.create_partition(44, 7)], node.create_id());
    for (const Field<Word>& field : other_ring.fields) runtime.destroy(field);
    observe(values);
  }
}

double read_parameter(Read<Word> parameters, PointIndex point) {
  return static_cast<double>(parameters[0]) + measure_point(point);
}
double halve_sum(double value) { return value / 2; }

/// Chains of reductions with one wait. Every other one has all its values on node 0, as the home of a single tile.
void reduce_values_of_node_0(Node& node) {
  Runtime& runtime = node.runtime;
  const Ring ring(node, 7);
  const Partition single_tile = runtime.create_partition(1, 1);
  const auto parameters = runtime.create_field<Word>("parameters", single_tile)[single_tile[0]];
  for (int step = 0; step < 30; ++step) {
    ring.issue_steps(1);
    std::vector<Future<double>> results;
    for (int iteration = 0; iteration < 8; ++iteration) {
      const auto values = iteration % 2 == 0
                              ? runtime.launch_index<read_parameter>(7, parameters, point_index)
                              : runtime.launch_index<measure_tile>(7, ring.fields[0][ring.tiles], node.create_id());
      results.push_back(runtime.launch<halve_sum>(runtime.reduce(Reduction::sum, values)));
    }
    for (const Future<double>& result : results) node.observe(runtime.wait(result));
  }
}

ClusterConfig create_config_with_empty_nodes(bool are_frames_cheap = false) {
  ClusterConfig config = create_config(8);
  config.max_message_delay = std::chrono::microseconds(are_frames_cheap ? 600 : 200);
  config.configure_node = [are_frames_cheap](NodeContext& context) {
    context.options.may_spin |= are_frames_cheap;
    context.choose_tile_map = [generator = std::mt19937(1)](TileMap map) mutable -> std::optional<TileMap> {
      if (generator() % 4 != 0) return std::nullopt;
      const std::uint32_t first_node = generator() % 7;
      std::vector<std::uint32_t> homes(7);
      for (std::uint32_t& home : homes) home = first_node + generator() % 2;
      map.set_homes(7, std::move(homes));
      return map;
    };
  };
  return config;
}

TEST(ReductionPattern, OfBlockingReductionsIncludesTheValuesOfEmptyNodes) {
  check_against_sequential(create_config_with_empty_nodes(), reduce_values_of_empty_nodes);
}

TEST(ReductionPattern, IncludesTheValuesOfASingleTileOnAnEmptyNode0) {
  for (const bool are_frames_cheap : {false, true})
    check_against_sequential(create_config_with_empty_nodes(are_frames_cheap), reduce_values_of_node_0);
}

TEST(ReductionPattern, IncludesTheValuesOfEmptyNodesThatAreLeaves) {
  check_against_sequential(create_config_with_empty_nodes(true), reduce_values_of_empty_nodes);
}

TEST(ReductionPattern, IsNeverTunedInAReduceCall) {
  std::promise<void> issued;
  ClusterConfig config = create_config(2);
  config.options.is_placement_static = true;
  const ClusterResult result = run_cluster(config, [&issued](Node& node) {
    const Ring ring(node, 2);
    if (node.index == 1) {
      EXPECT_EQ(issued.get_future().wait_for(std::chrono::seconds(60)), std::future_status::ready);
    }
    for (int step = 0; step < 40; ++step) std::ignore = ring.issue_sum();
    if (node.index == 0) issued.set_value();
  });
  for (const NodeResult& node : result.nodes) EXPECT_EQ(node.error, "");
}

}  // namespace
}  // namespace reprise::testing
