// An output precedes every later use, also by code that cannot wait for it.
#include "files_fixture.hpp"

namespace reprise::testing {
namespace {

constexpr const char* conflict_message = "launches wait for their output files";

using OutputOrderTest = FilesTest;

TEST_F(OutputOrderTest, ATaskReadsEachVersionOfAnOutputAfterOneRecovery) {
  const CommandResult result = run_program(
      {"output:a", "task:cat a", "output:a", "task:cat a", "skipped:b", "task:ls", "output:b", "task:cat b"});
  EXPECT_EQ(result.exit_status, 0) << result;
  EXPECT_EQ(result.standard_output, "0\n2\na\n6\n");
  const std::size_t offset = result.standard_error.find(conflict_message);
  EXPECT_NE(offset, std::string::npos) << result;
  EXPECT_EQ(offset, result.standard_error.rfind(conflict_message)) << result;
}

TEST_F(OutputOrderTest, ARepeatedTaskReadsTheVersionThatALaterLaunchOrTheProgramHasReplaced) {
  EXPECT_EQ(get_output({"output:a", "output:b", "checkpoint:", "task:cat a b", "output:a", "sh:rm b", "task:cat a",
                        crash, "task:ls"}),
            "0\n1\n4\na\n");
  EXPECT_EQ(get_output({"output:a", "output:b", "checkpoint:first", "task:cat a b", "output:a", "sh:rm b"},
                       {"--overwrite", "--option=are_outputs_synchronous=true"}),
            "0\n1\n");
  EXPECT_THAT(get_output({"output:a", "output:b", "checkpoint:first", "task:cat a b; echo again"},
                         {"--resume-from=first", "--option=are_outputs_synchronous=true"}),
              ::testing::EndsWith("0\n1\nagain\n"));
}

TEST_F(OutputOrderTest, ASequentialRunNeedsNoRecovery) {
  node_count = 1;
  const CommandResult result = run_program({"output:a", "task:cat a", "output:a", "task:cat a"}, {"--sequential"});
  EXPECT_EQ(result.standard_output, "0\n2\n");
  EXPECT_THAT(result.standard_error, Not(HasSubstr(conflict_message)));
}

TEST_F(OutputOrderTest, OutputsStayAsynchronousWithoutAConflict) {
  const CommandResult result = run_program({"launch:test ! -e a", "output:a", "task:ls", "size:a", "sh:cat a"});
  EXPECT_EQ(result.standard_output, "a\n2\n1\n");
  EXPECT_THAT(result.standard_error, Not(HasSubstr(conflict_message)));
}

TEST_F(OutputOrderTest, AnOutputKeepsTheTargetOfItsLinkInARecovery) {
  get_output({"sh:mkdir may june; ln -s may current", "output:current/a", "sh:ln -sfn june current", "output:current/a",
              "checkpoint:", crash},
             {"--output-location=coordinator"});
  EXPECT_EQ(run_shell("cat may/a june/a"), "1\n3\n");
}

TEST_F(OutputOrderTest, EveryNodeFindsTheLaterPointsOfAnIndexLaunch) {
  run_shell("mkdir links; ln -s ../target links/1");
  EXPECT_EQ(get_output({"points:a/{}", "points:b/tile-{}", "points:c/{}", "points:links/{}", "append:log", "size:a/1",
                        "task:ls b", "sh:mv c d", "size:d/1", "size:c/1", "size:target", "remove:d"}),
            "2\ntile-0\ntile-1\n2\n-1\n2\n3\n");
}

TEST_F(OutputOrderTest, ATaskDoesNotListThePointsOfALaterLaunch) {
  EXPECT_EQ(
      get_output({"sh:mkdir a", "launch:sleep 0.5; ls a >names", "points:a/{}", "append:log", "task:cat names; ls a"}),
      "0\n1\n");
}

TEST_F(OutputOrderTest, ARecoveryRepeatsTheRemovalOfThousandsOfFiles) {
  EXPECT_EQ(get_output({"sh:for name in $(seq 2100); do : >f$name; done; rm f[1-9]*; echo again >f10", "output:f100",
                        "checkpoint:", "sh:rm f10; : >f1000", crash, "task:ls", "size:f100", "size:f101"}),
            "f100\nf1000\n2\n-1\n");
}

}  // namespace
}  // namespace reprise::testing
