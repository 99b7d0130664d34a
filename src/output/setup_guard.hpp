#pragma once

#include <cstdint>
#include <functional>
#include <optional>
#include <string>
#include <system_error>

#include "platform/disk.hpp"

namespace reprise::output {

inline constexpr const char* guard_directory_name = "published-outputs";

/// Protects published files from a process that repeats the program's set-up code, which may clear the output
/// directory. While any guard of a run directory is open, each published file has a second hard link elsewhere, and
/// closing a guard restores the files that have vanished. All state is in `directory`, and no lock is taken, since any
/// process may be suspended or killed.
struct SetupGuard {
  Path directory;
  std::uint64_t invocation_id = 0;
  std::uint32_t node_id = 0;
  int agent_pid = 0;
  std::string process_name{};  ///< Unique for the agent. Empty if the process starts without a checkpoint.

  /// Returns the guard that the agent has passed to this process, if it has an agent.
  static std::optional<SetupGuard> read_environment();
  /// Returns NAME=VALUE for read_environment().
  [[nodiscard]] std::string format_variable() const;
  /// Returns the guard that the standby process `pid` opens when it continues within the set-up code.
  [[nodiscard]] SetupGuard get_standby_guard(int pid) const;

  void open() const;
  /// Does nothing unless the guard is open.
  void close() const;
  /// Closes the guards that killed processes of this node have left open.
  void close_node_guards() const;
  [[nodiscard]] bool is_any_open() const;
  [[nodiscard]] bool has_output_before(std::uint64_t position) const;
  /// Returns an error message if close() could not restore a file during this invocation.
  [[nodiscard]] std::optional<std::string> describe_lost_outputs() const;
};

// These use the guard of this process, if it has one.

/// Calls `rename`, which publishes the output of the task at `position` as `target`, and protects the result.
/// Returns true if a guard was open. Throws std::system_error if `target` vanishes before it is protected.
bool publish_guarded(const Path& target, std::uint64_t position, const std::function<void()>& rename);
/// Removes `target` and its link, for a store that has lost members during publish_guarded().
void withdraw_output(const Path& target);
/// Call before staging a file. Once set-up code has removed a staged file in this invocation, this blocks, with a
/// timeout, while a guard is open.
void wait_for_destructive_setup();
/// Makes the list of published paths durable. Throws Error if a published file is lost.
void sync_published_paths();
/// Call when an unpublished file has vanished. If set-up code was repeated in this invocation, this prints `message`
/// and aborts the process, so that the recovery writes the file again.
void abort_if_setup_was_repeated(const std::string& message);
/// Throws Error, after abort_if_setup_was_repeated() if `failure` is ENOENT.
[[noreturn]] void throw_publication_error(const std::string& path, const std::system_error& failure);

}  // namespace reprise::output
