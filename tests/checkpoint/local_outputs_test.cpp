#include "output/local_outputs.hpp"

#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <sys/stat.h>

#include "reprise/error.hpp"
#include "support/temporary_directory.hpp"

namespace reprise::testing {
namespace {

using ::testing::ElementsAre;
using ::testing::HasSubstr;
using ::testing::ThrowsMessage;

class LocalOutputTest : public ::testing::Test {
 protected:
  void write_output(std::uint64_t position, const std::string& name, std::string_view content) {
    const std::string staging_path = service->create_staging_path(position, directory / name);
    write_file(staging_path, content);
    service->stage_output(position, staging_path, directory / name);
  }

  std::vector<std::string> list_names() { return get_system_disk().list_directory(directory.get_path()); }

  TemporaryDirectory directory;
  std::shared_ptr<OutputService> service = create_local_output_service();
};

TEST_F(LocalOutputTest, PublishesOnlyConfirmedFilesAndTheLaterPositionWins) {
  write_output(9, "new/state.nc", "third");
  write_output(5, "new/state.nc", "second");
  write_output(2, "new/./state.nc", "first");
  service->confirm_outputs(2);
  EXPECT_FALSE(std::filesystem::exists(directory / "new/state.nc"));
  service->confirm_outputs(9);
  EXPECT_EQ(read_file(directory / "new/state.nc"), "second");
  service->confirm_outputs(10);
  service->finish_outputs();
  EXPECT_EQ(read_file(directory / "new/state.nc"), "third");
}

TEST_F(LocalOutputTest, FailedRunKeepsOldFilesAndLeavesNoStagingFile) {
  write_file(directory / "state.nc", "old");
  write_output(1, "state.nc", "unconfirmed");
  write_file(service->create_staging_path(2, directory / "partial.nc"), "the task threw");
  service.reset();
  EXPECT_THAT(list_names(), ElementsAre("state.nc"));
  EXPECT_EQ(read_file(directory / "state.nc"), "old");
}

TEST_F(LocalOutputTest, RemovesTheStagingFilesOfKilledProgramsOnly) {
  const auto live_service = create_local_output_service();
  const Path live_path = live_service->create_staging_path(1, directory / "live.nc");
  write_file(live_path, "in progress");
  EXPECT_EXIT((write_output(1, "state.nc", "unconfirmed"), std::_Exit(1)), ::testing::ExitedWithCode(1), "");
  ASSERT_EQ(list_names().size(), 2U);
  write_output(1, "state.nc", "new");
  service->confirm_outputs(2);
  EXPECT_THAT(list_names(), ElementsAre(live_path.parent_path().filename(), "state.nc"));
}

TEST_F(LocalOutputTest, FollowsALinkWhoseTargetDoesNotExistYet) {
  std::filesystem::create_symlink("scratch/state.nc", directory / "link");
  write_output(1, "link", "new");
  service->confirm_outputs(2);
  EXPECT_TRUE(std::filesystem::is_symlink(directory / "link"));
  EXPECT_EQ(read_file(directory / "scratch/state.nc"), "new");
}

TEST_F(LocalOutputTest, ErrorsNameTheFinalPath) {
  const std::string path = directory / "missing.nc";
  EXPECT_THAT([&] { service->stage_output(1, service->create_staging_path(1, path), path); },
              ThrowsMessage<Error>(HasSubstr("missing.nc' was not written")));
}

TEST_F(LocalOutputTest, FollowsSymbolicLinksAndRefusesSpecialFiles) {
  write_file(directory / "target", "old");
  std::filesystem::create_symlink("target", directory / "link");
  write_output(1, "link", "new");
  service->confirm_outputs(2);
  EXPECT_EQ(read_file(directory / "target"), "new");

  std::filesystem::create_directory(directory / "directory");
  ASSERT_EQ(mkfifo((directory / "pipe").c_str(), 0600), 0);
  for (const std::string name : {"directory", "pipe"}) {
    EXPECT_THAT([&] { write_output(2, name, ""); }, ThrowsMessage<Error>(HasSubstr(name + " is not a regular file")));
  }
  EXPECT_THAT(list_names(), ElementsAre("directory", "link", "pipe", "target"));
}

}  // namespace
}  // namespace reprise::testing
