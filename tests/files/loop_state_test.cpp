// A resume jumps over the iterations of a loop only where that equals a fast-forward.
#include "files/files_fixture.hpp"
#include "files/path_declarations.hpp"

namespace reprise::testing {
namespace {

using files::PathDeclaration;
using ::testing::ElementsAre;
using ::testing::IsEmpty;
using ::testing::Optional;

class LoopStateTest : public FilesTest {
 protected:
  CommandResult run_loop(const std::string& mode, int step_count, const std::string& option) {
    Arguments command = create_command({option}, {mode, std::to_string(step_count)});
    command.end()[-3] = REPRISE_BINARY_DIRECTORY "/test-bin/loop_program";
    CommandResult result = run_command(command, default_timeout, directory.get_path());
    EXPECT_EQ(result.exit_status, 0) << result;
    return result;
  }

  /// Extends a run from 8 to 12 steps, and then to 16. Returns the result of the last extension.
  CommandResult extend_loop(const std::string& mode) {
    run_loop(mode, 8, "--overwrite");
    run_loop(mode, 12, "--resume");
    return run_loop(mode, 16, "--resume");
  }

  void expect_fast_forward(const std::string& mode, const std::string& output, const std::string& obstacle) {
    const CommandResult result = extend_loop(mode);
    EXPECT_EQ(result.standard_output, output);
    EXPECT_THAT(result.standard_error, HasSubstr("iteration 2\n"));
    EXPECT_THAT(read_file(run_directory / "reprise.log"), HasSubstr(obstacle));
  }
};

TEST_F(LoopStateTest, ALoopThatWritesOutputsIsSkippedAndItsOutputsAreVisible) {
  const CommandResult result = extend_loop("outputs");
  EXPECT_EQ(result.standard_output, "17 15\n");
  EXPECT_THAT(result.standard_error, Not(HasSubstr("iteration 9\n")));
  EXPECT_THAT(read_file(run_directory / "reprise.log"), Not(HasSubstr("instead of jumping")));
}

TEST_F(LoopStateTest, ARedirectedStandardInputForbidsTheJump) {
  run_shell("seq 20 > numbers");
  wrapper = {"sh", "-c", "exec \"$@\" < numbers", "sh"};
  expect_fast_forward("input", "136\n", "numbers is open at the start of the loop");
}

TEST_F(LoopStateTest, APipeFromAnotherProcessForbidsTheJump) {
  wrapper = {"sh", "-c", "seq 20 | \"$@\"", "sh"};
  expect_fast_forward("input", "136\n", "descriptor 0 of the program is a pipe");
}

TEST_F(LoopStateTest, APipeToAFilterForbidsTheJump) {
  wrapper = {"sh", "-c", "\"$@\" | sort", "sh"};
  expect_fast_forward("outputs", "17 15\n", "descriptor 1 of the program is a pipe");
}

TEST_F(LoopStateTest, AChangeOfTheProcessForbidsTheJump) {
  expect_fast_forward("umask", "63\n", "the loop has changed the umask");
  expect_fast_forward("environment", "summer\n", "the loop has changed the environment");
  expect_fast_forward("directory", "/proc\n", "the loop has changed the working directory");
}

TEST_F(LoopStateTest, AChangeThatTheLoopHasUndoneAllowsTheJump) {
  const CommandResult result = extend_loop("restored");
  EXPECT_EQ(result.standard_output, "18\n");
  EXPECT_THAT(result.standard_error, Not(HasSubstr("iteration 9\n")));
}

PathDeclaration create_output(const std::string& path, std::uint64_t position) {
  return {PathDeclaration::Kind::output_file, path, 0, position};
}

TEST(LoopDeclarations, HasTheLastOutputAndTheFirstInputBeforeThePreviousMark) {
  files::LoopDeclarations declarations;
  const PathDeclaration input{PathDeclaration::Kind::input_file, "mesh", 0, 1};
  for (std::uint64_t position = 1; position <= 4; ++position) {
    declarations.add_mark();
    declarations.add_declaration({input.kind, input.path, 0, position});
    declarations.add_declaration(create_output("latest", position));
  }
  EXPECT_THAT(declarations.list_skipped_declarations(), Optional(ElementsAre(input, create_output("latest", 2))));
}

TEST(LoopDeclarations, DoesNotGrowWithOnePath) {
  files::LoopDeclarations declarations;
  for (std::uint64_t position = 0; position < 1000; ++position) {
    declarations.add_declaration(create_output("latest", position));
    if (position < 500) declarations.add_mark();
  }
  EXPECT_LT(declarations.get_byte_count(), 100);
}

TEST(LoopDeclarations, KeepsWhatFollowsAnAdoptedMarkForLaterMarks) {
  files::LoopDeclarations declarations;
  declarations.add_declaration(create_output("first", 1));
  declarations.add_declaration(create_output("second", 5));
  declarations.adopt_mark(std::vector{create_output("first", 1)});
  declarations.add_mark();
  EXPECT_THAT(declarations.list_skipped_declarations(), Optional(ElementsAre(create_output("first", 1))));
  declarations.add_mark();
  EXPECT_THAT(declarations.list_skipped_declarations(),
              Optional(ElementsAre(create_output("first", 1), create_output("second", 5))));
}

TEST(LoopDeclarations, StaysIncompleteAfterAMarkOfAnEarlierVersion) {
  files::LoopDeclarations declarations;
  EXPECT_THAT(declarations.list_skipped_declarations(), Optional(IsEmpty()));
  declarations.adopt_mark(std::nullopt);
  declarations.add_mark();
  declarations.add_mark();
  EXPECT_EQ(declarations.list_skipped_declarations(), std::nullopt);
}

}  // namespace
}  // namespace reprise::testing
