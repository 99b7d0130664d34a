// One run is one program: its code, its math library, its input files and the initial values of its loop.
#include <gmock/gmock.h>

#include <barrier>
#include <list>
#include <thread>

#include "cluster/run_observer.hpp"
#include "identity/pinned_code.hpp"

namespace reprise::testing {
namespace {

namespace fs = std::filesystem;
using ::testing::AllOf;
using ::testing::HasSubstr;

const Arguments without_fma{"env", "GLIBC_TUNABLES=glibc.cpu.hwcaps=-AVX2,-FMA,-FMA4,-AVX512F"};
const Arguments code_files{"program", "liblibrary.so", "libplugin.so"};

fs::path get_build_directory(int increment) {
  return REPRISE_BINARY_DIRECTORY "/test-bin/identity-" + std::to_string(increment);
}

class IdentityTest : public ::testing::Test {
 protected:
  IdentityTest() {
    install_program(directory.get_path(), 1);
    expected_output = run_in_directory({"./program", "20"}).standard_output;
  }

  static void install_program(const fs::path& target, int increment) {
    create_directories(target);
    for (const std::string& name : code_files) copy_file(get_build_directory(increment) / name, target / name);
    write_file(target / "input.txt", "1\n");
  }

  /// As a linker does it.
  void rebuild_file(const std::string& name) {
    remove(directory / name);
    copy_file(get_build_directory(2) / name, directory / name);
  }

  CommandResult run_in_directory(const Arguments& command) {
    return run_command(command, default_timeout, directory.get_path());
  }

  static Arguments create_command(const Arguments& options, const Arguments& program = {"./program", "20"}) {
    const Arguments launcher{get_program_path("reprise"), "run", "--nodes", "2", "--workers", "1",
                             "--run-directory",           "run"};
    return concatenate(concatenate(concatenate(launcher, options), {"--"}), program);
  }

  /// Pauses a run after its checkpoint, and calls `interfere` with the process of node 1.
  CommandResult run_with_interference(const std::function<void(pid_t)>& interfere,
                                      const Arguments& program = {"./program", "20"}) {
    remove(directory / "paused");
    write_file(directory / "pause", "");
    BackgroundCommand run(create_command(recovery_options, program), directory.get_path());
    EXPECT_TRUE(wait_until([&] { return run.has_exited() || (exists(directory / "paused") && is_plugin_pinned()); }));
    interfere(wait_for_status(directory / "run", has_checkpoint).at("nodes").at(1).at("pid"));
    remove(directory / "pause");
    return run.wait();
  }

  bool is_plugin_pinned() {
    const fs::path pin_directory = fs::directory_iterator(directory / "run/pinned-code")->path();
    return exists(pin_directory / canonical(directory / "libplugin.so").relative_path());
  }

  /// Runs two nodes by hand, in the subdirectories 0 and 1. Returns the result of node 0.
  CommandResult run_two_nodes(const Arguments& second_prefix, const Arguments& options = {}) {
    write_file(directory / "secret", "0123456789abcdef");
    permissions(directory / "secret", fs::perms(0600));
    const std::string hosts = get_private_loopback_prefix() + "1," + get_private_loopback_prefix() + "2";
    std::list<BackgroundCommand> nodes;
    for (const std::string index : {"0", "1"}) {
      const Arguments command{get_program_path("reprise"),
                              "node",
                              "--hosts",
                              hosts,
                              "--index",
                              index,
                              "--workers",
                              "1",
                              "--secret-file",
                              "../secret",
                              "--run-directory",
                              "run",
                              "--overwrite"};
      nodes.emplace_back(concatenate(concatenate(index == "1" ? second_prefix : Arguments{}, command),
                                     concatenate(options, {"--", "./program", "20"})),
                         directory / index);
    }
    nodes.back().wait();
    return nodes.front().wait();
  }

  void expect_original_result(const CommandResult& result) {
    EXPECT_EQ(result.exit_status, 0) << result;
    EXPECT_EQ(result.standard_output, expected_output) << result;
  }

