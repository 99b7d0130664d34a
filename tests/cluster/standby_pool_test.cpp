#include "cluster/standby_pool.hpp"

#include <gmock/gmock.h>

namespace reprise::cluster {
namespace {

using ::testing::NiceMock;

class MockProgram : public Program {
 public:
  MOCK_METHOD(void, send_command, (const ProgramCommand&), (override));
  MOCK_METHOD(void, send_config, (const ProgramConfig&), (override));
  MOCK_METHOD(std::optional<ProgramEvent>, take_event, (), (override));
  MOCK_METHOD(int, get_pid, (), (override));
  MOCK_METHOD(bool, is_suspended, (), (override));
};

class MockHost : public Host {
 public:
  MOCK_METHOD(void, set_wake_function, (std::function<void()>), (override));
  MOCK_METHOD(std::unique_ptr<Program>, start_program, (const ProgramConfig&), (override));
  MOCK_METHOD(std::unique_ptr<MetadataStoreProcess>, start_metadata_store_member,
              (const MetadataStoreMember&, const std::vector<MetadataStoreMember>&), (override));
  MOCK_METHOD(std::unique_ptr<MetadataStore>, connect_metadata_store, (const std::string&, const std::vector<NodeId>&),
              (override));
  MOCK_METHOD(void, emit_event, (Event), (override));
  MOCK_METHOD(std::size_t, get_pending_event_count, (), (override));
  MOCK_METHOD(bool, is_termination_requested, (), (override));
};

TEST(StandbyPool, PromotesAStoppedProgramOnlyIfItHasNotPassedTheCheckpoint) {
  constexpr std::uint64_t stop_position = 100;
  const auto is_promoted = [&](std::optional<std::uint64_t> checkpoint_position) {
    NiceMock<MockHost> host;
    StandbyPool pool(host, get_system_clock());
    pool.add_stopped_program(std::make_unique<NiceMock<MockProgram>>(), stop_position);
    ProgramConfig config;
    CommitRecord record;
    record.id.position = checkpoint_position.value_or(0);
    if (checkpoint_position) config.resume_record = encode_commit_record(record);
    return pool.promote(config) != nullptr;
  };
  EXPECT_TRUE(is_promoted(stop_position));
  EXPECT_TRUE(is_promoted(stop_position + 1));
  EXPECT_FALSE(is_promoted(stop_position - 1));
  EXPECT_FALSE(is_promoted(std::nullopt));
}

}  // namespace
}  // namespace reprise::cluster
