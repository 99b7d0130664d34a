// Snapshots in dataflow order, and resuming from them by fast-forward or from registered loop state.
#include <gmock/gmock.h>

#include <deque>

#include "runtime/costly_frames.hpp"
#include "runtime/memory_checkpoints.hpp"
#include "runtime/ring.hpp"
#include "runtime/script.hpp"
#include "runtime/seeds.hpp"

namespace reprise::testing {
namespace {

using ::testing::HasSubstr;
using Request = CheckpointService::Request;

/// Resumes `program` and expects the result `expected`, with only the tasks after `checkpoint` run.
void check_resume(const MemoryCheckpoint& checkpoint, const ClusterConfig& config, const Program& program,
                  const ClusterResult& expected) {
  SCOPED_TRACE("resumed at task " + std::to_string(checkpoint.point.id.task_count) + " on " +
               std::to_string(config.options.node_count) + " nodes");
  const ClusterResult actual = MemoryCheckpointStore(&checkpoint).run(config, program);
  // An automatic checkpoint can fall between launches that share an id, so the first id that ran is not compared.
  const auto first_digest = std::ranges::find_if(actual.task_digests, [](Word digest) { return digest != 0; });
  ClusterResult comparable = actual;
  const auto first_id = static_cast<TaskId>(first_digest - actual.task_digests.begin());
  if (first_digest != actual.task_digests.end()) comparable.task_digests[first_id] = expected.task_digests.at(first_id);
  expect_equal_results(expected, comparable, first_id);
  EXPECT_EQ(actual.count_analyzed() + actual.count_replayed(),
            expected.nodes[0].report.task_position - checkpoint.point.id.task_count);
}

TEST(Checkpoint, AtEveryPositionOfAPartlyMatchedFragment) {
  constexpr std::size_t step_length = 40;
  for (std::size_t position = 0; position <= step_length && !HasFailure(); ++position) {
    const Program program = [&](Node& node) {
      const Ring ring(node, step_length / 2);
      ring.issue_steps(40);
      ring.issue_launches(0, position);
      const Future<std::uint64_t> acknowledgement = node.runtime.request_checkpoint();
      ring.issue_launches(position, step_length);
      ring.issue_steps(5);
      EXPECT_EQ(node.runtime.wait(acknowledgement), 40 * step_length + position);
      node.observe_checksum();
    };
    const ClusterResult expected = run_cluster(create_sequential_config(), program);
    MemoryCheckpointStore store;
    const ClusterResult saving_result = store.run(create_config(1 + position % 4, 1 + position % 3), program);
    expect_equal_results(expected, saving_result);
    EXPECT_GT(saving_result.count_replayed(), 0U);
    ASSERT_EQ(store.count_acknowledged(), 1U);
    EXPECT_EQ(store.get_checkpoint(0).point.id.task_count, 40 * step_length + position);
    check_resume(store.get_checkpoint(0), create_config(1 + position % 5), program, expected);
  }
}

// A wait after the 16th collective changes the tree, so later ones can overtake those still open on the old tree.
TEST(Checkpoint, AroundAChangeOfTheCollectiveTree) {
  constexpr std::uint32_t node_count = 20;
  for (std::size_t checkpoint_step = 13; checkpoint_step <= 16 && !HasFailure(); ++checkpoint_step) {
    const Program program = [&](Node& node) {
      const Ring ring(node, node_count);
      std::vector<Future<double>> sums;
      for (std::size_t step = 0; step < 36; ++step) {
        ring.issue_steps(1);
        sums.push_back(ring.issue_sum());
        if (step == checkpoint_step) node.runtime.request_checkpoint();
        if (step == 15) node.observe(node.runtime.wait(sums[0]));
      }
      for (const Future<double>& sum : sums) node.observe(node.runtime.wait(sum));
      node.observe_checksum();
    };
    ClusterConfig config = create_config(node_count);
    config.seed = checkpoint_step;
    config.max_message_delay = std::chrono::milliseconds(1);
    make_frames_costly(config);
    const ClusterResult expected = run_cluster(create_sequential_config(), program);
    MemoryCheckpointStore store;
    expect_equal_results(expected, store.run(config, program));
    ASSERT_EQ(store.count_acknowledged(), 1U);
    check_resume(store.get_checkpoint(0), config, program, expected);
  }
}

/// A model whose control flow depends on waits and reads, and that keeps futures of each kind alive across steps.
struct Model {
  std::size_t step_count = 60;
  std::size_t checkpoint_interval = 20;  ///< 0 for automatic checkpoints only.
  bool has_loop_state = false;
  std::size_t tile_size = 4;
  Word input = 1;
  double coefficient = 0.5;
  std::size_t extra_launch_step = SIZE_MAX;
  std::function<void(const Node&, std::size_t step)> on_step{};

