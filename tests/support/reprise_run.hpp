// Runs `reprise run` from tests.
#pragma once

#include <algorithm>
#include <nlohmann/json.hpp>
#include <sstream>
#include <string>

#include "support/command.hpp"

namespace reprise::testing {

/// Path of a program in the build tree's bin directory.
inline std::string get_program_path(const std::string& name) { return REPRISE_BINARY_DIRECTORY "/bin/" + name; }

/// The last line of `text` as JSON. Throws, quoting `text`, if that line is not JSON.
inline nlohmann::json parse_last_line(const std::string& text) {
  std::istringstream lines(text);
  std::string last_line;
  for (std::string line; std::getline(lines, line);) last_line = line;
  if (!nlohmann::json::accept(last_line)) throw std::runtime_error("the last line is not JSON:\n" + text);
  return nlohmann::json::parse(last_line);
}

struct RunResult : CommandResult {
  nlohmann::json report;  ///< The file of `--report`, or null if none was written.

  /// The JSON line that ends the standard output. Throws, quoting all output, if the run failed.
  [[nodiscard]] nlohmann::json parse_summary() const {
    if (exit_status != 0) throw std::runtime_error((std::ostringstream() << "reprise run: " << *this).str());
    return parse_last_line(standard_output);
  }
};

/// `reprise run OPTIONS -- PROGRAM` in the background. Its working directory is temporary and holds the report, and
/// the run directory unless `options` names one.
class BackgroundRun {
 public:
  BackgroundRun(const Arguments& options, const Arguments& program)
      : command_(create_arguments(options, program), directory_.get_path()) {}

  BackgroundCommand& get_command() { return command_; }
  RunResult wait(std::chrono::milliseconds timeout = default_timeout) {
    RunResult result{command_.wait(timeout), nullptr};
    const auto report_path = directory_ / "report.json";
    if (exists(report_path)) result.report = nlohmann::json::parse(read_file(report_path));
    return result;
  }

 private:
  [[nodiscard]] Arguments create_arguments(const Arguments& options, const Arguments& program) const {
    Arguments arguments{get_program_path("reprise"), "run", "--report", directory_ / "report.json"};
    if (std::find(options.begin(), options.end(), "--run-directory") == options.end()) {
      arguments.insert(arguments.end(), {"--run-directory", directory_ / "run"});
    }
    arguments.insert(arguments.end(), options.begin(), options.end());
    arguments.emplace_back("--");
    arguments.insert(arguments.end(), program.begin(), program.end());
    return arguments;
  }

  TemporaryDirectory directory_;
  BackgroundCommand command_;
};

inline RunResult run_reprise(const Arguments& options, const Arguments& program,
                             std::chrono::milliseconds timeout = default_timeout) {
  return BackgroundRun(options, program).wait(timeout);
}

}  // namespace reprise::testing
