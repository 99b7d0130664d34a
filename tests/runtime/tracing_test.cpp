// Streams that leave a recorded trace at a chosen launch.
#include <gmock/gmock.h>

#include "runtime/ring.hpp"

namespace reprise::testing::tracing_test {
namespace {

constexpr std::size_t warm_up_step_count = 40;

enum class Change { none, subset, field, privilege, function, future_input, future_shape, placement, omit, duplicate };
constexpr std::array change_names{"None",        "Subset",      "Field",     "Privilege", "Function",
                                  "FutureInput", "FutureShape", "Placement", "Omit",      "Duplicate"};

/// A loop body of dynamic launches, in which any one attribute of any launch can be changed.
class ChangeableLoop {
 public:
  static constexpr std::size_t length = 12;

  explicit ChangeableLoop(Node& node)
      : node_(node),
        ring_(node, length / 2),
        tasks_{&node.runtime.define_task("first", run_task<1>), &node.runtime.define_task("second", run_task<2>)},
        spare_field_(node.runtime.create_field<Word>("spare", ring_.tiles)) {
    ring_.issue_steps(1);
    for (std::size_t tile : {0, 5}) {
      futures_.push_back(node.runtime.launch<measure_tile>(ring_.fields[0][ring_.tiles[tile]], node.create_id()));
    }
    futures_.push_back(ring_.issue_sum());
  }

  void issue_body(std::size_t changed_index = 0, Change change = Change::none) {
    for (std::size_t index = 0; index < length; ++index)
      issue_launch(index, index == changed_index ? change : Change::none);
  }
  /// A wait ends a fragment. This one is for a value that has long been ready, so the tasks in flight stay in flight.
  void end_fragment() { node_.runtime.wait(futures_[2]); }

 private:
  /// Adds to its second view, which works under the privileges read_write and sum.
  template <Word Salt>
  static void run_task(const TaskContext& context) {
    const TaskId id = *reinterpret_cast<const TaskId*>(context.get_arguments().data());
    const std::span input(static_cast<const Word*>(context.views[0].data), context.views[0].size);
    const std::span output(static_cast<Word*>(context.views[1].data), context.views[1].size);
    const Word digest = record_inputs(id, Salt, input, output, context.get_future_value(0));
    for (Word& element : output) element += digest;
  }

  void issue_launch(std::size_t index, Change change) {
    const std::size_t tile = index % 6;
    const std::array accesses{
        DynamicAccess{(change == Change::field ? spare_field_ : ring_.fields[index / 6]).handle,
                      ring_.tiles[(tile + (change == Change::subset ? 3 : 1)) % 6].handle, Privilege::read},
        DynamicAccess{ring_.fields[1 - index / 6].handle, ring_.tiles[tile].handle,
                      change == Change::privilege ? Privilege::sum : Privilege::read_write}};
    const DynamicFuture& future = futures_[change == Change::future_input ? 1 : change == Change::future_shape ? 2 : 0];
    const std::size_t launch_count = change == Change::omit ? 0 : change == Change::duplicate ? 2 : 1;
    for (std::size_t count = 0; count < launch_count; ++count) {
      const TaskId id = node_.create_id();
      DynamicLaunch launch{accesses, std::as_bytes(std::span(&id, 1)), std::span(&future, 1)};
      if (change == Change::placement) launch.placement = ring_.tiles.get_placement((tile + 3) % 6);
      node_.runtime.launch_dynamic(*tasks_[change == Change::function ? 1 : 0], launch);
    }
  }

