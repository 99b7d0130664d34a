// The patterns of collectives, and their choice.
#include <gtest/gtest.h>

#include <future>
#include <thread>

#include "messaging/collectives.hpp"
#include "runtime/ring.hpp"
#include "support/memory_transport.hpp"

namespace reprise::testing {
namespace {

/// The messaging of a node that has no operations.
struct MessagingNode final : ExecutionState {
  MessagingNode(Transport& transport, NodeLayout layout)
      : messenger(transport, layout, 1 << 20), collectives(layout, messenger, *this) {}

  void block_until(absl::FunctionRef<bool()> is_done) override {
    for (messenger.flush(); !is_done(); messenger.flush()) messenger.poll(std::chrono::seconds(1));
  }
  void call_when_retired(std::function<void()> callback, std::size_t /*bytes*/) override { callback(); }
  std::uint64_t get_oldest_position() override { return no_position; }
  std::optional<Round> find_current_round() override { return std::nullopt; }

  Messenger messenger;
  Collectives collectives;
};

void check_every_radix(Transport& transport, NodeLayout layout) {
  MessagingNode node(transport, layout);
  std::string expected;
  for (std::uint32_t index = 0; index < layout.node_count; ++index) expected += std::to_string(index) + ' ';
  for (const std::uint32_t radix : {Collectives::tree_radix, 2U, 4U, 8U, 16U}) {
    std::string entry;
    append_entry(entry, layout.node_index, std::to_string(layout.node_index) + ' ');
    std::string result;
    const auto concatenate_values = [&result](const std::string& entries) {
      for (const ValueEntry& parsed : parse_entries(entries)) result += parsed.value;
    };
    node.collectives.start_with_radix(
        {1 + radix, 7}, {.contribute = [&entry] { return entry; }, .on_result = concatenate_values}, radix);
    node.block_until([&] { return node.collectives.is_idle(); });
    EXPECT_EQ(result, expected) << "radix " << radix << " on node " << layout.node_index;
  }
}

TEST(ReductionPattern, GivesEveryNodeEachValueOnce) {
  for (const std::uint32_t node_count : {1, 2, 3, 5, 6, 8, 12, 17, 32}) {
    const auto transports = create_memory_transports(node_count, {std::chrono::microseconds(200), node_count});
    std::vector<std::jthread> threads;
    threads.reserve(node_count);
    for (std::uint32_t node = 0; node < node_count; ++node)
      threads.emplace_back(check_every_radix, std::ref(*transports[node]), NodeLayout{node, node_count});
  }
}

TEST(ReductionPattern, OfBlockingReductionsKeepsTheSequentialBits) {
  for (const std::uint32_t node_count : {2, 5, 8}) {
    ClusterConfig config = create_config(node_count, node_count == 5 ? 2 : 1);
    config.max_message_delay = std::chrono::microseconds(200);  // One hop beats the two of the tree.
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
