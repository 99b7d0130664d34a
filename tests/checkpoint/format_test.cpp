#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "checkpoint/format.hpp"
#include "checkpoint/simulated_run.hpp"
#include "checkpoint/stored_state.hpp"
#include "reprise/error.hpp"
#include "support/temporary_directory.hpp"

namespace reprise::testing {
namespace {

CommitRecord create_record() { return {3, {(std::uint64_t{1} << 63) + 1, 6'000'000'000}, "[[],[]]"}; }

TEST(EncodeTest, EqualsMessagePackOfJsonDocumentForEachArrayHeaderSize) {
  for (const std::size_t block_count : {0, 15, 16, 65'535, 65'536}) {
    const storage::OutputEntry entry{"path", 300, storage::Blob(block_count, {{1, 2, 3}, 70'000, 5, {~0ULL, 7}})};
    EXPECT_TRUE(storage::encode(entry) == encode_message_pack(entry)) << block_count;
  }
}

TEST(EncodeTest, ValuesOfEveryWidthRoundTripAndEveryTruncationIsDetected) {
  using Values = std::tuple<std::vector<std::uint64_t>, std::vector<std::int64_t>, std::map<std::string, bool>>;
  Values values;
  for (int bit = 0; bit < 63; ++bit) {
    for (const int difference : {0, 1}) std::get<0>(values).push_back((std::uint64_t{2} << bit) - difference);
    std::get<1>(values).push_back(-(std::int64_t{1} << bit));
    std::get<2>(values)[std::string(std::size_t{1} << bit % 10, static_cast<char>(bit % 3))] = bit % 2 == 0;
  }
  const std::string bytes = storage::encode(values);
  EXPECT_TRUE(bytes == encode_message_pack(values));
  EXPECT_EQ(storage::decode<Values>(bytes), values);
  EXPECT_THROW(storage::decode<Values>(bytes + '0'), nlohmann::json::exception);
  for (std::size_t size = 0; size < bytes.size(); ++size)
    EXPECT_THROW(storage::decode<Values>(bytes.substr(0, size)), nlohmann::json::exception) << size;
}

TEST(CommitRecordTest, RoundTrips) {
  const CommitRecord record = create_record();
  const auto decoded = decode_commit_record(encode_commit_record(record));
  ASSERT_TRUE(decoded);
  EXPECT_EQ(decoded->epoch, record.epoch);
  EXPECT_EQ(decoded->id.position, record.id.position);
  EXPECT_EQ(decoded->id.task_count, record.id.task_count);
  EXPECT_EQ(decoded->manifest_location, record.manifest_location);
}

TEST(CommitRecordTest, EveryBitFlipAndTruncationIsDetected) {
  const std::string text = encode_commit_record(create_record());
  for (std::size_t offset = 0; offset < text.size(); ++offset) {
    EXPECT_FALSE(decode_commit_record(text.substr(0, offset))) << offset;
    for (int bit = 0; bit < 8; ++bit) {
      std::string damaged = text;
      damaged[offset] = static_cast<char>(damaged[offset] ^ (1 << bit));
      EXPECT_FALSE(decode_commit_record(damaged)) << damaged;
    }
  }
}

TEST(CommitRecordTest, UnknownVersionIsAnErrorRatherThanCorruption) {
  nlohmann::json fields = {{"format_version", 99}};
  const std::string checksum = storage::format_checksum(storage::compute_checksum(fields.dump()));
  fields["checksum"] = checksum;
  EXPECT_THAT([&] { decode_commit_record(fields.dump()); },
              ::testing::ThrowsMessage<Error>(::testing::HasSubstr("format_version 99")));
}

TEST(StoredStateTest, ARecordThatALaterEpochHasAbandonedIsNotSelected) {
  std::array<storage::StoredState, 3> states;
  for (std::uint32_t node = 0; node < states.size(); ++node) {
    states[node].node = node;
    states[node].run.run_id = "run";
    states[node].last_epoch = node == 0 ? 3 : 4;
  }
  states[0].record = encode_commit_record(create_record());
  EXPECT_EQ(storage::select_stored_state(states).record, states[0].record);
  states[1].superseding_epoch = 4;
  EXPECT_EQ(storage::select_stored_state(states).record, "");
}

TEST(StoredStateTest, OneNodeOfVersion4MayHaveOverwrittenALargerRun) {
  std::array<storage::StoredState, 3> states;
  for (std::uint32_t node = 0; node < states.size(); ++node) {
    states[node].node = node;
    states[node].run.run_id = node == 0 ? "new" : "overwritten";
    states[node].lineage.emplace();
    states[node].record = encode_commit_record(create_record());
  }
  EXPECT_THAT([&] { storage::select_stored_state(states); },
              ::testing::ThrowsMessage<Error>(::testing::HasSubstr("the node directories hold both")));
  EXPECT_EQ(storage::select_stored_state(std::span(states).first(1)).run.run_id, "new");
}

// The fixture is step 3 of the default Workload, written by three nodes in epoch 1. Never regenerate it.
TEST(FormatTest, OpensVersion1) {
  const Path fixture = Path(REPRISE_SOURCE_DIRECTORY) / "tests/checkpoint/format-version-1";
  simulation::DiskSnapshot snapshot{{store_directory, std::nullopt}};
  for (const auto& entry : std::filesystem::directory_iterator(fixture)) {
    snapshot[store_directory / entry.path().filename()] = read_file(entry.path());
  }
  SimulatedRun run({.node_count = 2});
  run.start_epoch({0, 1});
  run.lose_all_power();
  run.get_disk(1).restore_snapshot(snapshot);
  run.record = decode_commit_record(read_file(fixture / "commit-record.json"));
  run.start_epoch({0, 1});
  ASSERT_TRUE(run.run_to_step(4));
  EXPECT_EQ(run.resumed_step, 3);
  EXPECT_EQ(run.list_files(0, "/output"), get_expected_outputs({}, 4));
}

}  // namespace
}  // namespace reprise::testing