  Node& node_;
  Ring ring_;
  std::array<const TaskType*, 2> tasks_;
  Field<Word> spare_field_;
  std::vector<Future<double>> futures_;
};

class ChangedLaunch : public ::testing::TestWithParam<Change> {
 protected:
  /// Changes the first, every middle and the last launch in turn, each in a run of its own.
  static void check_every_index(bool is_hash_constant, bool is_delimited) {
    ClusterConfig config = create_config(3);
    config.options.is_hash_constant = is_hash_constant;
    for (std::size_t index = 0; index < ChangeableLoop::length && !HasFailure(); ++index) {
      config.description = "changed launch " + std::to_string(index);
      const auto run_loop = [&](Change change) {
        return check_against_sequential(config, [&](Node& node) {
          ChangeableLoop loop(node);
          for (std::size_t step = 0; step < 2 * warm_up_step_count; ++step) {
            loop.issue_body(index, step == warm_up_step_count ? change : Change::none);
            if (is_delimited) loop.end_fragment();
          }
          node.observe_checksum();
        });
      };
      const ClusterResult changed = run_loop(GetParam());
      EXPECT_GT(changed.count_replayed(), 0U) << config.description;
      // Another future of the same shape need not be a mismatch.
      if (GetParam() == Change::future_input) continue;
      EXPECT_GT(changed.count_mismatches(), 0U) << config.description;
    }
  }
};

TEST_P(ChangedLaunch, InAFragmentBetweenWaits) { check_every_index(false, true); }
TEST_P(ChangedLaunch, InAContinuousStream) { check_every_index(false, false); }
TEST_P(ChangedLaunch, WithAConstantHash) {
  check_every_index(true, true);
  check_every_index(true, false);
}

INSTANTIATE_TEST_SUITE_P(, ChangedLaunch,
                         ::testing::Values(Change::subset, Change::field, Change::privilege, Change::function,
                                           Change::future_input, Change::future_shape, Change::placement, Change::omit,
                                           Change::duplicate),
                         [](const auto& info) { return change_names[static_cast<std::size_t>(info.param)]; });

/// Issues the fragments `a` and `b` and the single task `x`. Each reads data that the others write on another node.
void issue_sequence(Node& node, const std::string& symbols) {
  Runtime& runtime = node.runtime;
  const Ring ring(node, 3);
  const auto& [even, odd] = ring.fields;
  const Subset straddle = runtime.create_range(2, 7);
  const Future<double> ready_future = ring.issue_sum();
  for (const char symbol : symbols) {
    runtime.wait(ready_future);
    if (symbol == 'x') {
      runtime.launch_at<copy_part>(ring.tiles.get_placement(2), odd[ring.tiles[0]], even[straddle], node.create_id());
    } else if (symbol == 'a') {
      ring.issue_launches(0, 4);
    } else {
      ring.issue_launches(4, 6);
      runtime.launch<copy_tile>(even[straddle], odd[ring.tiles[2]], node.create_id());
    }
  }
  node.observe_checksum();
}

using FragmentSequence = ::testing::TestWithParam<std::string>;

TEST_P(FragmentSequence, EveryExtensionUpToLength6EqualsSequential) {
  ClusterConfig config = create_config(3);
  std::vector<std::string> pending{GetParam()};
  while (!pending.empty() && !HasFailure()) {
    config.description = std::move(pending.back());
    pending.pop_back();
    const ClusterResult result = check_against_sequential(
        config, [&](Node& node) { issue_sequence(node, "aaaabbbbabababab" + config.description); });
    EXPECT_GT(result.count_replayed(), 0U);
    if (config.description.size() == 6) continue;
    for (const char symbol : {'a', 'b', 'x'}) pending.push_back(config.description + symbol);
  }
}

INSTANTIATE_TEST_SUITE_P(, FragmentSequence, ::testing::Values("a", "b", "x"),
                         [](const auto& info) { return info.param; });

TEST(Tracing, FragmentAlternatesWithANonRepeatingRemoteWrite) {
  const ClusterResult result = check_against_sequential(create_config(4, 2), [](Node& node) {
    Runtime& runtime = node.runtime;
    const Ring ring(node, 4, 64);
    const Future<double> ready_future = ring.issue_sum();
    for (std::size_t step = 0; step < 200; ++step) {
      // Half a step only reads the first field, so its copies stay valid unless the write invalidates them.
      runtime.wait(ready_future);
      ring.issue_launches(0, 4);
      runtime.wait(ready_future);
      const Subset target = runtime.create_range(step, step + 1 + step % 5);
      runtime.launch_at<update_tile>(ring.tiles.get_placement(step % 4), ring.fields[0][target], node.create_id());
    }
    node.observe_checksum();
  });
  EXPECT_GT(result.count_replayed(), 0U);
  EXPECT_GE(result.count_analyzed(), 200U);
}

// The recorded traces of the first node do not know that a dump has since cached their outputs on the last node.
TEST(Tracing, ReplayInvalidatesCopiesMadeAfterRecording) {
  expect_replay_and_fallback(check_against_sequential(create_config(6), [](Node& node) {
    const Ring ring(node, 12);
    const Subset transect = node.runtime.create_subset(std::vector<std::size_t>{1, 9, 18, 27, 33});
    for (std::size_t dump = 0; dump < 30; ++dump) {
      ring.issue_steps(warm_up_step_count);
      ring.issue_launches(0, dump % ring.get_step_length());
      node.runtime.launch_at<measure_tile>(ring.tiles.get_placement(11 - dump % 3), ring.fields[0][transect],
                                           node.create_id());
      ring.issue_launches(dump % ring.get_step_length(), ring.get_step_length());
    }
    node.observe_checksum();
  }));
}

TEST(Tracing, FragmentWithNoEffectOnANodeGainsOneWithANewCopy) {
  ClusterConfig config = create_config(6);
  config.options.mean_fragment_length = 2;
  expect_replay_and_fallback(check_against_sequential(config, [](Node& node) {
    const Ring ring(node, 120);
    ring.issue_steps(warm_up_step_count);
    for (std::size_t step = 0; step < 10; ++step) {
      node.runtime.launch_at<measure_tile>(ring.tiles.get_placement(0), ring.fields[0][ring.tiles[70]],
                                           node.create_id());
      ring.issue_steps(1);
    }
  }));
}

TEST(Tracing, RecycledIdWithAnotherMeaningDoesNotMatch) {
  for (const bool is_hash_constant : {false, true}) {
    ClusterConfig config = create_config(3);
    config.options.is_hash_constant = is_hash_constant;
    expect_replay_and_fallback(check_against_sequential(config, [](Node& node) {
      Runtime& runtime = node.runtime;
      const Ring ring(node, 6);
      const Partition other_tiles = runtime.create_partition(std::vector<std::size_t>{1, 2, 21});
      for (std::size_t step = 0; step < 400; ++step) {
        const auto temporary = runtime.create_field<Word>("temporary", step % 100 == 70 ? other_tiles : ring.tiles);
        const Subset window = runtime.create_range(step % 100 == 90 ? 10 : 2, 20);
        runtime.launch<copy_tile>(ring.fields[0][window], temporary[ring.tiles[3]], node.create_id());
        runtime.launch<copy_tile>(temporary[window], ring.fields[0][ring.tiles[0]], node.create_id());
        runtime.destroy(window);
        runtime.destroy(temporary);
        ring.issue_steps(1);
      }
      node.observe_checksum();
    }));
  }
}

struct Interruption {
  const char* name;
  void (*interrupt)(Node&, const Ring&, const Future<double>& latest_result);  ///< Null to exit the program.
};

using InterruptedFragment = ::testing::TestWithParam<Interruption>;

TEST_P(InterruptedFragment, EqualsSequentialAtEveryPosition) {
  constexpr std::size_t step_length = 40;
  for (std::size_t position = 0; position <= step_length && !HasFailure(); ++position) {
    ClusterConfig config = create_config(1 + position % 3, 1 + position % 2);
    config.description = "position " + std::to_string(position);
    const ClusterResult result = check_against_sequential(config, [&](Node& node) {
      const Ring ring(node, step_length / 2);
      Future<double> latest_result;
      const auto issue_launches = [&](std::size_t begin, std::size_t end) {
        for (std::size_t index = begin; index < end; ++index) {
          ring.issue_launch(index % step_length);
          if (index % 8 != 0) continue;
          latest_result = node.runtime.launch<measure_tile>(ring.fields[1][ring.tiles[index % 20]], node.create_id());
        }
      };
      const std::size_t interrupted_index = warm_up_step_count * step_length + position;
      issue_launches(0, interrupted_index);
      if (GetParam().interrupt == nullptr) return;
      GetParam().interrupt(node, ring, latest_result);
      issue_launches(interrupted_index, interrupted_index + 3 * step_length);
      node.observe_checksum();
    });
    EXPECT_GT(result.count_replayed(), 0U) << config.description;
  }
}

const std::array interruptions{
    Interruption{"Exit", nullptr},
    Interruption{
        "Wait", [](Node& node, const Ring&, const Future<double>& result) { node.observe(node.runtime.wait(result)); }},
    Interruption{"Read",
                 [](Node& node, const Ring& ring, const Future<double>&) {
                   node.observe(node.runtime.read(ring.fields[1][ring.tiles.get_whole()]));
                 }},
    Interruption{"Write",
                 [](Node& node, const Ring& ring, const Future<double>&) {
                   node.runtime.write(ring.fields[0][ring.tiles.get_whole()],
                                      std::vector<Word>(ring.tiles.get_element_count(), 7));
                 }},
    Interruption{"Checksum", [](Node& node, const Ring&, const Future<double>&) { node.observe_checksum(); }},
    Interruption{"Statistics",
                 [](Node& node, const Ring&, const Future<double>&) {
                   node.runtime.mark_time();
                   node.observe(node.runtime.collect_statistics().tasks_issued);
                 }},
    Interruption{"CheckpointWithoutStorage",
                 [](Node& node, const Ring&, const Future<double>&) {
                   node.observe(node.runtime.wait(node.runtime.request_checkpoint()));
                 }},
};

INSTANTIATE_TEST_SUITE_P(, InterruptedFragment, ::testing::ValuesIn(interruptions),
                         [](const auto& info) { return info.param.name; });

TEST(Tracing, CountersCrossPowersOfTwoDuringReplay) {
  for (const int exponent : {16, 31, 32}) {
    for (const std::uint64_t distance : {1, 1000, 1501}) {
      ClusterConfig config = create_config(4, 2);
      config.options.initial_position = (std::uint64_t{1} << exponent) - distance;
      config.description = "initial_position " + std::to_string(config.options.initial_position);
      const ClusterResult result = check_against_sequential(config, [](Node& node) {
        const Ring ring(node, 8);
        Future<double> sum = ring.issue_sum();
        for (std::size_t step = 0; step < 200; ++step) {
          ring.issue_steps(1);
          node.runtime.launch<scale_tile>(ring.fields[0][ring.tiles[5]], sum, node.create_id());
          sum = ring.issue_sum();
        }
        node.observe(node.runtime.wait(sum));
      });
      EXPECT_GT(result.count_replayed(), 4 * result.count_analyzed()) << config.description;
    }
  }
}

}  // namespace
}  // namespace reprise::testing::tracing_test