  static void expect_refusal(const CommandResult& result, const ::testing::Matcher<std::string>& message) {
    EXPECT_EQ(result.exit_status, 1) << result;
    EXPECT_EQ(result.standard_output, "");
    EXPECT_THAT(result.standard_error, message);
  }

  /// On a CPU without FMA, the tunables change nothing and there is no difference to refuse.
  void expect_math_refusal(const CommandResult& result) {
    if (run_in_directory(concatenate(without_fma, {"./program", "20"})).standard_output == expected_output)
      return expect_original_result(result);
    expect_refusal(result, AllOf(HasSubstr("floating-point results differ"), HasSubstr("libm")));
  }

  void finish_short_run(const Arguments& prefix = {}) {
    const CommandResult result = run_in_directory(concatenate(prefix, create_command({}, {"./program", "12"})));
    EXPECT_EQ(result.exit_status, 0) << result;
  }

  TemporaryDirectory directory;
  std::string expected_output;
  Arguments recovery_options{"--standby", "off"};  ///< A standby has loaded its code already, and needs no copy.
};

class CodeFileTest : public IdentityTest, public ::testing::WithParamInterface<std::string> {
 protected:
  static std::string get_component_name() { return GetParam() == "program" ? "the executable" : GetParam(); }
};
INSTANTIATE_TEST_SUITE_P(, CodeFileTest, ::testing::ValuesIn(code_files),
                         [](const auto& info) { return fs::path(info.param).stem().string(); });

TEST_P(CodeFileTest, RecoveryAfterARebuildRunsTheOriginalCode) {
  const CommandResult result = run_with_interference([&](pid_t program) {
    rebuild_file(GetParam());
    kill(read_process_state(program).parent, SIGKILL);
  });
  expect_original_result(result);
  EXPECT_THAT(result.standard_error, AllOf(HasSubstr("pinned code"), HasSubstr(GetParam())));
  EXPECT_NE(run_in_directory({"./program", "20"}).standard_output, expected_output);
  EXPECT_FALSE(exists(directory / "run/pinned-code"));
}

TEST_P(CodeFileTest, NodesWithDifferentCodeAreRefused) {
  for (const char* name : {"0", "1"}) install_program(directory / name, 1);
  copy_file(get_build_directory(2) / GetParam(), directory / "1" / GetParam(), fs::copy_options::overwrite_existing);
  expect_refusal(run_two_nodes({}), AllOf(HasSubstr("code differs"), HasSubstr(get_component_name())));
}

TEST_P(CodeFileTest, ResumeWithChangedCodeNeedsTheOption) {
  finish_short_run();
  rebuild_file(GetParam());
  expect_refusal(run_in_directory(create_command({"--resume"})),
                 AllOf(HasSubstr(get_component_name()), HasSubstr("--accept-changed-program")));
  const CommandResult result = run_in_directory(create_command({"--resume", "--accept-changed-program"}));
  EXPECT_EQ(result.exit_status, 0) << result;
  EXPECT_NE(result.standard_output, expected_output);
  EXPECT_NE(result.standard_output, run_in_directory({"./program", "20"}).standard_output);
}

TEST_F(IdentityTest, RecoveryAfterTheCodeIsDeletedRunsTheOriginalCode) {
  expect_original_result(run_with_interference([&](pid_t program) {
    for (const std::string& name : code_files) remove(directory / name);
    kill(program, SIGKILL);
  }));
}

TEST_F(IdentityTest, ProgramBehindAWrapperScriptIsPinned) {
  const auto rebuild_all = [&](pid_t program) {
    for (const std::string& name : code_files) rebuild_file(name);
    kill(program, SIGKILL);
  };
  expect_original_result(run_with_interference(rebuild_all, {"sh", "-c", "./program 20; exit $?"}));
}

TEST_F(IdentityTest, RecoveryWithDefaultOptionsRunsTheOriginalCode) {
  recovery_options.clear();
  expect_original_result(run_with_interference([&](pid_t program) {
    for (const std::string& name : code_files) rebuild_file(name);
    kill(program, SIGKILL);
  }));
}

TEST_F(IdentityTest, RecoveryNamesALibraryThatWasOpenedForWriting) {
  const CommandResult result = run_with_interference([&](pid_t program) {
    run_in_directory({"touch", "liblibrary.so"});
    EXPECT_TRUE(wait_until([&] { return !is_alive(program); }));
  });
  expect_original_result(result);
  EXPECT_THAT(result.standard_error, HasSubstr("liblibrary.so was opened for writing"));
}

TEST(PinnedCode, ToleratesConcurrentPinsOfAPathWithADot) {
  const TemporaryDirectory directory;
  constexpr int thread_count = 8;
  std::barrier start(thread_count);
  std::vector<std::jthread> threads(thread_count);
  for (std::jthread& thread : threads) {
    thread = std::jthread([&] {
      for (int round = 0; round < 200; ++round) {
        start.arrive_and_wait();
        pin_alias(directory / std::to_string(round), "/model/./program", "/build/program");
        EXPECT_TRUE(is_symlink(directory / std::to_string(round) / "model/program"));
      }
    });
  }
}

TEST_F(IdentityTest, LibraryThatIsOverwrittenInPlaceDoesNotChangeTheResult) {
  recovery_options.clear();
  expect_original_result(run_with_interference([&](pid_t) {
    copy_file(get_build_directory(2) / "libplugin.so", directory / "libplugin.so",
              fs::copy_options::overwrite_existing);
  }));
}

TEST_F(IdentityTest, StrippedAndMovedProgramResumes) {
  finish_short_run();
  ASSERT_EQ(run_in_directory({"strip", "-o", "renamed", "program"}).exit_status, 0);
  expect_original_result(run_in_directory(create_command({"--resume"}, {"./renamed", "20"})));
}

TEST_F(IdentityTest, NodesWithDifferentMathVariantsAreRefusedOrMadeEqual) {
  for (const char* name : {"0", "1"}) install_program(directory / name, 1);
  expect_math_refusal(run_two_nodes(without_fma));
  expected_output = run_in_directory(concatenate(without_fma, {"./program", "20"})).standard_output;
  expect_original_result(run_two_nodes(without_fma, {"--portable-math"}));
}

TEST_F(IdentityTest, ResumeWithoutFmaIsRefused) {
  finish_short_run();
  expect_math_refusal(run_in_directory(concatenate(without_fma, create_command({"--resume"}))));
}

TEST_F(IdentityTest, RunThatBeganWithoutFmaResumesWithoutIt) {
  finish_short_run(without_fma);
  expected_output = run_in_directory(concatenate(without_fma, {"./program", "20"})).standard_output;
  expect_original_result(run_in_directory(create_command({"--resume"})));
}

TEST_F(IdentityTest, RefusedResumeNamesTheVariableCallSiteOrFile) {
  finish_short_run();
  expect_refusal(run_in_directory(create_command({"--resume"}, {"./program", "20", "5"})),
                 AllOf(HasSubstr("variable 2 of register_loop_state at "), HasSubstr("initial value 5, and had 1")));
  const std::string source = read_file(REPRISE_SOURCE_DIRECTORY "/tests/identity/identity_program.cpp");
  const auto line = 1 + std::count(source.begin(), source.begin() + source.find("<add_sines>"), '\n');
  expect_refusal(run_in_directory(create_command({"--resume"}, {"./program", "20", "1", "0.5"})),
                 HasSubstr("identity_program.cpp:" + std::to_string(line) + ", or after it"));
  write_file(directory / "input.txt", "2\n");
  expect_refusal(run_in_directory(create_command({"--resume", "--accept-changed-program"})), HasSubstr("input.txt"));
  write_file(directory / "input.txt", "1\n");
  expect_original_result(run_in_directory(create_command({"--resume"})));
}

TEST_F(IdentityTest, InputFileThatChangesDuringTheRunIsRefused) {
  expect_refusal(run_with_interference([&](pid_t program) {
                   write_file(directory / "input.txt", "2\n");
                   kill(program, SIGKILL);
                 }),
                 HasSubstr("the input file input.txt has changed"));
}

}  // namespace
}  // namespace reprise::testing
