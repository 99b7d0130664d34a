#include "cluster/standby_pool.hpp"

#include "cluster/mock_host.hpp"

namespace reprise::cluster {
namespace {

using ::testing::NiceMock;
using ::testing::Return;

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

ProgramConfig create_config(std::uint64_t position) {
  ProgramConfig config;
  CommitRecord record;
  record.id.position = position;
  config.resume_record = encode_commit_record(record);
  return config;
}

/// It reports once that it stands by at `position`.
std::unique_ptr<Program> create_ready_program(std::uint64_t position) {
  auto program = std::make_unique<NiceMock<MockProgram>>();
  EXPECT_CALL(*program, take_event)
      .WillOnce(Return(ProgramMessage(StandbyReady{position})))
      .WillRepeatedly(Return(std::nullopt));
  return program;
}

TEST(StandbyPool, PromotesADemotedProgramOnlyAtALaterCheckpoint) {
  NiceMock<MockHost> host;
  StandbyPool pool(host, get_system_clock());
  pool.add_demoted_program(create_ready_program(100), std::chrono::minutes(1));
  EXPECT_CALL(host, start_program).Times(0);
  pool.set_follower_target(create_config(50), false);
  pool.process_events();
  EXPECT_EQ(pool.promote(create_config(100)), nullptr);
  EXPECT_NE(pool.promote(create_config(101)), nullptr);
}

TEST(StandbyPool, KillsADemotedProgramThatDoesNotStandBy) {
  NiceMock<MockHost> host;
  StandbyPool pool(host, get_system_clock());
  pool.add_demoted_program(std::make_unique<NiceMock<MockProgram>>(), Duration::zero());
  EXPECT_TRUE(pool.is_demoting());
  pool.process_events();
  EXPECT_FALSE(pool.is_demoting());
  EXPECT_EQ(pool.promote(create_config(100)), nullptr);
}

TEST(StandbyPool, ASpareWithAReserveKeepsAFollowerWhenItGetsARank) {
  NiceMock<MockHost> host;
  EXPECT_CALL(host, start_program).Times(2).WillRepeatedly([] { return create_ready_program(0); });
  StandbyPool pool(host, get_system_clock());
  for (const std::uint64_t position : {100, 200}) {
    pool.set_follower_target(create_config(position), true);
    pool.process_events();
  }
  EXPECT_NE(pool.promote(create_config(200)), nullptr);
  EXPECT_TRUE(pool.has_follower());
  pool.set_follower_target(create_config(300), false);
}

}  // namespace
}  // namespace reprise::cluster
