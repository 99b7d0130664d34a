#include "cluster/standby_pool.hpp"

#include "cluster/mock_host.hpp"

namespace reprise::cluster {
namespace {

using ::testing::NiceMock;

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