  void operator()(Node& node) const {
    Runtime& runtime = node.runtime;
    Ring ring(node, 6, tile_size);
    runtime.write(ring.fields[0][ring.tiles[1]], std::vector(tile_size, input));
    runtime.launch<scale_tile>(ring.fields[0][ring.tiles[2]], coefficient, node.create_id());
    node.observe(runtime.read(ring.fields[0][ring.tiles[2]]));
    const auto initial_value = runtime.launch<measure_tile>(ring.fields[0][ring.tiles[1]], node.create_id());
    std::deque sums{ring.issue_sum(), ring.issue_sum(), ring.issue_sum()};
    auto samples = runtime.launch<sample_tile>(ring.fields[0][ring.tiles[5]], node.create_id());
    auto measures = runtime.launch_index<measure_tile>(6, ring.fields[1][ring.tiles], node.create_id());
    for (std::size_t step = 0; step < step_count; ++step) {
      if (has_loop_state) {
        runtime.register_loop_state(step, node.next_id, node.observations, ring.fields, sums, samples, measures);
      }
      if (on_step) on_step(node, step);
      ring.issue_steps(runtime.wait(sums.front()) > 0 ? 1 : 2);
      if (step == extra_launch_step) ring.issue_launch(0);
      if (checkpoint_interval != 0 && step % checkpoint_interval == checkpoint_interval - 1)
        runtime.request_checkpoint();
      runtime.launch<absorb_samples>(ring.fields[0][ring.tiles[0]], samples, node.create_id());
      runtime.launch<absorb_samples>(ring.fields[1][ring.tiles[3]], runtime.gather(measures), node.create_id());
      runtime.launch<scale_tile>(ring.fields[0][ring.tiles[step % 6]], initial_value, node.create_id());
      runtime.launch<scale_tile>(ring.fields[1][ring.tiles[4]], sums.back(), node.create_id());
      node.observe(runtime.read(ring.fields[0][ring.tiles[step % 2]]));
      sums.pop_front();
      sums.push_back(ring.issue_sum());
      samples = runtime.launch<sample_tile>(ring.fields[0][ring.tiles[5]], node.create_id());
      measures = runtime.launch_index<measure_tile>(6, ring.fields[1][ring.tiles], node.create_id());
      std::swap(ring.fields[0], ring.fields[1]);
    }
    node.observe(runtime.wait(initial_value));
    node.observe_checksum();
  }
};

/// The parameter is Model::has_loop_state.
class Resume : public ::testing::TestWithParam<bool> {
 protected:
  Model model{.has_loop_state = GetParam()};
  MemoryCheckpointStore store;

