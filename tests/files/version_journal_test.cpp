#include "files/server/version_journal.hpp"

#include <gtest/gtest.h>

#include <fstream>
#include <thread>

#include "support/temporary_directory.hpp"

namespace reprise::files {
namespace {

// A run may be killed at any moment, and a resume refuses an empty journal.
TEST(VersionJournal, ItsDirectoryIsNeverEmpty) {
  for (int count = 0; count < 200; ++count) {
    const testing::TemporaryDirectory directory;
    VersionJournal journal(directory / "journals", "history", directory.get_path(), {});
    const Path path = journal.find_output_directory().parent_path();
    const std::jthread creator([&] { journal.get_token(); });
    while (!exists(path)) std::this_thread::yield();
    ASSERT_FALSE(is_empty(path));
  }
}

TEST(VersionJournal, RecordsASuccessAlthoughAnotherNodeHasRemovedItUnused) {
  const testing::TemporaryDirectory directory;
  VersionJournal journal(directory / "journals", "history", directory.get_path(), {});
  const Path home_directory = journal.find_output_directory().parent_path();
  const Path shared_directory = directory / (".reprise-files-" + home_directory.filename().string());
  create_directory(shared_directory);
  journal.get_token();
  ASSERT_TRUE(exists(shared_directory / "notes"));
  // A file in its stead makes every attempt fail, as a removal that is still in progress does.
  remove_all(shared_directory);
  std::ofstream(shared_directory).close();
  EXPECT_NO_THROW(journal.record_success(1));
}

}  // namespace
}  // namespace reprise::files
