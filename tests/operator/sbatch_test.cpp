// Runs reprise.sbatch without Slurm, with the variables of a requeued job. tests/launch has a real one.
#include <gmock/gmock.h>

#include "operator/case_directory.hpp"

namespace reprise::testing {
namespace {

class SbatchTest : public CaseDirectoryTest {
 protected:
  /// Returns the program's output.
  [[nodiscard]] std::string run_job(int restart_count, const Arguments& options, int step_count) const {
    const Arguments command{"env",
                            "-uSLURM_JOB_NODELIST",
                            "PATH=" + get_program_path("") + ":" + std::getenv("PATH"),
                            "SLURM_JOB_ID=1",
                            "SLURM_RESTART_COUNT=" + std::to_string(restart_count),
                            (REPRISE_SOURCE_DIRECTORY "/examples/slurm/reprise.sbatch"),
                            "run",
                            "--local",
                            "--workers=1"};
    return run_command(concatenate(concatenate(command, options), {"--", case_program, std::to_string(step_count)}),
                       default_timeout, case_directory)
        .standard_output;
  }
};

TEST_F(SbatchTest, ResumeFromAppliesUntilItHasBeenCarriedOut) {
  const Arguments options{"--checkpoint-directory", "saved", "--resume-from", "step-20"};
  ASSERT_TRUE(has_succeeded(run_launcher({"--checkpoint-directory=saved"}, 40)));
  // The first start ends before the program has run.
  EXPECT_EQ(run_job(0, concatenate(options, {"--nodes=0"}), 60), "");
  EXPECT_EQ(run_job(1, options, 60), get_expected_output(20, 60));
  EXPECT_EQ(run_job(2, options, 60), get_expected_output(60, 60));
  // Other arguments may be those of another member of an ensemble.
  EXPECT_EQ(run_job(3, options, 80), get_expected_output(20, 80));
}

TEST_F(SbatchTest, OverwriteAppliesOnceEvenIfTheJobWasRequeuedBeforeItsScriptStarted) {
  ASSERT_TRUE(has_succeeded(run_launcher({}, 40)));
  write_inputs("5");
  EXPECT_EQ(run_job(1, {"--overwrite"}, 20), get_expected_output(0, 20, "5"));
  write_file(case_directory / "run/status.json", "");  // As after a power loss.
  EXPECT_EQ(run_job(2, {"--overwrite"}, 40), get_expected_output(20, 40, "5"));
}

TEST_F(SbatchTest, EachCallWithinOneStartAppliesItsOwnOptions) {
  for (const int restart_count : {0, 1}) {
    EXPECT_EQ(run_job(restart_count, {"--overwrite"}, 20), get_expected_output(restart_count * 20, 20, "100"));
    write_inputs("100");
    EXPECT_EQ(run_job(restart_count, {"--overwrite"}, 20), get_expected_output(0, 20, "100"));
  }
}

TEST_F(SbatchTest, AJobWithoutOptionsResumesOnlyItsOwnRun) {
  EXPECT_EQ(run_job(0, {}, 20), get_expected_output(0, 20));
  EXPECT_EQ(run_job(1, {}, 40), get_expected_output(20, 40));
  write_inputs("5");
  ASSERT_TRUE(has_succeeded(run_launcher({"--overwrite"}, 20)));
  EXPECT_EQ(run_job(2, {}, 40), "");
}

}  // namespace
}  // namespace reprise::testing
