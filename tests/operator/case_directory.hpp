// A working directory for tests/compatibility/case_program.cpp, and the operator's commands in it.
#pragma once

#include <list>
#include <map>

#include "cluster/run_observer.hpp"

namespace reprise::testing {

inline constexpr const char* case_program = REPRISE_BINARY_DIRECTORY "/test-bin/case_program_cpp";

/// The content of each file below `directory`, by its relative path.
inline std::map<std::string, std::string> read_files(const std::filesystem::path& directory) {
  std::map<std::string, std::string> contents;
  for (const auto& entry : std::filesystem::recursive_directory_iterator(directory)) {
    if (entry.is_regular_file()) contents[entry.path().lexically_relative(directory)] = read_file(entry.path());
  }
  return contents;
}

class CaseDirectoryTest : public ::testing::Test {
 protected:
  CaseDirectoryTest() {
    create_directory(case_directory);
    write_inputs();
    write_file(directory / "secret", "0123456789abcdef");
    permissions(directory / "secret", std::filesystem::perms(0600));
  }

  /// The program changes them, so each new run needs this.
  void write_inputs(const std::string& friction = "100") const {
    write_file(case_directory / "friction.txt", friction);
    write_file(case_directory / "incoming.txt", "7");
  }

  /// Runs `command` in the case directory.
  [[nodiscard]] CommandResult run_shell(const std::string& command) const {
    return run_command({"sh", "-ec", command}, default_timeout, case_directory);
  }

  [[nodiscard]] CommandResult run_subcommand(const Arguments& arguments) const {
    return run_command(concatenate({get_program_path("reprise")}, arguments), default_timeout, case_directory);
  }

  /// The run directory is `run`, unless `options` name one.
  static Arguments add_program(Arguments options, int step_count) {
    if (std::ranges::count(options, "--run-directory") == 0) options = concatenate(options, {"--run-directory", "run"});
    return concatenate(options, {"--workers=1", "--", case_program, std::to_string(step_count)});
  }

  [[nodiscard]] CommandResult run_launcher(const Arguments& options, int step_count) const {
    return run_subcommand(add_program(concatenate({"run"}, options), step_count));
  }

  /// Starts `reprise node` for each element of `run_directories`.
  [[nodiscard]] std::list<BackgroundCommand> start_nodes(const Arguments& run_directories, const Arguments& options,
                                                         int step_count) const {
    std::string hosts;
    for (std::size_t index = 1; index <= run_directories.size(); ++index)
      hosts.append(hosts.empty() ? "" : ",").append(get_private_loopback_prefix()).append(std::to_string(index));
    std::list<BackgroundCommand> nodes;
    for (const std::string& run_directory : run_directories) {
      const Arguments command{get_program_path("reprise"),
                              "node",
                              "--hosts",
                              hosts,
                              "--index",
                              std::to_string(nodes.size()),
                              "--secret-file",
                              directory / "secret",
                              "--run-directory",
                              run_directory};
      nodes.emplace_back(add_program(concatenate(command, options), step_count), case_directory);
    }
    return nodes;
  }

  /// Returns the highest exit status, and the streams of all nodes.
  [[nodiscard]] CommandResult run_nodes(const Arguments& run_directories, const Arguments& options,
                                        int step_count) const {
    CommandResult total;
    for (BackgroundCommand& node : start_nodes(run_directories, options, step_count)) {
      const CommandResult result = node.wait();
      total.exit_status = std::max(total.exit_status, result.exit_status);
      total.standard_output += result.standard_output;
      total.standard_error += result.standard_error;
    }
    return total;
  }

  /// The lines of the steps after `resumed_step`, with the inputs of write_inputs().
  static std::string get_expected_output(int resumed_step, int step_count, const std::string& friction = "100") {
    const TemporaryDirectory reference;
    write_file(reference / "friction.txt", friction);
    write_file(reference / "incoming.txt", "7");
    const std::string output =
        run_command({case_program, std::to_string(step_count)}, default_timeout, reference.get_path()).standard_output;
    std::size_t offset = 0;
    for (int step = 0; step < resumed_step; ++step) offset = output.find('\n', offset) + 1;
    return output.substr(offset);
  }

  TemporaryDirectory directory;
  const std::filesystem::path case_directory = directory / "case";
};

inline ::testing::AssertionResult has_succeeded(const CommandResult& result) {
  return result.exit_status == 0 ? ::testing::AssertionSuccess() : ::testing::AssertionFailure() << result;
}

}  // namespace reprise::testing
