// Large transfers, and progress while the issuing thread is busy.
#include <gtest/gtest.h>

#include <random>
#include <thread>

#include "runtime/ring.hpp"
#include "runtime/seeds.hpp"
#include "support/command.hpp"

namespace reprise::testing {
namespace {

/// Acts like shared memory whose ring is full for a random part of the reservations.
class CongestedTransport final : public Transport {
 public:
  CongestedTransport(std::shared_ptr<Transport> transport, std::uint32_t seed,
                     std::atomic<std::size_t>& committed_bytes)
      : transport_(std::move(transport)), random_(seed), committed_bytes_(committed_bytes) {}

  void send(std::uint32_t destination, std::string_view frame) override { transport_->send(destination, frame); }
  void poll(Duration timeout, const FrameHandler& handler) override {
    transport_->poll(std::min<Duration>(timeout, std::chrono::milliseconds(1)), handler);
  }
  [[nodiscard]] bool is_shared(std::uint32_t /*destination*/) const override { return true; }
  std::span<char> reserve(std::uint32_t /*destination*/, std::size_t size) override {
    const Duration now = get_system_clock().get_time();
    if (now < space_time_) return {};
    if (random_() % 8 == 0) space_time_ = now + std::chrono::microseconds(random_() % 8 == 0 ? 8000 : 100);
    frame_.resize(size);
    return frame_;
  }
  void commit(std::uint32_t destination, std::size_t size) override {
    committed_bytes_ += size;
    send(destination, std::string_view(frame_).substr(0, size));
  }
  void wake() override { transport_->wake(); }
  [[nodiscard]] std::size_t get_queued_bytes() const override { return 0; }

