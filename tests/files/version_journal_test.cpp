#include "files/server/version_journal.hpp"

#include <gtest/gtest.h>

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

}  // namespace
}  // namespace reprise::files
