// Stops the writer of a history after each of its renames, on a simulated disk.
#include <fmt/format.h>
#include <gtest/gtest.h>

#include "history/history_writer.hpp"
#include "output/output_files.hpp"
#include "simulation/simulator/simulation.hpp"
#include "zarr/zarr_format.hpp"

namespace reprise::history {
namespace {

using simulation::DiskSnapshot;

const Path store_path = "/history";
const Path staging_path = "/staging";

/// A chunk's content names the record, so the store's format is right and its arrays are not.
std::string format_chunk(double time, char version) { return fmt::format("{}{}", time, version); }

class HistoryStoreTest : public ::testing::Test {
 protected:
  StagedRecord stage_record(const Path& path, double time, double previous_time, char version) {
    zarr::Array level{.name = "level", .data_type = "<f8", .shape = {4}, .chunk_shape = {2}, .compressor = "blosc"};
    const zarr::Array depth{.name = "depth", .data_type = "<f8", .shape = {4}, .chunk_shape = {4}};
    level.record = {.dimension = time_name};
    zarr::Array times{.name = time_name, .data_type = "<f8"};
    times.record = {.records_per_chunk = 2, .dimension = time_name};
    const std::string chunk = format_chunk(time, version);
    const std::string metadata = zarr::format_metadata({{level, depth, times}, {}}).at(metadata_name);
    DirectoryPart part{1,
                       {{"level/0.0", chunk}, {"level/0.1", chunk}, {"time/0", {reinterpret_cast<char*>(&time), 8}}}};
    RecordStamp stamp{time, 0, previous_time};
    if (previous_time != no_time) stamp.previous_hash = hashes.at(previous_time);
    for (const DirectoryPart::File& file : part.files) stamp.hash += hash_member(file.name, file.bytes);
    hashes[time] = stamp.hash;
    part.files.insert(part.files.end(), {{metadata_name, metadata}, {"depth/0", "constant"}});
    disk.remove(path);
    output::write_directory_part(disk, path, part);
    output::sync_all_members(disk, path);
    return {path, stamp};
  }

  std::size_t append_records(HistoryWriter& writer, std::span<const StagedRecord> records) {
    return writer.append_records(
        records, [] { return true; },
        [this](std::span<const StagedRecord> appended) {
          for (const StagedRecord& record : appended) log.push_back({LogEntry::Kind::appended, "", record.stamp});
        });
  }

  void append_record(double time, double previous_time, char version) {
    HistoryWriter writer(context, store_path);
    append_records(writer, std::array{stage_record(staging_path, time, previous_time, version)});
  }

  /// Offers a record for each of `times` at once, after the record of time 0. Returns how many the store takes.
  std::size_t append_batch(const std::vector<double>& times) {
    std::vector<StagedRecord> records;
    for (const double time : times) {
      records.push_back(stage_record(fmt::format("/batch-{}", records.size()), time,
                                     records.empty() ? 0 : records.back().stamp.time, 'a'));
    }
    HistoryWriter writer(context, store_path);
    const std::size_t count = append_records(writer, records);
    for (const StagedRecord& record : records) disk.remove(record.staging_path);
    return count;
  }

  /// A run of `record_count` records, which differ from those of the first run from time 2 on.
  void run_program(int record_count, char version) {
    HistoryWriter writer(context, store_path);
    for (const LogEntry& entry : log) writer.add_earlier_record(entry);
    for (int time = 0; time < record_count; ++time) {
      append_records(writer, std::array{stage_record(staging_path, time, time == 0 ? no_time : time - 1,
                                                     time < 2 ? 'a' : version)});
    }
    writer.remove_later_records({record_count - 1.0}, 0, staging_path);
    disk.remove(staging_path);
  }

  double read_last_time() {
    const HistoryStore store(disk, store_path);
    return store.read_time(store.get_record_count() - 1);
  }

