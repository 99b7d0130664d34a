// How many frames the nodes exchange, the tree of their collectives, and the memory layout of what they copy.
#include <gmock/gmock.h>

#include <deque>
#include <numeric>
#include <random>
#include <set>
#include <thread>

#include "analysis/segments.hpp"
#include "messaging/node_tree.hpp"
#include "messaging/relay.hpp"
#include "runtime/costly_frames.hpp"
#include "runtime/ring.hpp"

namespace reprise::testing {
namespace {

using PeerLists = std::vector<std::vector<std::uint32_t>>;

constexpr std::uint32_t ring_node_count = 9;
constexpr std::size_t ring_step_count = 200;
/// Each step has two rounds, in which every node sends a frame to each of its two neighbours.
constexpr double min_ring_frame_count = ring_step_count * ring_node_count * 4;

double count_frames(const Program& program) {
  std::atomic<std::uint64_t> frame_count = 0;
  ClusterConfig config = create_static_config(ring_node_count);
  make_frames_costly(config, &frame_count);
  check_against_sequential(config, program);
  return static_cast<double>(frame_count);
}

void issue_independent_libraries(Node& node) {
  const std::array libraries{Ring(node, ring_node_count), Ring(node, ring_node_count), Ring(node, ring_node_count)};
  for (std::size_t step = 0; step < ring_step_count; ++step) {
    for (const Ring& library : libraries) library.issue_steps(1);
  }
}

TEST(Frames, CarryTheHalosOfIndependentLibrariesTogether) {
  EXPECT_LT(count_frames(issue_independent_libraries), 1.5 * min_ring_frame_count)
      << "separate libraries would need 3 times the minimum";
}

TEST(Frames, KeepTheirContentsUnderAStoredSchedule) {
  std::atomic<std::uint64_t> frame_count = 0;
  ClusterConfig config = create_static_config(ring_node_count);
  config.options.mean_trace_weight = 16;
  config.options.window_size = 256;
  make_frames_costly(config, &frame_count);
  const ClusterResult result = check_against_sequential(config, issue_independent_libraries);
  EXPECT_GT(result.sum_counter(&NodeReport::tasks_with_stored_rounds), 0U);
  EXPECT_LT(static_cast<double>(frame_count), 1.5 * min_ring_frame_count);
}

// Neighbours that each waited for two rounds of the other would take turns.
TEST(Frames, DoNotMergeRoundsThatDependOnEachOther) {
  const double frame_count = count_frames([](Node& node) { Ring(node, ring_node_count).issue_steps(ring_step_count); });
  EXPECT_GE(frame_count, 0.99 * min_ring_frame_count);
}

TEST(Frames, CarryAReductionThatOnlyTheProgramReadsLater) {
  const double frame_count = count_frames([](Node& node) {
    const Ring ring(node, ring_node_count);
    std::deque<Future<double>> sums;
    for (std::size_t step = 0; step < ring_step_count; ++step) {
      ring.issue_steps(1);
      sums.push_back(ring.issue_sum());
      if (sums.size() < 40) continue;
      node.observe(node.runtime.wait(sums.front()));
      sums.pop_front();
    }
  });
  constexpr double tree_frame_count = ring_step_count * 2 * (ring_node_count - 1);
  EXPECT_LT(frame_count, min_ring_frame_count + tree_frame_count / 2);
}

TEST(Frames, DoNotHoldAReductionThatReachesATaskThroughAnotherReduction) {
  ClusterConfig config = create_config(3);
  config.options.stall_report_interval = config.timeout;  // A probe would flush the frame.
  check_against_sequential(config, [](Node& node) {
    const Ring ring(node, 3);
    for (std::size_t step = 0; step < ring_step_count; ++step) {
      const Future<double> maximum =
          node.runtime.reduce(Reduction::max, std::vector{ring.issue_sum(), ring.issue_sum()});
      node.runtime.launch_index<scale_tile>(3, ring.fields[0][ring.tiles], maximum, node.create_id());
      ring.issue_steps(1);
    }
  });
}

// Node 0 blocks at each gather until the previous one is complete, while node 1 issues rounds that need node 0.
TEST(Frames, DoNotHoldAGatherForWhichAnotherNodeHasStoppedIssuing) {
  ClusterConfig config = create_config(2);
  config.options.stall_report_interval = config.timeout;
  config.configure_node = [](NodeContext& context) {
    if (context.options.node_index == 0) context.options.window_bytes = 1;
  };
  check_against_sequential(config, [](Node& node) {
    const std::array libraries{Ring(node, 2), Ring(node, 2), Ring(node, 2)};
    std::mt19937 random(1);
    for (std::size_t step = 0; step < 10 * ring_step_count; ++step) {
      const Ring& ring = libraries[random() % 3];
      ring.issue_launch(random() % ring.get_step_length());
      if (random() % 2 == 0)
        node.runtime.gather(node.runtime.launch_index<measure_tile>(2, ring.fields[0][ring.tiles], node.create_id()));
    }
  });
}

constexpr std::uint32_t broadcast_node_count = 50;
constexpr std::size_t broadcast_count = 20;

/// In each step, one task rewrites a small field that a task on every node then reads.
void issue_broadcasts(Node& node) {
  Runtime& runtime = node.runtime;
  const Ring ring(node, broadcast_node_count);
  const Partition whole = runtime.create_partition(4, 1);
  const Field<Word> forcing = runtime.create_field<Word>("forcing", whole);
  for (std::size_t step = 0; step < broadcast_count; ++step) {
    runtime.launch<update_tile>(forcing[whole[0]], node.create_id());
    runtime.launch_index<copy_tile>(broadcast_node_count, forcing[whole[0]], ring.fields[0][ring.tiles],
                                    node.create_id());
    node.observe(runtime.wait(ring.issue_sum()));
  }
}

TEST(Frames, OfAFieldThatAllNodesReadGoThroughRelays) {
  std::atomic<std::uint64_t> frame_count = 0;
  ClusterConfig config = create_static_config(broadcast_node_count);
  config.configure_node = [&frame_count](NodeContext& context) {
    if (context.options.node_index == 0)
      context.transport = std::make_shared<CostlyTransport>(context.transport, &frame_count);
  };
  check_against_sequential(config, issue_broadcasts);
  // Node 0 also sends each sum to its 7 children.
  EXPECT_LT(frame_count, broadcast_count * broadcast_node_count * 2 / 3);
}

TEST(Frames, ThatAProbeOvertakesOnTheirWayThroughARelayAreNoDivergence) {
  ClusterConfig config = create_config(broadcast_node_count);
  config.options.stall_report_interval = {};
  config.max_message_delay = std::chrono::milliseconds(1);
  check_against_sequential(config, [](Node& node) {
    const Ring ring(node, broadcast_node_count);
    if (node.index == 8)
      std::this_thread::sleep_for(std::chrono::milliseconds(500));  // Node 0's relay for nodes 9 to 15.
    node.runtime.launch_index<copy_tile>(broadcast_node_count, ring.fields[1][ring.tiles[0]],
                                         ring.fields[0][ring.tiles], node.create_id());
    node.observe_checksum();
  });
}

/// Records the nodes with which a node exchanges frames.
class PeerRecorder final : public Transport {
 public:
  PeerRecorder(std::shared_ptr<Transport> transport, std::set<std::uint32_t>& peers)
      : transport_(std::move(transport)), peers_(peers) {}

