#include "cli/batch_job.hpp"

#include <gtest/gtest.h>

#include "support/temporary_directory.hpp"

namespace reprise::cli {
namespace {

TEST(BatchJob, RepeatsAnOverwrittenCommandAlthoughTheLineageIsTruncated) {
  const testing::TemporaryDirectory directory;
  const auto create_options = [&](const std::string& job_id, const std::string& member) {
    RunOptions options;
    options.command = {"model", member};
    options.run_directory = directory.get_path();
    options.job_id = job_id;
    options.is_overwrite = true;
    options.command_id = generate_command_id(options);
    return options;
  };
  const auto is_continued = [&](const std::string& member) {
    JobProgress progress;
    progress.has_saved = progress.are_keys_truncated = true;
    RunOptions options = create_options("7:2", member);
    apply_job_progress(progress, 1, options);
    return options.is_resume;
  };
  record_job_command(create_options("7:0", "first"));
  record_job_command(create_options("8:0", "other"));
  EXPECT_TRUE(is_continued("first"));
  record_job_command(create_options("7:0", "second"));
  EXPECT_FALSE(is_continued("first"));
  record_job_command(create_options("7:1", "first"));
  EXPECT_TRUE(is_continued("first"));
}

}  // namespace
}  // namespace reprise::cli
