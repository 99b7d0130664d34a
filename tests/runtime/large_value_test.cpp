// Large reads and writes take other paths than in the sequential mode, with the same values and the same stream.
#include <gtest/gtest.h>

#include "runtime/memory_checkpoints.hpp"
#include "stream/checkpoint_metadata.hpp"

namespace reprise::testing::large_value_test {
namespace {

constexpr std::size_t element_count = 1'200'000;

void access_large_subsets(Node& node) {
  Runtime& runtime = node.runtime;
  const Partition tiles = runtime.create_partition(std::vector<std::size_t>{70'000, 0, 1'100'000, 1, 29'999});
  const auto field = runtime.create_field<Word>("field", tiles);
  std::vector<Word> values(element_count);
  fill_words(values, 1);
  runtime.write(field[runtime.create_range(0, element_count)], values);
  std::ranges::fill(values, 0);
  runtime.launch<update_tile>(field[tiles[4]], node.create_id());
  node.observe(runtime.read(field[runtime.create_range(1'000'001, element_count - 1)]));
  std::vector<std::size_t> indices(140'000);
  for (std::size_t index = 0; index < indices.size(); ++index) indices[index] = mix_words(index, 0) % element_count;
  node.observe(runtime.read(field[runtime.create_subset(indices)]));
  runtime.wait(runtime.request_checkpoint());
  runtime.launch<update_tile>(field[tiles[0]], node.create_id());
  node.observe_checksum();
}

TEST(LargeValues, GiveTheSequentialResultAndResumeInEitherMode) {
  const ClusterResult expected = run_cluster(create_sequential_config(), access_large_subsets);
  const std::array configs{create_sequential_config(), create_config(3, 2)};
  for (std::size_t index = 0; index < configs.size(); ++index) {
    MemoryCheckpointStore store;
    expect_equal_results(expected, store.run(configs[index], access_large_subsets));
    expect_equal_results(
        expected, MemoryCheckpointStore(&store.get_checkpoint(0)).run(configs[1 - index], access_large_subsets), 1);
  }
}

// A MessagePack binary holds under 4 GiB, which is too much memory for a test.
TEST(LargeValues, FollowTheMessagePackDocumentOfACheckpoint) {
  constexpr std::size_t value_size = std::size_t{17} << 20;
  CheckpointMetadata metadata{{}, std::string(value_size, 'f'), LoopMark{{}, {}, std::string(value_size, 'l'), {}, {}}};
  metadata.initial_loop_values = std::string(value_size, 'i');
  const std::string bytes = encode_metadata(metadata);
  EXPECT_TRUE(bytes.ends_with(metadata.future_values + metadata.initial_loop_values + metadata.loop->bytes));
  const CheckpointMetadata decoded = decode_metadata(bytes);
  EXPECT_TRUE(decoded.future_values == metadata.future_values);
  EXPECT_TRUE(decoded.initial_loop_values == metadata.initial_loop_values);
  EXPECT_TRUE(decoded.loop && decoded.loop->bytes == metadata.loop->bytes);
  for (const std::size_t size : {std::size_t{5}, std::size_t{50}, bytes.size() - 1})
    EXPECT_THROW(decode_metadata(bytes.substr(0, size)), Error);
}

}  // namespace
}  // namespace reprise::testing::large_value_test