  void send(std::uint32_t destination, std::string_view frame) override {
    peers_.insert(destination);
    transport_->send(destination, frame);
  }
  void poll(Duration timeout, const FrameHandler& handler) override {
    transport_->poll(timeout, [&](std::uint32_t source, std::string_view frame) {
      peers_.insert(source);
      handler(source, frame);
    });
  }
  void wake() override { transport_->wake(); }
  [[nodiscard]] std::size_t get_queued_bytes() const override { return transport_->get_queued_bytes(); }

 private:
  std::shared_ptr<Transport> transport_;
  std::set<std::uint32_t>& peers_;
};

constexpr std::uint32_t wide_node_count = 100;

/// Returns the number of peers of node 0, on which `task_count` tasks read and write the tiles of all nodes. With
/// synchronous launches, the other programs then stay outside the runtime until node 0 has finished the task.
std::size_t count_peers_of_wide_tasks(std::size_t task_count, bool are_launches_synchronous = false) {
  std::set<std::uint32_t> peers;
  ClusterConfig config = create_static_config(wide_node_count);
  config.options.are_launches_synchronous = are_launches_synchronous;
  config.options.stall_report_interval = std::chrono::minutes(10);  // A probe would connect to the awaited nodes.
  config.configure_node = [&peers](NodeContext& context) {
    if (context.options.node_index == 0) context.transport = std::make_shared<PeerRecorder>(context.transport, peers);
  };
  std::atomic<std::size_t> finished_count = 0;  // The sequential run comes first, and counts too.
  check_against_sequential(config, [&](Node& node) {
    const Ring ring(node, wide_node_count, 2 * max_relayed_frame_bytes / sizeof(Word));
    for (std::size_t task = 0; task < task_count; ++task) {
      node.runtime.launch_index<update_tile>(wide_node_count, ring.fields[0][ring.tiles], node.create_id());
      node.runtime.launch<update_tile>(ring.fields[0][ring.tiles.get_whole()], node.create_id());
      if (node.index == 0) ++finished_count;
      while (are_launches_synchronous && node.index != 0 && finished_count <= task_count + task)
        std::this_thread::sleep_for(std::chrono::milliseconds(5));
    }
    node.observe_checksum();
  });
  return peers.size();
}

TEST(Frames, OfARareTaskOnAllTilesNeedFewConnections) {
  EXPECT_LT(count_peers_of_wide_tasks(2), wide_node_count * 2 / 3);
}

TEST(Frames, OfAFrequentTaskOnAllTilesGetConnectionsOfTheirOwn) {
  EXPECT_EQ(count_peers_of_wide_tasks(max_relayed_frames_before_connecting + 4), wide_node_count - 1);
}

TEST(Frames, AreRelayedByNodesWhoseProgramsWaitForNodeZero) {
  EXPECT_LT(count_peers_of_wide_tasks(2, true), wide_node_count * 2 / 3);
}

/// Expects a tree rooted at node 0, and returns its depth.
std::size_t measure_depth(const std::vector<std::uint32_t>& parents) {
  std::size_t max_depth = 0;
  for (std::uint32_t node = 0; node < parents.size(); ++node) {
    std::size_t depth = 0;
    for (std::uint32_t ancestor = node; ancestor != 0 && depth < parents.size(); ++depth)
      ancestor = parents.at(ancestor);
    EXPECT_LT(depth, parents.size()) << "node " << node << " is in a cycle";
    EXPECT_LE(NodeTree(node, parents).children.size(), 2 * max_fan_out);
    max_depth = std::max(max_depth, depth);
  }
  return max_depth;
}

TEST(NodeTree, HasTheFewestLevelsWithoutNeighbours) {
  for (const auto& [node_count, depth] : {std::pair{1, 0U}, {2, 1}, {17, 1}, {18, 2}, {273, 2}, {274, 3}, {1000, 3}}) {
    EXPECT_EQ(measure_depth(choose_parents(PeerLists(node_count))), depth) << node_count << " nodes";
  }
}

TEST(NodeTree, JoinsMostNodesOfAHexagonalGridToANeighbour) {
  constexpr int side = 28;
  PeerLists peers(std::size_t{side} * side);
  for (int node = 0; node < side * side; ++node) {
    for (const auto& [rows, columns] : {std::pair{0, 1}, {1, 0}, {1, 1}}) {
      if (node / side + rows == side || node % side + columns == side) continue;
      peers[node].push_back(node + rows * side + columns);
      peers[node + rows * side + columns].push_back(node);
    }
  }
  const std::vector<std::uint32_t> parents = choose_parents(peers);
  EXPECT_EQ(measure_depth(parents), 3U);
  std::size_t shared_edge_count = 0;
  for (std::size_t node = 0; node < peers.size(); ++node)
    shared_edge_count += std::ranges::count(peers[node], parents[node]);
  EXPECT_GT(shared_edge_count, peers.size() * 3 / 4);
}

TEST(NodeTree, MakesLeavesOfNodesWithoutPeers) {
  constexpr std::uint32_t ring_size = 180;
  PeerLists peers(ring_size + 20);
  for (std::uint32_t node = 0; node < ring_size; ++node)
    peers[node] = {(node + ring_size - 1) % ring_size, (node + 1) % ring_size};
  for (const std::uint32_t parent : choose_parents(peers)) EXPECT_LT(parent, ring_size);
}

TEST(NodeTree, SpansAllNodesForRandomPeers) {
  std::mt19937 random(1);
  for (int trial = 0; trial < 200; ++trial) {
    PeerLists peers(1 + random() % 60);
    for (std::vector<std::uint32_t>& list : peers) {
      std::vector<std::uint32_t> nodes(peers.size());
      std::iota(nodes.begin(), nodes.end(), 0);
      std::ranges::sample(nodes, std::back_inserter(list), static_cast<std::ptrdiff_t>(random() % (max_fan_out + 1)),
                          random);
    }
    EXPECT_LE(measure_depth(choose_parents(peers)), 3U);
  }
}

TEST(Segments, DescribeAColumnAsOneAndKeepTheOrderOfAnyList) {
  std::vector<std::uint64_t> values(100);
  std::iota(values.begin(), values.end(), 0);
  const auto check_list = [&](const std::vector<std::uint64_t>& indices, std::size_t segment_count) {
    std::vector<std::span<std::byte>> blocks;
    blocks.reserve(indices.size());
    for (const std::uint64_t index : indices) blocks.push_back(std::as_writable_bytes(std::span(&values[index], 1)));
    const Segments segments = create_segments(blocks);
    EXPECT_EQ(segments.get_list().size(), segment_count);
    std::vector<std::uint64_t> gathered(indices.size());
    gather_segments(segments, gathered.data());
    EXPECT_EQ(gathered, indices);
  };
  check_list({3, 13, 23, 33, 43}, 1);
  check_list({43, 33, 23, 13, 3}, 1);
  check_list({7, 7, 7, 7}, 1);
  check_list({0, 1, 10, 11, 20, 21, 30, 31, 40}, 1);
  check_list({5, 9, 13, 50, 2}, 1);
  // Scattered elements, a long run, a long column, and scattered elements again.
  std::vector<std::uint64_t> mixed{97, 4, 90};
  for (std::uint64_t index = 0; index < 60; ++index) mixed.push_back(index < 30 ? 50 + index : 3 * (index - 30));
  mixed.insert(mixed.end(), {1, 2, 40});
  check_list(mixed, 4);
}

// The index lists of the random programs are irregular, so they seldom contain a strided segment.
TEST(Segments, OfColumnsGiveTheSequentialResultWithEveryPrivilege) {
  constexpr std::size_t side = 24;
  const Program program = [](Node& node) {
    Runtime& runtime = node.runtime;
    const Ring ring(node, 4, side * side / 4);
    const auto sums = runtime.create_field<double>("sums", ring.tiles);
    for (std::size_t step = 0; step < 2 * side; ++step) {
      std::vector<std::size_t> indices;
      for (std::size_t row = step % 8; row < side; ++row) {
        for (std::size_t offset = 0; offset <= step % 3; ++offset) indices.push_back(row * side + step % 20 + offset);
      }
      if (step % 2 == 1) std::ranges::reverse(indices);
      const Subset columns = runtime.create_subset(indices);
      const Subset tile = ring.tiles[step % 4];
      runtime.launch<copy_tile>(ring.fields[0][columns], ring.fields[1][tile], node.create_id());
      runtime.launch<copy_part>(ring.fields[1][tile], ring.fields[0][columns], node.create_id());
      runtime.launch<update_tile>(ring.fields[1][columns], node.create_id());
      runtime.launch<scatter_sums>(ring.fields[0][tile], sums[columns], node.create_id());
    }
    node.observe_checksum();
  };
  for (const std::uint32_t node_count : {1, 2, 4}) check_against_sequential(create_config(node_count, 2), program);
}

}  // namespace
}  // namespace reprise::testing
