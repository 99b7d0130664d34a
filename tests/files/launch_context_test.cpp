// A task has the files, the working directory, the umask and the environment of its launch.
#include "files_fixture.hpp"

namespace reprise::testing {
namespace {

class LaunchContextTest : public FilesTest, public ::testing::WithParamInterface<int> {
 protected:
  /// Returns what the tasks have seen, and the modes of their outputs.
  std::string run_seed(const Arguments& options) {
    const Arguments command = concatenate(
        concatenate({get_program_path("reprise"), "run", "--overwrite", "--run-directory", run_directory}, options),
        {"--", REPRISE_BINARY_DIRECTORY "/test-bin/launch_context_program", std::to_string(GetParam()), "120"});
    const CommandResult result = run_command(command, default_timeout, directory.get_path());
    EXPECT_EQ(result.exit_status, 0) << result;
    return result.standard_output + run_shell("stat -c '%n %a' outputs/*; rm -r east west outputs");
  }
};

TEST_P(LaunchContextTest, TasksSeeWhatTheySeeInASequentialRun) {
  const std::string expected = run_seed({"--sequential"});
  EXPECT_THAT(expected, HasSubstr("\n119 "));
  EXPECT_EQ(run_seed({"--nodes=2", "--workers=" + std::to_string(1 + GetParam() % 2)}), expected);
}

TEST_F(FilesTest, ATaskQueriesTheDatabaseOfItsLaunch) {
  const auto run_query = [](const std::string& statements) {
    return "python3 -c \"import sqlite3; database = sqlite3.connect('levels', isolation_level=None); " + statements +
           "\"";
  };
  const std::string query = "task:" + run_query("print(database.execute('select count(*) from level').fetchone()[0])");
  EXPECT_EQ(get_output({"sh:" + run_query("database.execute('create table level as select 1')"), query,
                        "sh:" + run_query("database.execute('insert into level values(2)')"), query}),
            "1\n2\n");
}

TEST_F(FilesTest, TasksThatReadUnchangingFilesStayAsynchronous) {
  write_file(directory / "mesh", "1\n");
  const CommandResult result =
      run_program({"sh:echo 2 > table", "open:log", "launch:cat mesh table | cat", "append:log", "append:series",
                   "sh:echo 3 > restart.new; mv restart.new restart", "task:cat mesh table restart"});
  EXPECT_EQ(result.exit_status, 0) << result;
  EXPECT_THAT(result.standard_output, HasSubstr("1\n2\n3\n"));
  EXPECT_THAT(result.standard_error, Not(HasSubstr("epoch 2")));
}

INSTANTIATE_TEST_SUITE_P(Seeds, LaunchContextTest, ::testing::Range(1, 5));

}  // namespace
}  // namespace reprise::testing
