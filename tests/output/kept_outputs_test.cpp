// Outputs that the run replaces or changes, as `--resume-from` and `reprise collect` find them.
#include <absl/cleanup/cleanup.h>

#include "../files/files_fixture.hpp"

namespace reprise::testing {
namespace {

class KeptOutputsTest : public FilesTest {
 protected:
  std::string count_kept_outputs() {
    return run_shell("find " + run_directory.string() + "/file-versions/*/outputs -name content | wc -l");
  }
};

TEST_F(KeptOutputsTest, ABranchReadsTheVersionsOfItsCheckpoint) {
  for (const char* location :
       {"--output-location=shared", "--output-location=coordinator", "--output-location=local"}) {
    SCOPED_TRACE(location);
    const Arguments start{"output:a", "save:state", "size:a", "checkpoint:start"};
    get_output(concatenate(start, {"output:a", "save:state", "save:state"}), {location, "--overwrite"});
    EXPECT_EQ(get_output(concatenate(start, {"load:state", "sh:cat a"}), {location, "--resume-from=start"}),
              "loaded 1\n0\n");
  }
}

TEST_F(KeptOutputsTest, AReturnToALaterCheckpointGetsItsVersionsBack) {
  for (const char* location : {"--output-location=shared", "--output-location=coordinator"}) {
    SCOPED_TRACE(location);
    const Arguments actions{"checkpoint:early", "output:a",  "save:state", "checkpoint:middle",
                            "sh:test -e a",     gate,        "output:a",   "save:state",
                            "checkpoint:late",  "load:state"};
    open_gate();
    get_output(actions, {location, "--overwrite"});
    remove(other_directory / "gate");
    remove(other_directory / "gate-reached");
    run_to_gate(actions, {location, "--resume-from=early"}).reset();
    ASSERT_EQ(run_shell("cat a"), "1\n");
    open_gate();
    EXPECT_THAT(get_output(actions, {location, "--resume-from=late"}), HasSubstr("loaded 2\n"));
    EXPECT_EQ(run_shell("cat a"), "6\n");
  }
}

TEST_F(KeptOutputsTest, OnlyABranchStopsAtAReplacedStoreOnAnotherFileSystem) {
  const std::string store = "/dev/shm/reprise-test-" + directory.get_path().filename().string();
  const absl::Cleanup cleanup = [&] { std::filesystem::remove_all(store); };
  const Arguments start{"save:" + store, "checkpoint:start"};
  EXPECT_EQ(get_output(concatenate(start, {"load:" + store, "save:" + store, "load:" + store, crash}), {}),
            "loaded 1\nloaded 2\n");
  get_output(concatenate(start, {"save:" + store}), {"--overwrite"});
  const CommandResult result = run_program(concatenate(start, {"load:" + store}), {"--resume-from=start"});
  // The temporary directory may be on that file system too.
  EXPECT_THAT(result.standard_output + result.standard_error,
              ::testing::AnyOf(HasSubstr("loaded 1\n"), HasSubstr("has another version of it")));
}

TEST_F(KeptOutputsTest, OnlyKeptCheckpointsKeepReplacedOutputs) {
  run_shell("echo an earlier job > once");
  get_output({"checkpoint:start", "output:once", "loop:20", "save:state", "checkpoint:"}, {"--keep-checkpoints=2"});
  EXPECT_LE(std::stoi(count_kept_outputs()), 4);
  EXPECT_EQ(run_shell("stat -c %h once; grep -rl 'earlier job' " + run_directory.string() + "/file-versions/*/outputs"),
            "1\n");
}

TEST_F(KeptOutputsTest, CollectRestoresTheNamesThatTheProgramHasGiven) {
  get_output({"output:a", "output:b", "output:gone", "save:store", "sh:mv a c; ln b link; rm gone; mv store moved",
              "output:b"},
             {"--output-location=local"});
  const std::string list_files = "find . -type f | sort | xargs cksum";
  const std::string files = run_shell(list_files);
  ASSERT_THAT(files, HasSubstr("./moved/.zgroup"));
  run_shell("rm -r *; " + get_program_path("reprise") + " collect --run-directory " + run_directory.string());
  EXPECT_EQ(run_shell(list_files), files);
}

TEST_F(KeptOutputsTest, CollectKeepsWhatAWrapperScriptHasDoneAfterTheFinalCheckpoint) {
  wrapper = {"sh", "-c", R"("$@" && rm gone && mv b c && echo end >> log && mv store moved)", "sh"};
  get_output({"output:a", "output:gone", "output:log", "save:store", "sh:mv a b"}, {"--output-location=local"});
  run_shell("rm c; " + get_program_path("reprise") + " collect --run-directory " + run_directory.string());
  EXPECT_EQ(run_shell("ls; cat c log"), "c\nlog\nmoved\n0\n2\nend\n");
}

}  // namespace
}  // namespace reprise::testing
