// Files that tasks declare.
#include <gmock/gmock.h>

#include <map>

#include "output/local_outputs.hpp"
#include "runtime/modes.hpp"
#include "runtime/ring.hpp"
#include "support/temporary_directory.hpp"

namespace reprise::testing {
namespace {

using Files = std::map<std::string, std::string>;

void write_tile(Read<Word> tile, OutputFile file, TaskId id) {
  write_file(file.staging_path, std::to_string(record_inputs(id, tile)));
}

class OutputDirectory : public ::testing::Test {
 protected:
  /// Runs `program` with an empty directory, and returns the files that it leaves there.
  Files collect_files(ClusterConfig config, const Program& program) {
    std::filesystem::remove_all(directory);
    std::filesystem::create_directory(directory);
    config.configure_node = [](NodeContext& context) { context.outputs = create_local_output_service(); };
    result = run_cluster(config, program);
    Files files;
    for (const auto& entry : std::filesystem::directory_iterator(directory)) {
      files[entry.path().filename()] = read_file(entry.path());
    }
    return files;
  }

  TemporaryDirectory parent_directory;
  std::string directory = parent_directory / "output";
  ClusterResult result;
};

class OutputFiles : public OutputDirectory, public ::testing::WithParamInterface<Mode> {};
INSTANTIATE_FOR_ALL_MODES(OutputFiles);

TEST_P(OutputFiles, ReplayedTaskWritesThePathOfItsOwnLaunch) {
  const Program program = [&](Node& node) {
    const Ring ring(node, 6);
    for (std::size_t step = 0; step < 30; ++step) {
      ring.issue_steps(1);
      const std::string prefix = directory + "/" + std::to_string(step);
      node.runtime.launch<write_tile>(ring.fields[0][ring.tiles[5]], prefix, node.create_id());
      node.runtime.launch_index<write_tile>(6, ring.fields[1][ring.tiles], prefix + "-{}", node.create_id());
      node.runtime.launch<write_tile>(ring.fields[0][ring.tiles[0]], directory + "/latest", node.create_id());
    }
  };
  const Files expected = collect_files(create_sequential_config(), program);
  const ClusterResult expected_result = result;
  EXPECT_EQ(expected.size(), 30 * 7 + 1U);
  EXPECT_TRUE(expected.contains("29-5"));
  EXPECT_EQ(expected.at("latest"), std::to_string(result.task_digests.back()));
  EXPECT_EQ(collect_files(GetParam().config, program), expected);
  expect_equal_results(expected_result, result);
}

TEST_P(OutputFiles, TaskThatCreatesNoFileIsAnError) {
  const Files files = collect_files(GetParam().config, [&](Node& node) {
    const TaskType& task = node.runtime.define_task("write_nothing", [](const TaskContext&) {});
    node.runtime.launch_dynamic(task, {.output_path = directory + "/missing"});
  });
  EXPECT_THAT(files, ::testing::IsEmpty());
  for (const NodeResult& node : result.nodes) {
    EXPECT_THAT(node.error, AllOf(::testing::HasSubstr("write_nothing"), ::testing::HasSubstr("/missing")));
  }
}

TEST_F(OutputDirectory, NothingAfterADivergenceIsPublished) {
  const Files files = collect_files(create_config(3), [&](Node& node) {
    const Ring ring(node, 6);
    const auto tile = ring.fields[0][ring.tiles[0]];
    node.runtime.launch<scale_tile>(tile, node.index == 0 ? 1.0 : 2.0, node.create_id());
    node.runtime.launch<write_tile>(tile, directory + "/result", node.create_id());
    ring.issue_steps(1000);
  });
  EXPECT_THAT(files, ::testing::IsEmpty());
  for (const NodeResult& node : result.nodes) EXPECT_NE(node.error, "");
}

}  // namespace
}  // namespace reprise::testing
