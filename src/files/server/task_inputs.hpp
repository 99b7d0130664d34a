#pragma once

#include <map>
#include <vector>

#include "files/server/file_state.hpp"

namespace reprise::files {

/// The originals and outputs that tasks have opened. A task may keep its descriptor for later tasks, which must see the
/// copy that replaces the file at the program's first write.
class TaskInputs {
 public:
  struct Input {
    std::uint64_t key = 0;  ///< The content key.
    std::string path;       ///< At which a task has first opened it.
  };
  struct Copy {
    std::uint64_t snapshot_token = 0;
    std::uint64_t position = 0;  ///< Of the first launch that sees it.
  };

  explicit TaskInputs(Counters& counters) : counters_(counters) {}

  /// Returns the token for a task's descriptor of `input`. See is_input_token().
  std::uint64_t add_input(const Input& input);
  /// `copy` has replaced the file with the content key `key`. Returns its token, or 0 if no task has opened it.
  std::uint64_t add_copy(std::uint64_t key, Copy copy);
  [[nodiscard]] const Input& get_input(std::uint64_t token) const { return inputs_.at(token - 1); }
  /// Returns null if the program has not written to the input with `token`.
  [[nodiscard]] const Copy* find_copy(std::uint64_t token) const;

 private:
  Counters& counters_;
  std::vector<Input> inputs_;
  // By content key.
  std::map<std::uint64_t, std::uint64_t> tokens_;
  std::map<std::uint64_t, Copy> copies_;
};

}  // namespace reprise::files
