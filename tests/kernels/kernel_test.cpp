// Scratch memory, the tile cache, library locks, OpenMP and crash reports, in real programs.
#include <gmock/gmock.h>
#include <sys/ptrace.h>

#include "cluster/run_observer.hpp"

namespace reprise::testing {
namespace {

using ::testing::ContainsRegex;
using ::testing::HasSubstr;

const Arguments two_nodes{"--nodes", "2", "--workers", "3"};

std::string get_kernel_program(const std::string& extension) {
  return REPRISE_BINARY_DIRECTORY "/test-bin/kernel_program_" + extension;
}

TEST(Kernel, BuildsEachTilesCacheOnlyWhenItsInputsChangeAndExcludesOtherTasks) {
  for (const char* extension : {"cpp", "c", "f90"}) {
    SCOPED_TRACE(extension);
    const RunResult result = run_reprise(two_nodes, {get_kernel_program(extension)});
    EXPECT_THAT(result.standard_output, ::testing::StartsWith("1280 ")) << result;
    EXPECT_EQ(run_reprise({"--sequential"}, {get_kernel_program(extension)}).standard_output, "1280 16\n");
  }
}

TEST(Kernel, CAndFortranDeclareInputFilesAndNameCheckpoints) {
  for (const char* extension : {"c", "f90"}) {
    const TemporaryDirectory directory;
    const Arguments options{"--nodes", "2", "--workers", "1", "--run-directory", directory / "run"};
    const Arguments program{"env", "INPUT_FILE=" + (directory / "tide.txt").string(), get_kernel_program(extension)};
    write_file(directory / "tide.txt", "1");
    ASSERT_EQ(run_reprise(options, program).exit_status, 0);
    const Arguments resume_options = concatenate(options, {"--resume-from", "end"});
    EXPECT_EQ(run_reprise(resume_options, program).standard_output, "1280 0\n");
    write_file(directory / "tide.txt", "2");
    const RunResult result = run_reprise(resume_options, program);
    EXPECT_EQ(result.exit_status, 1);
    EXPECT_THAT(result.standard_error, HasSubstr("tide.txt"));
    EXPECT_THAT(result.standard_error, ::testing::Not(HasSubstr("--accept-changed-program")));
  }
}

TEST(Kernel, CheckedModeFillsScratchMemoryWithNan) {
  EXPECT_THAT(
      run_reprise({"--checked", "--workers", "1"}, {get_kernel_program("cpp"), "uninitialized"}).standard_output,
      HasSubstr("nan"));
}

TEST(Kernel, SecondLockIsRefusedAndAFailedTaskReleasesItsFirst) {
  const RunResult result = run_reprise(two_nodes, {get_kernel_program("cpp"), "fail"});
  EXPECT_EQ(result.exit_status, 1);
  EXPECT_THAT(result.standard_error, HasSubstr("\"second\" while holding \"library\""));
  EXPECT_EQ(run_command({get_kernel_program("cpp"), "fail"}).exit_status, 1);
}

TEST(Kernel, OpenMpUsesOnlyTheCoresThatWorkersLeaveFree) {
  const Arguments program{get_kernel_program("f90"), "threads"};
  EXPECT_EQ(run_command(concatenate({"env", "-u", "OMP_NUM_THREADS"}, program)).standard_output, "1\n");
  EXPECT_EQ(run_command(concatenate({"env", "OMP_NUM_THREADS=2"}, program)).standard_output, "2\n");
  setenv("OMP_NUM_THREADS", "16", 1);
  EXPECT_EQ(run_reprise({"--nodes", "2"}, program).standard_output, "1\n");
  EXPECT_EQ(run_reprise({"--nodes", "2", "--task-threads", "3"}, concatenate({"sh", "-c", "\"$0\" \"$1\""}, program))
                .standard_output,
            "3\n");
}

// In use, they slow down the SSE instructions of a kernel that was compiled for any x86-64 CPU.
TEST(Kernel, MessagesLeaveTheUpperVectorRegistersAsTheyAre) {
  const Arguments program{get_kernel_program("cpp"), "registers"};
  const int expected_status = run_reprise({"--sequential"}, program).exit_status;
  for (const char* transport : {"auto", "tcp"}) {
    EXPECT_THAT(run_reprise({"--nodes", "2", "--workers", "1", "--transport", transport}, program).exit_status,
                ::testing::AnyOf(0, expected_status))
        << transport;
  }
}

TEST(Kernel, CrashOnAnotherNodeShowsItsBacktrace) {
  const RunResult result = run_reprise(two_nodes, {get_kernel_program("cpp"), "crash"});
  EXPECT_EQ(result.exit_status, 1);
  EXPECT_THAT(result.standard_error,
              ContainsRegex("#0 kernels::write_through_null_pointer.. at [^\n]*kernel_program.cpp:[0-9]+\n"
                            "  #1 kernels::measure_tile"));
}

TEST(Kernel, CrashedProgramWaitsForADebuggerOnRequest) {
  BackgroundRun run(concatenate(two_nodes, {"--wait-for-debugger"}), {get_kernel_program("cpp"), "crash"});
  const std::string prefix = "run: gdb -p ";
  std::string log;
  ASSERT_TRUE(
      wait_until([&] { return (log = run.get_command().read_standard_error()).find(prefix) != std::string::npos; }));
  EXPECT_THAT(log, HasSubstr("node 1"));
  const pid_t pid = std::stoi(log.substr(log.find(prefix) + prefix.size()));
  ASSERT_TRUE(is_alive(pid));
  ASSERT_EQ(ptrace(PTRACE_SEIZE, pid, nullptr, nullptr), 0);
  // The fault recurs, on the traced thread or on another one.
  int status = 0;
  while (waitpid(pid, &status, __WALL) == pid && WIFSTOPPED(status))
    ptrace(PTRACE_CONT, pid, nullptr, WSTOPSIG(status));
  EXPECT_EQ(WTERMSIG(status), SIGSEGV);
}

}  // namespace
}  // namespace reprise::testing
