// How far the stream gets between the request of a stop and its checkpoint.
#include <gmock/gmock.h>

#include <thread>

#include "runtime/memory_checkpoints.hpp"
#include "runtime/ring.hpp"
#include "runtime/seeds.hpp"

namespace reprise::testing {
namespace {

using namespace std::chrono_literals;
using Request = CheckpointService::Request;

/// A call that ends a fragment, and at which no checkpoint can start.
struct Call {
  const char* name;
  void (*make_call)(Node&, std::size_t& step);
};

double return_one() { return 1; }
void use_value(double /*value*/) {}

class ShortLoop : public ::testing::TestWithParam<Call> {};
INSTANTIATE_TEST_SUITE_P(
    , ShortLoop,
    ::testing::Values(Call{"LoopState",
                           [](Node& node, std::size_t& step) { node.runtime.register_loop_state(step, node.next_id); }},
                      Call{"Flush", [](Node& node, std::size_t&) { node.runtime.flush_launches(); }},
                      Call{"Replication",
                           [](Node& node, std::size_t&) {
                             node.runtime.launch_index<use_value>(1, node.runtime.launch<return_one>());
                           }}),
    [](const auto& info) { return info.param.name; });

TEST_P(ShortLoop, StopsAtACheckpointFromWhichItResumes) {
  for (const std::size_t launch_count : {1, 2, 3}) {
    for (const bool is_tracing : {true, false}) {
      MemoryCheckpointStore store;
      std::size_t step_count = 200'000;
      const Program program = [&](Node& node) {
        const Ring ring(node, 3);
        for (std::size_t step = 0; step < step_count; ++step) {
          GetParam().make_call(node, step);
          if (node.index == 0 && step == 50) store.set_request(Request::checkpoint_and_stop);
          ring.issue_launches(0, launch_count);
        }
        node.observe_checksum();
      };
      ClusterConfig config = create_config(2);
      config.options.is_tracing = is_tracing;
      store.run(config, program);
      ASSERT_EQ(store.count_acknowledged(), 1U);
      const MemoryCheckpoint& checkpoint = store.get_checkpoint(0);
      ASSERT_LT(checkpoint.point.id.task_count, step_count / 2);

      step_count = checkpoint.point.id.task_count + 10;
      const ClusterResult resumed = MemoryCheckpointStore(&checkpoint).run(config, program);
      EXPECT_EQ(resumed.nodes[0].error, "");
      EXPECT_EQ(resumed.nodes[0].observations, run_cluster(create_sequential_config(), program).nodes[0].observations);
    }
  }
}

// A slow node has often not reached the previous checkpoint when the stop is proposed.
TEST(Stop, DuringAnotherCheckpointCanBeResumed) {
  check_seeds(12, [](std::uint64_t seed) {
    MemoryCheckpointStore store;
    store.set_request(Request::checkpoint);
    std::size_t step_count = 1'000'000;
    bool is_stopped = true;
    const Program program = [&](Node& node) {
      const Ring ring(node, 6);
      for (std::size_t step = 0; step < step_count; ++step) {
        if (is_stopped && node.index == 0 && step == 20 + seed) store.set_request(Request::checkpoint_and_stop);
        if (is_stopped && node.index == 1 + seed % 2) std::this_thread::sleep_for(200us);
        node.next_id %= 1024;
        ring.issue_steps(1);
      }
      node.observe_checksum();
    };
    for (const NodeResult& node : store.run(create_config(3), program).nodes)
      EXPECT_THAT(node.error, ::testing::Not(::testing::HasSubstr("diverged")));
    ASSERT_GE(store.count_acknowledged(), 1U);
    const MemoryCheckpoint& checkpoint = store.get_checkpoint(store.count_acknowledged() - 1);
    ASSERT_LT(checkpoint.point.id.task_count, step_count);

    is_stopped = false;
    step_count = checkpoint.point.id.task_count / 12 + 10;
    const ClusterResult resumed = MemoryCheckpointStore(&checkpoint).run(create_config(2), program);
    EXPECT_EQ(resumed.nodes[0].error, "");
    EXPECT_EQ(resumed.nodes[0].observations, run_cluster(create_sequential_config(), program).nodes[0].observations);
  });
}

void run_short_task(ReadWrite<Word> /*tile*/) {}
void run_long_task(ReadWrite<Word> /*tile*/) { std::this_thread::sleep_for(50ms); }

/// Returns how many long tasks precede the checkpoint of a stop that is requested after `short_step_count` fast steps.
std::uint64_t count_long_tasks_before_stop(std::uint32_t node_count, std::size_t tile_count,
                                           std::size_t short_step_count) {
  MemoryCheckpointStore store;
  store.run(create_config(node_count), [&](Node& node) {
    const Ring ring(node, tile_count);
    for (std::size_t step = 0; step < short_step_count; ++step)
      node.runtime.launch_index<run_short_task>(tile_count, ring.fields[0][ring.tiles]);
    // Node 0 proposes the checkpoint only once it blocks, when it has issued all that the limits allow.
    for (std::size_t step = 0; step < 2000; ++step) {
      node.runtime.launch_index<run_long_task>(tile_count, ring.fields[0][ring.tiles]);
      if (node.index == 0 && step == 40) store.set_request(Request::checkpoint_and_stop);
    }
  });
  return store.get_checkpoint(0).point.id.task_count - short_step_count * tile_count;
}

TEST(LongTasks, DoNotFillTheWindowAfterAPhaseOfShortOnes) {
  std::atomic<std::size_t> finished_count = 0;
  std::size_t max_lead = 0;
  run_cluster(create_config(1), [&](Node& node) {
    const Ring ring(node, 1);
    const auto run_task = [](const TaskContext& context) {
      std::this_thread::sleep_for(20ms);
      ++*static_cast<std::atomic<std::size_t>*>(context.user_data);
    };
    const TaskType& long_task = node.runtime.define_task("long", run_task, &finished_count);
    // A node with one worker runs tasks between launches once issuing has lasted 20 ms, which only lowers the lead.
    for (std::size_t issued_count = 0; issued_count < 600;) {
      for (int step = 0; step < 20'000; ++step) node.runtime.launch<run_short_task>(ring.fields[0][ring.tiles[0]]);
      for (int step = 0; step < 300; ++step) {
        node.runtime.launch_dynamic(long_task, {});
        max_lead = std::max(max_lead, ++issued_count - finished_count);
      }
    }
  });
  EXPECT_LT(max_lead, 150U);  // One second of tasks, the released fragment and the next one.
}

TEST(LongTasks, OfAKnownTypeDoNotFillTheWindow) {
  for (const std::uint32_t worker_count : {1, 2}) {
    static std::atomic<std::size_t> finished_count;
    finished_count = 0;
    constexpr auto run_task = [](ReadWrite<Word> /*tile*/, bool is_long) {
      if (!is_long) return;
      std::this_thread::sleep_for(1ms);
      ++finished_count;
    };
    std::size_t max_lead = 0;
    run_cluster(create_config(1, worker_count), [&](Node& node) {
      const Ring ring(node, 1);
      for (int step = 0; step < 100'000; ++step) node.runtime.launch<run_task>(ring.fields[0][ring.tiles[0]], false);
      for (std::size_t issued_count = 1; issued_count <= 1000; ++issued_count) {
        node.runtime.launch<run_task>(ring.fields[0][ring.tiles[0]], true);
        max_lead = std::max(max_lead, issued_count - finished_count);
      }
    });
    EXPECT_LE(max_lead, 128 * worker_count + 2 * 32);  // The limit, the released fragment and the next one.
  }
}

class SlowClock final : public Clock {
 public:
  Duration get_time() override { return get_system_clock().get_time() / 1000; }
  void sleep_for(Duration duration) override { get_system_clock().sleep_for(duration); }
};

TEST(LongTasks, DoNotIncludeThoseThatHaveFinishedBehindAWaitForAPeer) {
  constexpr std::size_t task_count = 400;
  static std::atomic<std::size_t> finished_count;
  finished_count = 0;
  constexpr auto count_task = [] { ++finished_count; };
  constexpr auto wait_for_tasks = [] {
    for (int attempt = 0; attempt < 20'000 && finished_count < task_count; ++attempt) std::this_thread::sleep_for(1ms);
    return finished_count.load();
  };
  constexpr auto return_count = [](std::size_t count) { return count; };
  SlowClock clock;  // The limit also yields after a long wait.
  ClusterConfig config = create_static_config(2);
  config.configure_node = [&](NodeContext& context) { context.clock = &clock; };
  run_cluster(config, [&](Node& node) {
    // The skew limit then allows a lead of one tile count.
    const Ring ring(node, 2 * task_count);
    for (int step = 0; step < 8; ++step) {
      node.runtime.launch_index<run_short_task>(2 * task_count, ring.fields[0][ring.tiles]);
      node.runtime.wait(node.runtime.launch<return_one>());
    }
    const auto count =
        node.runtime.launch_at<return_count>(Placement{1, 2}, node.runtime.launch_at<wait_for_tasks>(Placement{0, 2}));
    for (std::size_t task = 0; task < task_count; ++task) node.runtime.launch_at<count_task>(Placement{1, 2});
    EXPECT_EQ(node.runtime.wait(count), task_count);
  });
}

TEST(LongTasks, DelayAStopLittleIfANodeHasNone) { EXPECT_LT(count_long_tasks_before_stop(2, 1, 100'000), 400U); }

}  // namespace
}  // namespace reprise::testing
