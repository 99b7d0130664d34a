#include <gtest/gtest.h>

#include <set>

#include "operator/case_directory.hpp"
#include "platform/descriptor.hpp"

namespace reprise::testing {
namespace {

using namespace std::chrono_literals;
using CommitRecordCopies = CaseDirectoryTest;

TEST_F(CommitRecordCopies, TwoActiveNodesWaitUntilASpareHasSavedTheRecord) {
  const BackgroundCommand launcher(
      add_program({get_program_path("reprise"), "run", "--nodes=2", "--spares=1", "--checkpoint-interval=0.05"},
                  1000000),
      case_directory);
  const auto read_position = [&] {
    return read_status(case_directory / "run").at("last_acknowledged_position").get<int>();
  };
  wait_for_status(case_directory / "run", [](const auto& status) {
    return has_checkpoint(status) && status.at("nodes").at(2).at("state") == "spare";
  });

  // A lease blocks the spare when it next opens its state file, as a slow disk would.
  std::signal(SIGIO, SIG_IGN);
  Descriptor file(open((case_directory / "run/node-2/agent-state.0").c_str(), O_RDONLY | O_CLOEXEC));
  ASSERT_TRUE(wait_until([&] { return fcntl(file.get(), F_SETLEASE, F_RDLCK) == 0 || errno != EAGAIN; }));
  if (fcntl(file.get(), F_GETLEASE) < 0 || errno == EINVAL) GTEST_SKIP() << "the file system has no leases";
  ASSERT_TRUE(wait_until([&] { return fcntl(file.get(), F_GETLEASE) == F_UNLCK; }));
  std::set<int> positions;
  EXPECT_FALSE(wait_until([&] { return positions.insert(read_position()).second && positions.size() > 4; }, 4s));
  file = Descriptor();
  EXPECT_TRUE(wait_until([&] { return read_position() > *positions.rbegin(); }));
}

TEST_F(CommitRecordCopies, AHardLinkBackupOfALiveRunKeepsItsRecord) {
  const BackgroundCommand launcher(add_program({get_program_path("reprise"), "run"}, 1000000), case_directory);
  wait_for_status(case_directory / "run", has_checkpoint);
  ASSERT_TRUE(has_succeeded(run_shell("mkdir backup; ln run/node-0/agent-state.* backup")));
  EXPECT_TRUE(wait_until([&] { return run_shell("find backup -type f -links +1").standard_output.empty(); }, 60s));
}

}  // namespace
}  // namespace reprise::testing