 private:
  std::shared_ptr<Transport> transport_;
  std::mt19937 random_;
  std::atomic<std::size_t>& committed_bytes_;
  Duration space_time_{};
  std::string frame_;
};

/// Tiles of 160 KB are overwritten right after they are sent, and are also sent as scattered elements.
void exchange_large_tiles(Node& node) {
  constexpr std::size_t tile_count = 3;
  constexpr std::size_t tile_size = 20'000;
  Runtime& runtime = node.runtime;
  const Ring ring(node, tile_count, tile_size);
  std::vector<std::size_t> indices;
  for (std::size_t index = 0; index < tile_count * tile_size; index += 2) indices.push_back(index);
  const Subset even_elements = runtime.create_subset(indices);
  for (int step = 0; step < 12; ++step) {
    for (std::size_t tile = 0; tile < tile_count; ++tile) {
      const auto source = ring.fields[0][ring.tiles[(tile + 1) % tile_count]];
      runtime.launch<copy_tile>(source, ring.fields[1][ring.tiles[tile]], node.create_id());
      runtime.launch<update_tile>(source, node.create_id());
    }
    if (step % 4 == 3) runtime.launch<update_tile>(ring.fields[1][even_elements], node.create_id());
  }
  node.observe_checksum();
}

TEST(LargeTransfer, EqualsSequentialOverSockets) {
  for (const std::uint32_t worker_count : {1, 2})
    check_against_sequential(create_config(3, worker_count), exchange_large_tiles);
}

TEST(LargeTransfer, EqualsSequentialOverCongestedSharedMemory) {
  for (std::uint32_t variant = 0; variant < 4; ++variant) {
    std::atomic<std::size_t> committed_bytes = 0;
    ClusterConfig config = create_config(3, 1 + variant % 2);
    if (variant >= 2) config.options.peer_credit_bytes = 1000;
    config.configure_node = [&](NodeContext& context) {
      context.transport = std::make_shared<CongestedTransport>(
          context.transport, 3 * variant + context.options.node_index, committed_bytes);
    };
    check_against_sequential(config, exchange_large_tiles);
    EXPECT_GT(committed_bytes, 12U * 3 * 160'000);
  }
}

TEST(MediumTransfer, IsGatheredIntoSharedMemoryInOrderWithLargeOnes) {
  for (const bool has_large_tiles : {false, true}) {
    std::atomic<std::size_t> committed_bytes = 0;
    ClusterConfig config = create_config(3);
    config.configure_node = [&](NodeContext& context) {
      context.transport =
          std::make_shared<CongestedTransport>(context.transport, context.options.node_index, committed_bytes);
    };
    check_against_sequential(config, [=](Node& node) {
      const std::array rings{Ring(node, 3, 200), Ring(node, 3, has_large_tiles ? 20'000 : 4)};
      for (std::size_t launch = 0; launch < 600; ++launch) {
        const Ring& ring = rings[launch % 5 / 4];
        const std::size_t field = launch / 3 % 2;
        node.runtime.launch<copy_tile>(ring.fields[field][ring.tiles[(launch + 1) % 3]],
                                       ring.fields[1 - field][ring.tiles[launch % 3]], node.create_id());
      }
      node.observe_checksum();
    });
    EXPECT_GT(committed_bytes, 0U);
  }
}

/// Every task reads a different part of every tile, and one of those parts is large. The tiles are rewritten between
/// the readers, so messages arrive before and after the previous reader of their copy has finished.
void exchange_parts_of_all_tiles(Node& node) {
  constexpr std::size_t tile_count = 8;
  constexpr std::size_t tile_size = 4200;
  Runtime& runtime = node.runtime;
  const Ring ring(node, tile_count, tile_size);
  const Ring outputs(node, tile_count);
  std::vector<Subset> halos;
  for (std::size_t reader = 0; reader < tile_count; ++reader) {
    std::vector<std::size_t> indices;
    for (std::size_t tile = 0; tile < tile_count; ++tile) {
      const std::size_t count = tile == (reader + 3) % tile_count ? tile_size - reader : 1 + tile;
      for (std::size_t offset = 0; offset < count; ++offset) indices.push_back(tile * tile_size + reader + offset);
    }
    halos.push_back(runtime.create_subset(indices));
  }
  for (std::size_t launch = 0; launch < 400; ++launch) {
    const std::size_t reader = launch % tile_count;
    runtime.launch<copy_tile>(ring.fields[0][halos[reader]], outputs.fields[0][outputs.tiles[reader]],
                              node.create_id());
    if (launch % 3 != 0) runtime.launch<update_tile>(ring.fields[0][ring.tiles[launch * 5 % 7]], node.create_id());
  }
  node.observe_checksum();
}

TEST(JoinedTransfers, EqualSequentialWhenPeersGroupThemDifferently) {
  check_seeds(8, [](std::uint64_t seed) {
    ClusterConfig config = create_random_config(seed);
    if (seed % 3 == 0) config.options.peer_credit_bytes = 100;
    if (seed % 4 == 1) config.options.window_size = 2;
    check_against_sequential(config, exchange_parts_of_all_tiles);
  });
}

thread_local bool is_issuing_thread = false;
std::atomic<bool> is_issuer_blocked = false;
std::atomic<bool> has_chain_ended = false;

/// On the issuing thread, this lasts until the chain has ended.
void block_issuing_thread(Read<Word> /*tile*/) {
  if (is_issuing_thread) is_issuer_blocked = true;
  EXPECT_TRUE(wait_until([] { return (is_issuing_thread ? has_chain_ended : is_issuer_blocked).load(); },
                         std::chrono::seconds(60)));
}
void pass_value(Read<Word> input, Write<Word> output) { output[0] = input[0] + 1; }
void start_chain(Write<Word> /*tile*/) {
  wait_until([] { return is_issuer_blocked.load(); });
}
void end_chain(Read<Word> /*tile*/) { has_chain_ended = true; }

TEST(ProgressThread, MovesMessagesDuringALongTaskOfTheIssuingThread) {
  is_issuer_blocked = has_chain_ended = false;
  const ClusterResult result = run_cluster(create_config(2, 2), [](Node& node) {
    is_issuing_thread = true;
    const Ring ring(node, 2);
    const auto get_link = [&](std::size_t hop) { return ring.fields[1][ring.tiles[hop % 2]]; };
    node.runtime.launch_index<block_issuing_thread>(2, ring.fields[0][ring.tiles[0]]);
    node.runtime.launch<start_chain>(get_link(1));
    for (std::size_t hop = 1; hop < 9; ++hop) node.runtime.launch<pass_value>(get_link(hop), get_link(hop + 1));
    node.runtime.launch<end_chain>(get_link(9));
    EXPECT_EQ(node.runtime.read(get_link(9))[0], 8U);
  });
  for (const NodeResult& node : result.nodes) EXPECT_EQ(node.error, "");
}

std::atomic<int> consumed_step = 0;
void produce_value(Write<Word> tile) { tile[0] = 1; }
void produce_after_consumer(Write<Word> tile, int step) {
  EXPECT_TRUE(wait_until([step] { return consumed_step >= step; }, std::chrono::seconds(60))) << "step " << step;
  tile[0] = 1;
}
void consume_value(Write<Word> /*output*/, Read<Word> /*input*/, int step) { consumed_step = step; }

TEST(HeldFrame, LeavesAfterARoundTripOnANodeWithSeveralWorkers) {
  consumed_step = 0;
  ClusterConfig config = create_config(2, 2);
  config.max_message_delay = std::chrono::microseconds(200);
  config.options.is_placement_static = true;
  config.options.stall_report_interval = std::chrono::hours(1);  // A probe would flush the frame.
  const ClusterResult result = run_cluster(config, [](Node& node) {
    const Ring ring(node, 4);
    for (int step = 1; step <= 8 && !::testing::Test::HasFailure(); ++step) {
      // Tiles 0 and 1 are on node 0, and their sends to node 1 share a round.
      node.runtime.launch<produce_value>(ring.fields[0][ring.tiles[0]]);
      node.runtime.launch<produce_after_consumer>(ring.fields[0][ring.tiles[1]], step);
      node.runtime.launch<consume_value>(ring.fields[1][ring.tiles[2]], ring.fields[0][ring.tiles[0]], step);
      node.runtime.launch<pass_value>(ring.fields[0][ring.tiles[1]], ring.fields[1][ring.tiles[3]]);
      EXPECT_EQ(node.runtime.read(ring.fields[1][ring.tiles[3]])[0], 2U);
    }
  });
  for (const NodeResult& node : result.nodes) EXPECT_EQ(node.error, "");
}

std::atomic<int> started_step = 0;
int record_step(int step) { return started_step = step; }

/// The program does not call the runtime while it waits.
bool wait_for_step(int step) {
  return wait_until([step] { return started_step == step; }, std::chrono::seconds(60));
}

TEST(LaunchedTask, StartsAtAFlushOrBeforeARecurringWait) {
  started_step = 0;
  const ClusterResult result = run_cluster(create_config(1, 2), [](Node& node) {
    for (int step = 1; step <= 10; ++step) {
      const Future<int> future = node.runtime.launch<record_step>(step);
      if (step <= 4) node.runtime.flush_launches();
      ASSERT_TRUE(wait_for_step(step));
      EXPECT_EQ(node.runtime.wait(future), step);
    }
  });
  EXPECT_EQ(result.nodes[0].error, "");
}

}  // namespace
}  // namespace reprise::testing
