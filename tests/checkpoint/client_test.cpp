// Storage on real threads, sockets and files, for the sanitizers and for what the simulator does not model.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <mutex>
#include <set>
#include <thread>

#include "checkpoint/model_program.hpp"
#include "checkpoint/output_locations.hpp"
#include "checkpoint/replicated_store.hpp"
#include "reprise/error.hpp"
#include "support/command.hpp"
#include "support/temporary_directory.hpp"

namespace reprise::testing {
namespace {

using namespace std::chrono_literals;
using ::testing::HasSubstr;
using ::testing::ThrowsMessage;
using Request = CheckpointService::Request;

class RecordingObserver final : public StorageObserver {
 public:
  void commit_checkpoint(const CommitRecord& record) override {
    const std::scoped_lock lock(mutex_);
    record_ = record;
  }
  void report_storage_status(const std::string& /*message*/) override {}
  std::optional<CommitRecord> get_record() {
    const std::scoped_lock lock(mutex_);
    return record_;
  }

 private:
  std::mutex mutex_;
  std::optional<CommitRecord> record_;
};

class ClientTest : public ::testing::Test {
 protected:
  ClientTest() {
    options.credentials = {"secret", "run", "", 0, any_node};
    options.observer = observer;
    for (NodeId id = 0; id < 4; ++id) {
      auto listener = platform.get_network().listen({"127.0.0.1", 0});
      options.members.push_back({id, std::to_string(id), {"127.0.0.1", listener->get_port()}});
      servers.push_back(create_storage_server(platform, std::move(listener),
                                              {id, options.credentials, directory / std::to_string(id), false, {}}));
    }
    for (const auto& server : servers) server->set_membership(1, options.members, quorum);
  }

  const Quorum quorum{{VoterSet{{0, 1, 2, 3}}}};

  std::pair<std::shared_ptr<OutputService>, std::shared_ptr<StorageClient>> create_services(std::uint32_t node_index) {
    StorageClientOptions node_options = options;
    node_options.node_index = node_index;
    node_options.staging_directory = directory / ("node-" + std::to_string(node_index)) / "staging";
    create_directories(node_options.staging_directory);
    const auto outputs = create_cluster_output_service(platform, node_options, output_location, options.epoch);
    return {outputs, create_storage_client(platform, node_options)};
  }

  std::shared_ptr<StorageClient> create_client(std::uint32_t node_index) { return create_services(node_index).second; }

  void run_node(std::uint32_t node_index, std::uint64_t resumed_step, std::uint64_t last_step) {
    const auto [outputs, client] = create_services(node_index);
    ModelProgram program(platform.get_disk(), *client, *outputs, workload, node_index,
                         static_cast<std::uint32_t>(options.members.size()));
    ASSERT_EQ(program.resume_program(), resumed_step);
    for (std::uint64_t step = resumed_step + 1; step <= last_step; ++step) {
      program.run_step(step);
      ASSERT_TRUE(wait_until([&] { return observer->get_record().value_or(CommitRecord{}).id.task_count == step; }));
      client->acknowledge_checkpoint(step * positions_per_step);
      servers[node_index]->collect_garbage(*observer->get_record());
    }
    outputs->finish_outputs();
  }

  void run_epoch(std::uint64_t resumed_step, std::uint64_t last_step) {
    std::vector<std::jthread> threads;
    for (std::uint32_t index = 0; index < options.members.size(); ++index) {
      threads.emplace_back([=, this] { run_node(index, resumed_step, last_step); });
    }
  }

  /// Replaces `client` by one that resumes in epoch 2.
  std::map<TileKey, std::string> restore_tiles(std::shared_ptr<StorageClient>& client, std::span<const TileKey> keys) {
    options.epoch = 2;
    options.resume_record = observer->get_record();
    client = create_client(0);
    std::map<TileKey, std::string> tiles;
    client->load_tiles(keys, [&](TileKey key, std::size_t size) {
      return std::as_writable_bytes(std::span(tiles[key].assign(size, '\0')));
    });
    return tiles;
  }