  ClusterResult run_sequentially() const { return run_cluster(create_sequential_config(), model); }
};
INSTANTIATE_TEST_SUITE_P(, Resume, ::testing::Bool(),
                         [](const auto& info) { return info.param ? "LoopState" : "FastForward"; });

TEST_P(Resume, RestoresLiveFuturesOnAnyNodeCount) {
  const ClusterResult expected = run_sequentially();
  expect_equal_results(expected, store.run(create_config(3, 2), model));
  ASSERT_EQ(store.count_acknowledged(), 3U);
  for (std::size_t index = 0; index < 3; ++index) {
    for (const std::uint32_t node_count : {1, 2, 3, 7}) {
      check_resume(store.get_checkpoint(index), create_config(node_count, 1 + index), model, expected);
    }
  }
}

TEST_P(Resume, WorksBetweenTheSequentialAndTheParallelMode) {
  const ClusterResult expected = run_sequentially();
  expect_equal_results(expected, store.run(create_sequential_config(), model));
  ASSERT_EQ(store.count_acknowledged(), 3U);
  check_resume(store.get_checkpoint(0), create_sequential_config(), model, expected);
  MemoryCheckpointStore parallel_store(&store.get_checkpoint(0));
  parallel_store.run(create_config(3), model);
  ASSERT_EQ(parallel_store.count_acknowledged(), 2U);
  check_resume(parallel_store.get_checkpoint(0), create_sequential_config(), model, expected);
}

TEST_P(Resume, WorksFromACheckpointOfAResumedRun) {
  const ClusterResult expected = run_sequentially();
  store.run(create_config(4), model);
  MemoryCheckpointStore second_store(&store.get_checkpoint(0));
  second_store.run(create_config(2), model);
  ASSERT_EQ(second_store.count_acknowledged(), 2U);
  EXPECT_EQ(second_store.get_checkpoint(0).tiles, store.get_checkpoint(1).tiles);
  check_resume(second_store.get_checkpoint(0), create_config(5), model, expected);
}

TEST_P(Resume, AcceptsALongerRun) {
  store.run(create_config(3), model);
  model.step_count = 100;
  check_resume(store.get_checkpoint(2), create_config(3), model, run_sequentially());
}

TEST_P(Resume, RefusesAChangedProgramOrInput) {
  store.run(create_config(3), model);
  std::vector changed_models(3, model);
  changed_models[0].input = 2;
  changed_models[1].coefficient = 0.25;
  changed_models[2].tile_size = 5;
  // Registered loop state skips the earlier iterations, so it cannot detect changes in them.
  changed_models.emplace_back(model).extra_launch_step = model.has_loop_state ? 39 : 3;
  changed_models.emplace_back(model).step_count = 30;
  for (std::size_t index = 0; index < changed_models.size(); ++index) {
    SCOPED_TRACE(index);
    const auto result = MemoryCheckpointStore(&store.get_checkpoint(1)).run(create_config(3), changed_models[index]);
    for (const NodeResult& node : result.nodes) EXPECT_THAT(node.error, HasSubstr("checkpoint"));
    EXPECT_THAT(result.task_digests, ::testing::Each(0U)) << "a task of the changed program ran";
  }
}

TEST_P(Resume, RunsTheLoopBodyOfSkippedStepsOnlyWithoutLoopState) {
  store.run(create_config(2), model);
  std::vector<std::size_t> steps;
  model.on_step = [&](const Node&, std::size_t step) { steps.push_back(step); };
  MemoryCheckpointStore(&store.get_checkpoint(1)).run(create_config(1), model);
  ASSERT_EQ(steps.size(), model.has_loop_state ? 22U : 60U);
  EXPECT_EQ(steps.back(), 59U);
}

TEST_P(Resume, ContinuesAfterARequestedStop) {
  model.checkpoint_interval = 0;
  model.step_count = 1000;
  const ClusterResult expected = run_sequentially();
  Model stopped_model = model;
  stopped_model.on_step = [&](const Node& node, std::size_t step) {
    if (node.index == 0 && step == 10) store.set_request(Request::checkpoint_and_stop);
  };
  for (const NodeResult& node : store.run(create_config(3), stopped_model).nodes)
    EXPECT_TRUE(node.is_stopped) << node.error;
  ASSERT_EQ(store.count_acknowledged(), 1U);
  check_resume(store.get_checkpoint(0), create_config(2), model, expected);
}

TEST_P(Resume, RandomProgramsEqualSequential) {
  std::size_t automatic_count = 0;
  check_seeds(16, [&](std::uint64_t seed) {
    const bool is_automatic = seed / 8 % 2 == 1;
    const Script script =
        generate_script(seed, {.operation_count = 1000, .injected_kinds = std::vector(3, Kind::checkpoint)});
    const Program program = [&](Node& node) { run_script(script, node, GetParam() ? 1 + seed % 50 : 0); };
    const ClusterConfig config = create_random_config(seed);
    SCOPED_TRACE(config.description);
    const ClusterResult expected = run_cluster(create_sequential_config(), program);
    MemoryCheckpointStore seed_store;
    if (is_automatic) seed_store.set_request(Request::checkpoint);
    expect_equal_results(expected, seed_store.run(config, program));
    const std::size_t checkpoint_count = seed_store.count_acknowledged();
    const auto requested_count = std::ranges::count(script.operations, Kind::checkpoint, &Operation::kind);
    automatic_count += checkpoint_count - std::min<std::size_t>(checkpoint_count, requested_count);
    ASSERT_GT(checkpoint_count, 0U);
    for (std::size_t index = 0; index < checkpoint_count; index += 1 + checkpoint_count / 4) {
      check_resume(seed_store.get_checkpoint(index), create_random_config(mix_words(seed, index)), program, expected);
    }
  });
  EXPECT_GT(automatic_count, 0U);
}

TEST_P(Resume, WorksWithRankedTasksAndEvictedTemporaries) {
  check_seeds(6, [&](std::uint64_t seed) {
    const Script script = generate_script(
        seed, {.operation_count = 600,
               .injected_kinds = {Kind::checkpoint, Kind::evict_subsets, Kind::evict_subsets, Kind::evict_fields}});
    const Program program = [&](Node& node) { run_script(script, node, GetParam() ? 7 : 0); };
    ClusterConfig config = create_random_config(seed + 1);
    config.task_duration = std::chrono::microseconds(25);
    SCOPED_TRACE(config.description);
    const ClusterResult expected = run_cluster(create_sequential_config(), program);
    MemoryCheckpointStore seed_store;
    seed_store.set_request(Request::checkpoint);
    expect_equal_results(expected, seed_store.run(config, program));
    ASSERT_GT(seed_store.count_acknowledged(), 0U);
    check_resume(seed_store.get_checkpoint(seed_store.count_acknowledged() / 2), config, program, expected);
  });
}

/// Expects that `program` resumes on two nodes from each of its checkpoints.
void check_all_resumes(const Program& program) {
  const ClusterResult expected = run_cluster(create_sequential_config(), program);
  MemoryCheckpointStore store;
  expect_equal_results(expected, store.run(create_config(3), program));
  ASSERT_GT(store.count_acknowledged(), 1U);
  for (std::size_t index = 0; index < store.count_acknowledged(); ++index) {
    check_resume(store.get_checkpoint(index), create_config(2), program, expected);
  }
}

TEST(LoopState, SecondEntryOfTheLoopIsNotTakenForTheFirst) {
  check_all_resumes([](Node& node) {
    const Ring ring(node, 4);
    for (const int step_count : {4, 6}) {
      for (int step = 0; step < step_count; ++step) {
        node.runtime.register_loop_state(step, node.next_id);
        ring.issue_steps(1);
        if (step == 2) node.runtime.request_checkpoint();
      }
    }
    node.observe_checksum();
  });
}

TEST(LoopState, RestoresTheLengthOfAString) {
  check_all_resumes([](Node& node) {
    const Ring ring(node, 4);
    std::string history;
    for (int step = 0; step < 6; ++step) {
      node.runtime.register_loop_state(step, history, node.next_id);
      history += std::to_string(step);
      ring.issue_steps(1);
      if (step % 2 == 1) node.runtime.request_checkpoint();
    }
    node.observe(history);
  });
}

TEST(Checkpoint, ResumesWithFuturesThatOnlySomeNodesStillHold) {
  check_all_resumes([](Node& node) {
    const Ring ring(node, 6);
    std::vector<DynamicFuture> futures{
        ring.issue_sum(), node.runtime.launch<measure_tile>(ring.fields[0][ring.tiles[0]], node.create_id()),
        node.runtime.launch_index<measure_tile>(6, ring.fields[0][ring.tiles], node.create_id())};
    if (node.index == 0) futures.clear();
    for (int step = 0; step < 2; ++step) {
      ring.issue_steps(1);
      node.runtime.request_checkpoint();
    }
    node.observe_checksum();
  });
}

TEST(Checkpoint, RefusesEveryUseOfAFutureThatItLacks) {
  using Use = std::function<void(Runtime&, Access<Word>, const Future<double>&)>;
  const auto create_program = [](const Use& use) {
    return [use](Node& node) {
      const Ring ring(node, 4);
      Future<double> sum = ring.issue_sum();
      if (!use) sum.reset();
      node.runtime.mark_time();  // A checkpoint saves the futures that were live at the call before it.
      node.runtime.request_checkpoint();
      if (use) use(node.runtime, ring.fields[0][ring.tiles[0]], sum);
    };
  };
  MemoryCheckpointStore store;
  store.run(create_config(2), create_program(nullptr));
  const std::array<Use, 4> uses{
      [](Runtime& runtime, auto, const auto& sum) { runtime.wait(sum); },
      [](Runtime& runtime, auto, const auto& sum) { runtime.reduce(Reduction::max, std::vector{sum}); },
      [](Runtime& runtime, auto tile, const auto& sum) { runtime.launch<scale_tile>(tile, sum, TaskId{0}); },
      [](Runtime& runtime, auto tile, const auto& sum) { runtime.launch_index<scale_tile>(1, tile, sum, TaskId{0}); }};
  for (const Use& use : uses) {
    for (const ClusterConfig& config : {create_sequential_config(), create_config(2)}) {
      for (const NodeResult& node :
           MemoryCheckpointStore(&store.get_checkpoint(0)).run(config, create_program(use)).nodes)
        EXPECT_THAT(node.error, HasSubstr("which the checkpoint lacks"));
    }
  }
}

TEST(Checkpoint, IsNotAcknowledgedAfterDivergence) {
  MemoryCheckpointStore store;
  const ClusterResult result = store.run(create_config(3), [](Node& node) {
    const Ring ring(node, 6);
    ring.issue_steps(50);
    node.runtime.launch<scale_tile>(ring.fields[0][ring.tiles[0]], node.index == 2 ? 1.0 : 2.0, node.create_id());
    node.runtime.wait(node.runtime.request_checkpoint());
  });
  for (const NodeResult& node : result.nodes) EXPECT_NE(node.error, "");
  EXPECT_EQ(store.count_acknowledged(), 0U);
}

TEST(Checkpoint, HandlesRequestsWithNoLaunchBetweenThem) {
  const Program program = [](Node& node) {
    node.observe(node.runtime.wait(node.runtime.request_checkpoint()));
    const Ring ring(node, 6);
    ring.issue_steps(3);
    for (const auto& future : {node.runtime.request_checkpoint(), node.runtime.request_checkpoint()}) {
      EXPECT_EQ(node.runtime.wait(future), 36U);
    }
    node.observe_checksum();
    node.runtime.request_checkpoint();
  };
  check_all_resumes(program);
}

}  // namespace
}  // namespace reprise::testing