  /// Every record that a metadata file lists must have its time, and chunks of one version.
  static void expect_complete_records(const DiskSnapshot& files) {
    if (!files.contains(store_path)) return;
    const auto read_file = [&](const std::string& name) { return files.at(store_path / name).value(); };
    const auto documents = nlohmann::json::parse(read_file(metadata_name)).at("metadata");
    const std::size_t count = documents.at("time/.zarray").at("shape").at(0);
    EXPECT_EQ(documents.at("level/.zarray").at("shape").at(0), count);
    if (count != 0) {
      EXPECT_EQ(read_file("depth/0"), "constant");
    }
    const std::size_t array_count = nlohmann::json::parse(read_file("level/.zarray")).at("shape").at(0);
    EXPECT_GE(array_count, count);
    for (std::size_t record = 0; record < array_count; ++record) {
      const auto time = static_cast<double>(record);
      EXPECT_EQ(read_file(fmt::format("time/{}", record / 2)).substr(record % 2 * 8, 8),
                std::string_view(reinterpret_cast<const char*>(&time), 8));
      EXPECT_TRUE(read_file(fmt::format("level/{}.0", record)).starts_with(fmt::format("{}", record)));
      EXPECT_EQ(read_file(fmt::format("level/{}.0", record)), read_file(fmt::format("level/{}.1", record)));
    }
  }

  simulation::Simulation simulation{1};
  simulation::SimulatedDisk& disk = simulation.add_machine("host").get_disk();
  const WriterContext context{disk};
  std::map<double, std::uint64_t> hashes;  ///< Of the last staged record of each time.
  std::vector<LogEntry> log;               ///< All runs count as failed epochs of one command.
};

TEST_F(HistoryStoreTest, EveryIntermediateStateIsCompleteAndCanBeContinued) {
  run_program(3, 'b');
  const DiskSnapshot expected = disk.get_visible_snapshot();
  disk.restore_snapshot({});
  std::vector<DiskSnapshot> states;
  disk.set_rename_observer([&](const Path&) {
    states.push_back(disk.get_visible_snapshot());
    states.push_back(disk.get_durable_snapshot());
  });
  run_program(5, 'a');
  run_program(4, 'b');
  run_program(3, 'b');
  disk.set_rename_observer([](const Path&) {});
  EXPECT_EQ(disk.get_visible_snapshot(), expected);
  ASSERT_GT(states.size(), 100U);
  for (const DiskSnapshot& state : states) {
    expect_complete_records(state);
    disk.restore_snapshot(state);
    run_program(3, 'b');
    ASSERT_EQ(disk.get_visible_snapshot(), expected);
  }
}

TEST_F(HistoryStoreTest, ABatchIsPublishedOnceAndEveryIntermediateStateCanBeContinued) {
  run_program(5, 'a');
  const DiskSnapshot expected = disk.get_visible_snapshot();
  disk.restore_snapshot({});
  run_program(1, 'a');
  std::vector<DiskSnapshot> states;
  int publication_count = 0;
  disk.set_rename_observer([&](const Path& target) {
    publication_count += target.filename() == metadata_name ? 1 : 0;
    states.push_back(disk.get_visible_snapshot());
    states.push_back(disk.get_durable_snapshot());
  });
  EXPECT_EQ(append_batch({1, 2, 3, 4}), 4U);
  disk.set_rename_observer([](const Path&) {});
  EXPECT_EQ(publication_count, 1);
  EXPECT_EQ(disk.get_visible_snapshot(), expected);
  for (const DiskSnapshot& state : states) {
    expect_complete_records(state);
    disk.restore_snapshot(state);
    append_batch({1, 2, 3, 4});
    run_program(5, 'a');
    ASSERT_EQ(disk.get_visible_snapshot(), expected);
  }
}

TEST_F(HistoryStoreTest, ABatchEndsBeforeATimeThatDoesNotIncrease) {
  run_program(1, 'a');
  EXPECT_EQ(append_batch({1, 2, 2, 3}), 2U);
  EXPECT_EQ(read_last_time(), 2);
}

TEST_F(HistoryStoreTest, AnAppendedRecordIsDurable) {
  for (const double time : {0, 1, 2}) {
    append_record(time, time == 0 ? no_time : time - 1, 'a');
    disk.restore_snapshot(disk.get_durable_snapshot());
    expect_complete_records(disk.get_visible_snapshot());
    EXPECT_EQ(read_last_time(), time);
  }
}

TEST_F(HistoryStoreTest, ARepeatedRecordChangesNoFile) {
  run_program(4, 'a');
  disk.set_rename_observer([](const Path& target) { ADD_FAILURE() << target; });
  append_record(2, 1, 'a');
}

}  // namespace
}  // namespace reprise::history
