#pragma once

#include <absl/container/flat_hash_map.h>

#include <cstdint>

#include "reprise/task.hpp"

namespace reprise {

/// Tells tasks with one derived name apart, such as two lambdas. A key is equal in all processes of one program, and
/// may change with the program's code.
class TaskCodeKeys {
 public:
  /// The tasks with `name_hash` and `user_data`, which is not null, get `key`.
  void set_key(std::uint64_t name_hash, const void* user_data, std::uint64_t key) {
    keys_[{name_hash, user_data}] = key;
  }
  /// For a task without user data, returns the offset of its code in its file. The tasks of Reprise have the key 0.
  [[nodiscard]] std::uint64_t get_key(const TaskType& task) const;

 private:
  mutable absl::flat_hash_map<std::pair<std::uint64_t, const void*>, std::uint64_t> keys_;
};

}  // namespace reprise
