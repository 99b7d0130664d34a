#pragma once

#include "files/path_declarations.hpp"

namespace reprise::files {

/// Decides whether a jump from the start of a loop to its present iteration leaves the process as a fast-forward would,
/// apart from the program's variables. Without an agent, it allows every jump. For the issuing thread.
class LoopGuard {
 public:
  /// Construct this at the start of the loop. At most one may exist.
  LoopGuard();
  LoopGuard(const LoopGuard&) = delete;
  ~LoopGuard();

  /// Returns why no jump can reach this iteration or a later one, or an empty text.
  const std::string& find_lasting_obstacle();
  /// Returns why no jump can reach this iteration, although it may reach a later one, or an empty text.
  [[nodiscard]] std::string find_temporary_obstacle() const;
  /// Adds an obstacle that the caller has found.
  void set_lasting_obstacle(std::string obstacle);

  LoopDeclarations& get_declarations() { return declarations_; }
  [[nodiscard]] const LoopDeclarations& get_declarations() const { return declarations_; }

 private:
  /// The state of the process that a loop can change without a call on a path.
  struct ProcessState {
    std::string working_directory;
    std::uint32_t umask = 0;
    std::uint64_t environment_hash = 0;
  };

  static ProcessState read_process_state();
  void add_declaration(const PathDeclaration& declaration);

  std::uint64_t path_call_count_ = 0;
  ProcessState initial_state_;
  LoopDeclarations declarations_;
  std::string lasting_obstacle_;
};

}  // namespace reprise::files
