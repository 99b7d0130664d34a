// Predicated launches, against hand-computed values. The random programs cover them under every setting and resume.
#include <gmock/gmock.h>

#include "output/local_outputs.hpp"
#include "runtime/modes.hpp"
#include "support/temporary_directory.hpp"

namespace reprise::testing::predicate_test {
namespace {

using ::testing::Each;
using ::testing::ElementsAre;
using ::testing::HasSubstr;
using ::testing::ThrowsMessage;

template <class T>
T return_value(T value) {
  return value;
}

void return_pair(const TaskContext& context) {
  const std::array values{1, detail::load_value<int>(context.get_arguments().data())};
  context.set_result(std::as_bytes(std::span(values)));
}

double halve_tile(ReadWrite<double> tile) { return tile[0] /= 2; }

std::vector<int> update_all(Read<double> input, Write<double> output, Sum<double> sum, Min<double> minimum) {
  std::ranges::fill(output, input[0]);
  sum.accumulate(0, 100);
  minimum.accumulate(0, -1);
  return {1};
}

void write_text(OutputFile file) { write_file(file.staging_path, "text"); }

class PredicatedLaunch : public ModeTest {};
INSTANTIATE_FOR_ALL_MODES(PredicatedLaunch);

TEST_P(PredicatedLaunch, ComparesTheMagnitudeWithTheThreshold) {
  run_program([](Node& node) {
    const auto is_run = [&]<class T>(T value, double threshold) {
      const Predicate predicate(node.runtime.launch_at<return_value<T>>(Placement{2, 3}, value), threshold);
      return node.runtime.wait(node.runtime.launch_if<return_value<bool>>(predicate, true));
    };
    EXPECT_THAT((std::vector{is_run(true, 0), is_run(-1, 0), is_run(Word{1} << 40, 0), is_run(-0.75F, 0.5),
                             is_run(std::nan(""), 1), is_run(std::array{2.0, 0.0}, 1)}),
                Each(true));
    EXPECT_THAT((std::vector{is_run(false, 0), is_run(0U, 0), is_run(-0.0, 0), is_run(0.5, 0.5),
                             is_run(std::int64_t{-3}, 3), is_run(std::array{0.0, 2.0}, 1)}),
                Each(false));
  });
}

TEST_P(PredicatedLaunch, ComparesA64BitIntegerExactly) {
  run_program([](Node& node) {
    const auto is_run = [&]<class T>(T value, double threshold) {
      const Predicate predicate(node.runtime.launch<return_value<T>>(value), threshold);
      return node.runtime.wait(node.runtime.launch_if<return_value<bool>>(predicate, true));
    };
    constexpr std::int64_t limit = std::int64_t{1} << 53;
    EXPECT_THAT(
        (std::vector{is_run(limit + 1, 0x1p53), is_run(-limit - 1, 0x1p53), is_run((Word{1} << 63) + 1, 0x1p63)}),
        Each(true));
    EXPECT_THAT((std::vector{is_run(limit, 0x1p53), is_run(INT64_MIN, 0x1p63), is_run(~Word{0}, 0x1p64)}), Each(false));
  });
}

TEST_P(PredicatedLaunch, EmptyDefaultDoesNotCountInAReduction) {
  run_program([](Node& node) {
    Runtime& runtime = node.runtime;
    for (const int skipped_index : {0, 1, 2}) {
      const TaskType& task =
          runtime.define_task("return_pair", return_pair, nullptr, ElementType{0, ScalarType::int32});
      std::vector<Future<std::array<int, 2>>> values;
      for (int index = 0; index < 3; ++index) {
        const Future<bool> is_enabled = runtime.launch<return_value<bool>>(index != skipped_index);
        values.emplace_back(runtime.launch_dynamic(
            task, {.arguments = std::as_bytes(std::span(&index, 1)), .predicate = Predicate(is_enabled)}));
      }
      EXPECT_THAT(runtime.wait(runtime.reduce(Reduction::sum, values)), ElementsAre(2, 3 - skipped_index));
    }
  });
}

TEST_P(PredicatedLaunch, SkippedTaskKeepsRemoteElementsAndReturnsTheDefault) {
  run_program([](Node& node) {
    Runtime& runtime = node.runtime;
    const Partition tiles = runtime.create_partition(6, 6);
    const auto field = runtime.create_field<double>("field", tiles);
    const Subset whole = runtime.create_range(0, 6);
    const Subset ends = runtime.create_subset(std::vector<std::size_t>{5, 0});
    runtime.write(field[whole], std::vector<double>{1, 2, 3, 4, 5, 6});
    const auto update = [&](const auto& predicate) {
      return runtime.wait(runtime.launch_at_if<update_all>(predicate, Placement{1, 3}, field[tiles[2]], field[ends],
                                                           field[tiles[1]], field[tiles[4]]));
    };
    const Future<bool> is_enabled = runtime.launch<return_value<bool>>(false);
    EXPECT_THAT(update(is_enabled), ElementsAre());
    EXPECT_THAT(update(Predicate(is_enabled).with_default(std::vector{7, 8, 9})), ElementsAre(7, 8, 9));
    EXPECT_THAT(runtime.read(field[whole]), ElementsAre(1, 2, 3, 4, 5, 6));
    EXPECT_THAT(update(runtime.launch<return_value<bool>>(true)), ElementsAre(1));
    EXPECT_THAT(runtime.read(field[whole]), ElementsAre(3, 102, 3, 4, -1, 3));
  });
}

TEST_P(PredicatedLaunch, LoopWithNoWaitStopsAtConvergenceAndStaysReplayed) {
  const ClusterResult result = run_program([](Node& node) {
    Runtime& runtime = node.runtime;
    const Partition tiles = runtime.create_partition(4, 4);
    const auto field = runtime.create_field<double>("field", tiles);
    const Subset whole = runtime.create_range(0, 4);
    runtime.write(field[whole], std::vector<double>{64, 128, 256, 1024});
    Future<double> maximum = runtime.launch<return_value<double>>(1024.0);
    for (int iteration = 0; iteration < 100; ++iteration) {
      maximum = runtime.reduce(Reduction::max, runtime.launch_index_if<halve_tile>(
                                                   Predicate(maximum, 16).with_default(-1), 4, field[tiles]));
    }
    EXPECT_EQ(runtime.wait(maximum), -1);
    EXPECT_THAT(runtime.read(field[whole]), ElementsAre(1, 2, 4, 16));
  });
  if (const RuntimeOptions& options = GetParam().config.options; options.is_tracing && !options.is_sequential) {
    EXPECT_LT(result.count_analyzed(), 20U);
  }
}

TEST_P(PredicatedLaunch, SkippedTaskWritesNoFile) {
  const TemporaryDirectory directory;
  write_file(directory / "0-1", "old");
  ClusterConfig config = GetParam().config;
  config.configure_node = [](NodeContext& context) { context.outputs = create_local_output_service(); };
  const ClusterResult result = run_cluster(config, [&](Node& node) {
    for (const int value : {0, 1}) {
      node.runtime.launch_index_if<write_text>(node.runtime.launch<return_value<int>>(value), 2,
                                               std::string(directory / (std::to_string(value) + "-{}")));
    }
  });
  EXPECT_EQ(result.nodes[0].error, "");
  EXPECT_FALSE(std::filesystem::exists(directory / "0-0"));
  EXPECT_EQ(read_file(directory / "0-1"), "old");
  EXPECT_EQ(read_file(directory / "1-1"), "text");
}

TEST_P(PredicatedLaunch, RefusesAnInvalidPredicateOrDefault) {
  run_program([](Node& node) {
    Runtime& runtime = node.runtime;
    const TaskType& task = runtime.define_task(
        "unused", [](const TaskContext&) {}, nullptr, element_type_of<double>);
    const auto expect_error = [&](const DynamicFuture& future, std::size_t default_size, const char* message) {
      const std::vector<std::byte> default_result(default_size);
      const DynamicLaunch launch{.predicate = Predicate(future, 0), .default_result = default_result};
      EXPECT_THAT([&] { runtime.launch_dynamic(task, launch); }, ThrowsMessage<Error>(HasSubstr(message)));
    };
    const auto list = runtime.launch_index<return_value<int>>(2, 1);
    expect_error({}, 0, "the predicate is an empty future");
    expect_error(list, 0, "reduce or gather it first");
    expect_error(runtime.gather(list), 0, "the predicate is a future of any number of byte");
    expect_error(runtime.reduce(Reduction::max, list), 4, "default_result has 4 bytes, but the task returns 8");
  });
}

TEST(PredicatedLaunchOnSeveralNodes, ThresholdThatDiffersBetweenNodesIsADivergence) {
  const ClusterResult result = run_cluster(create_config(2), [](Node& node) {
    const Predicate predicate(node.runtime.launch<return_value<int>>(1), node.index);
    node.runtime.launch_index_if<return_value<int>>(predicate, 2, 1);
  });
  EXPECT_THAT(result.nodes[0].error, HasSubstr("diverged"));
}

}  // namespace
}  // namespace reprise::testing::predicate_test
