// Observes a run from outside, as an operator would.
#pragma once

#include <gtest/gtest.h>

#include <fstream>
#include <optional>

#include "support/reprise_run.hpp"

namespace reprise::testing {

inline constexpr const char* step_program = REPRISE_BINARY_DIRECTORY "/test-bin/step_program";

inline Arguments concatenate(Arguments first, const Arguments& second) {
  first.insert(first.end(), second.begin(), second.end());
  return first;
}

/// The output of `reprise status --json`, or null if the command fails.
inline nlohmann::json read_status(const std::filesystem::path& run_directory) {
  const auto result = run_command({get_program_path("reprise"), "status", "--json", "--run-directory", run_directory});
  return result.exit_status == 0 ? nlohmann::json::parse(result.standard_output) : nlohmann::json();
}

/// The contents of the files from which `reprise status` reads.
inline std::string read_status_files(const std::filesystem::path& run_directory) {
  std::ostringstream contents;
  const auto append_file = [&](const std::filesystem::path& directory) {
    std::string text;
    std::getline(std::ifstream(directory / "status.json"), text, '\0');
    contents << text;
  };
  append_file(run_directory);
  std::error_code error;
  for (std::filesystem::directory_iterator entry(run_directory, error), end; !error && entry != end;
       entry.increment(error))
    append_file(entry->path());
  return contents.str();
}

/// Returns the first status that satisfies `predicate`. Throws if the run ends first.
template <class Predicate>
nlohmann::json wait_for_status(const std::filesystem::path& run_directory, const Predicate& predicate) {
  nlohmann::json status;
  bool is_satisfied = false;
  std::optional<std::string> files;
  wait_until([&] {
    // Starting the command without a pause would take half a core.
    wait_until([&] { return read_status_files(run_directory) != files; }, std::chrono::milliseconds(250));
    files = read_status_files(run_directory);
    status = read_status(run_directory);
    if (status.is_null()) return false;
    is_satisfied = predicate(status);
    return is_satisfied || status["state"] == "finished" || status["state"] == "failed";
  });
  if (!is_satisfied) throw std::runtime_error("the run did not reach the expected status: " + status.dump());
  return status;
}

inline bool is_running(const nlohmann::json& status) { return status.at("state") == "running"; }

inline bool has_checkpoint(const nlohmann::json& status) {
  return is_running(status) && status.at("last_acknowledged_position") > 0;
}

struct ProcessState {
  char state = 'X';  ///< As in ps; 'X' if there is no such process.
  pid_t parent = 0;
};

inline ProcessState read_process_state(pid_t pid) {
  std::string line;
  std::getline(std::ifstream("/proc/" + std::to_string(pid) + "/stat"), line);
  ProcessState process;
  if (!line.empty()) std::istringstream(line.substr(line.rfind(')') + 1)) >> process.state >> process.parent;
  return process;
}

inline bool is_alive(pid_t pid) {
  return std::string_view("XZ").find(read_process_state(pid).state) == std::string_view::npos;
}

inline std::vector<pid_t> list_children(pid_t pid) {
  std::ifstream file("/proc/" + std::to_string(pid) + "/task/" + std::to_string(pid) + "/children");
  return {std::istream_iterator<pid_t>(file), {}};
}

/// The arguments of a process, each followed by a null character.
inline std::string read_command_line(pid_t pid) {
  std::string line;
  std::getline(std::ifstream("/proc/" + std::to_string(pid) + "/cmdline"), line);
  return line;
}

/// A /24 network within 127.0.0.0/8 that no concurrent test uses, as "127.A.B.".
inline std::string get_private_loopback_prefix() {
  return "127." + std::to_string(64 + getpid() / 256 % 128) + "." + std::to_string(getpid() % 256) + ".";
}

}  // namespace reprise::testing
