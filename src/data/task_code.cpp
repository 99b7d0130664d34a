#include "data/task_code.hpp"

#include <dlfcn.h>

namespace reprise {
namespace {

std::uint64_t find_code_offset(const void* code) {
  Dl_info task_file{};
  Dl_info runtime_file{};
  // An upgrade moves the code of Reprise, and is no change of the program.
  if (dladdr(code, &task_file) == 0 || dladdr(reinterpret_cast<const void*>(&find_code_offset), &runtime_file) == 0 ||
      task_file.dli_fbase == runtime_file.dli_fbase)
    return 0;
  return static_cast<const char*>(code) - static_cast<const char*>(task_file.dli_fbase);
}

}  // namespace

std::uint64_t TaskCodeKeys::get_key(const TaskType& task) const {
  if (task.is_internal) return 0;
  if (task.user_data != nullptr) {
    const auto entry = keys_.find({task.name_hash, task.user_data});
    return entry != keys_.end() ? entry->second : 0;
  }
  const auto* code = reinterpret_cast<const void*>(task.invoke);
  const auto [entry, is_new] = keys_.try_emplace({task.name_hash, code});
  if (is_new) entry->second = find_code_offset(code);
  return entry->second;
}

}  // namespace reprise