  Platform& platform = get_system_platform();
  TemporaryDirectory directory;
  Workload workload{.constant_tile_bytes = 700'000,
                    .log_bytes_per_step = 200'000,
                    .output_directory = directory / "out",
                    .has_store = true};
  std::shared_ptr<RecordingObserver> observer = std::make_shared<RecordingObserver>();
  StorageClientOptions options;
  OutputLocation output_location = OutputLocation::automatic;
  std::vector<std::unique_ptr<StorageServer>> servers;
};

TEST_F(ClientTest, AReportMayExceedOneFrame) {
  options.members.resize(2);
  const std::array clients{create_client(0), create_client(1)};
  for (const auto& client : clients) client->begin_checkpoint({1, 1});
  // Each tile is a range of its own in the report, which takes 11 bytes.
  for (std::uint32_t index = 0; index < max_frame_bytes / 10; ++index)
    clients[1]->save_tile({0, 100'000 + 2 * index}, "");
  for (const auto& client : clients) client->finish_checkpoint("");
  EXPECT_TRUE(wait_until([&] { return observer->get_record().has_value(); }));
}

class ClientLocationTest : public ClientTest, public ::testing::WithParamInterface<OutputLocation> {};
INSTANTIATE_FOR_ALL_LOCATIONS(ClientLocationTest);

TEST_P(ClientLocationTest, SavesAndResumesAfterLosingTwoDirectories) {
  output_location = GetParam();
  run_epoch(0, 3);
  // Renaming is atomic, so it cannot race with garbage collection.
  for (const std::string name : {"0", "1"}) std::filesystem::rename(directory / name, directory / ("lost-" + name));
  options.epoch = 2;
  options.members.pop_back();
  options.resume_record = observer->get_record();
  run_epoch(3, 5);
  for (const auto& [path, content] : get_expected_outputs(workload, 5)) EXPECT_EQ(read_file(path), content);
  for (const auto& [path, content] : get_expected_store(workload, 5)) EXPECT_EQ(read_file(path), content);
}

TEST_F(ClientTest, RequestsFollowTheIntervalAndTheStopSignal) {
  options.checkpoint_interval = 0s;
  const auto client = create_client(0);
  EXPECT_EQ(client->poll_request(), Request::none);
  client->request_stop();
  EXPECT_EQ(client->poll_request(), Request::checkpoint_and_stop);

  options.checkpoint_interval = 1h;
  EXPECT_EQ(create_client(0)->poll_request(), Request::none);
  options.checkpoint_interval = 1ms;
  const auto frequent_client = create_client(0);
  EXPECT_TRUE(wait_until([&] { return frequent_client->poll_request() == Request::checkpoint; }));
}

TEST_F(ClientTest, ARequestedCheckpointBeginsOnceAllNodesHaveRepairedTheResumedOne) {
  options.members.resize(2);
  run_epoch(0, 1);
  options.epoch = 2;
  options.resume_record = observer->get_record();
  const std::array clients{create_client(0), create_client(1)};
  clients[0]->finish_resume();
  clients[0]->request_checkpoint(Request::checkpoint);
  EXPECT_EQ(clients[0]->poll_request(), Request::none);
  clients[1]->finish_resume();
  EXPECT_TRUE(wait_until([&] { return clients[0]->poll_request() == Request::checkpoint; }));
}

TEST_F(ClientTest, WorkersSaveTilesConcurrently) {
  constexpr std::uint32_t worker_count = 4;
  std::vector<TileKey> keys;
  for (std::uint32_t index = 0; index < 25 * worker_count; ++index) keys.push_back({index % worker_count, index});
  // Tiles of up to three blocks, of which every second one changes.
  const auto create_tile = [](TileKey key, std::uint64_t position) {
    return std::string(std::size_t{key.tile} * 6000, static_cast<char>(key.tile + key.tile % 2 * position));
  };
  options.members.resize(1);
  auto client = create_client(0);
  for (const std::uint64_t position : {1, 2}) {
    client->begin_checkpoint({position, position});
    std::vector<std::jthread> workers;
    for (std::uint32_t worker = 0; worker < worker_count; ++worker) {
      workers.emplace_back([&, worker] {
        for (const TileKey key : keys) {
          if (key.field == worker) client->save_tile(key, create_tile(key, position));
        }
      });
    }
    workers.clear();
    client->finish_checkpoint("metadata");
    ASSERT_TRUE(wait_until([&] { return observer->get_record().value_or(CommitRecord{}).id.position == position; }));
  }

  const auto tiles = restore_tiles(client, keys);
  for (const TileKey key : keys) EXPECT_TRUE(tiles.at(key) == create_tile(key, 2)) << "tile " << key.tile;
}

TEST_F(ClientTest, ReusesOnlyTilesOfThePreviousCheckpointWhoseOwnCopyExists) {
  // The last block of the first tile has 8 bytes.
  const std::map<TileKey, std::string> expected_tiles{
      {{0, 0}, std::string((1 << 18) + 8, 'a')}, {{1, 0}, std::string(1000, 'b')}, {{2, 0}, "small"}};
  options.members.resize(1);
  auto client = create_client(0);
  std::uint64_t position = 0;
  const auto count_reused_tiles = [&](const std::vector<TileKey>& keys) {
    ++position;
    client->begin_checkpoint({position, position});
    const auto reused_count = std::ranges::count_if(keys, [&](TileKey key) {
      if (client->reuse_tile(key)) return true;
      client->save_tile(key, expected_tiles.at(key));
      return false;
    });
    client->finish_checkpoint("metadata");
    EXPECT_TRUE(wait_until([&] { return observer->get_record().value_or(CommitRecord{}).id.position == position; }));
    return reused_count;
  };
  const std::vector<TileKey> keys{{0, 0}, {1, 0}, {2, 0}};
  EXPECT_EQ(count_reused_tiles(keys), 0);
  EXPECT_EQ(count_reused_tiles(keys), 2);
  EXPECT_EQ(count_reused_tiles({keys[0]}), 1);
  EXPECT_EQ(count_reused_tiles(keys), 1);
  std::filesystem::rename(directory / "0", directory / "lost");
  EXPECT_EQ(count_reused_tiles(keys), 0);
  EXPECT_EQ(count_reused_tiles(keys), 2);

  const auto tiles = restore_tiles(client, keys);
  EXPECT_TRUE(tiles == expected_tiles);
}

TEST_F(ClientTest, UnconfirmedFileIsNotPublished) {
  options.members.resize(1);
  const auto services = create_services(0);
  const auto& outputs = services.first;
  for (const std::uint64_t position : {4, 5}) {
    const std::string path = directory / std::to_string(position + 10);
    const std::string staging_path = outputs->create_staging_path(position, path);
    EXPECT_THAT([&] { outputs->stage_output(position, staging_path, path); }, ThrowsMessage<Error>(HasSubstr(path)));
    write_file(staging_path, "");
    outputs->stage_output(position, staging_path, path);
  }
  outputs->confirm_outputs(5);
  outputs->finish_outputs();
  EXPECT_EQ(read_file(directory / "14"), "");
  EXPECT_FALSE(std::filesystem::exists(directory / "15"));
}

TEST_F(ClientTest, EpochMustBeNewerThanTheCheckpoint) {
  options.resume_record = CommitRecord{options.epoch, {}, {}};
  EXPECT_THAT([&] { create_client(0); }, ThrowsMessage<Error>(HasSubstr("epoch 1 is not newer than epoch 1")));
}

TEST_F(ClientTest, ConcurrentMessagesMayExceedAFrame) {
  const auto create_message = [](std::uint32_t sender) {
    return std::string(sender * max_frame_bytes + 1, static_cast<char>('a' + sender));
  };
  std::vector<std::jthread> senders;
  for (std::uint32_t sender = 1; sender <= 3; ++sender) {
    senders.emplace_back([&, sender] {
      StorageClientOptions sender_options = options;
      sender_options.node_index = sender;
      storage::ReplicatedStore(platform, sender_options).post_message(0, "topic", create_message(sender));
    });
  }
  storage::ReplicatedStore receiver(platform, options);
  std::set<std::string> messages;
  for (int count = 0; count < 3; ++count) messages.insert(receiver.receive_message("topic"));
  for (std::uint32_t sender = 1; sender <= 3; ++sender) EXPECT_TRUE(messages.contains(create_message(sender)));
}

TEST_F(ClientTest, ServerRefusesStaleCorruptAndUnauthenticatedWrites) {
  storage::StorageChannel channel(platform, options.credentials, 1min);
  storage::Request request{.operation = storage::Operation::write_chunk,
                           .epoch = 1,
                           .pack = {{1, 0, 1}, 1, 4, storage::compute_checksum("data"), {}}};
  const StoragePeer& server = options.members[0];
  EXPECT_THAT(channel.call(server, request, "date").data, HasSubstr("checksum mismatch"));
  servers[0]->set_membership(2, options.members, quorum);
  EXPECT_THAT(channel.call(server, request, "data").data, HasSubstr("epoch 1 is stale"));
  request.epoch = 2;
  storage::StorageChannel foreign_channel(platform, {"other secret", "run", "", 0, any_node}, 1min);
  EXPECT_FALSE(foreign_channel.call(server, request, "data").is_success);
  EXPECT_TRUE(std::filesystem::is_empty(directory / "0"));
  EXPECT_TRUE(channel.call(server, request, "data").is_success);
}

}  // namespace
}  // namespace reprise::testing
