#include "files/server/task_inputs.hpp"

namespace reprise::files {

std::uint64_t TaskInputs::add_input(const Input& input) {
  const auto [entry, is_new] = tokens_.try_emplace(input.key, inputs_.size() + 1);
  if (is_new) inputs_.push_back(input);
  if (copies_.contains(input.key)) counters_.has_input_copy[entry->second % change_index_count] = true;
  return entry->second;
}

std::uint64_t TaskInputs::add_copy(std::uint64_t key, Copy copy) {
  copies_[key] = copy;
  const auto entry = tokens_.find(key);
  return entry != tokens_.end() ? add_input(get_input(entry->second)) : 0;
}

const TaskInputs::Copy* TaskInputs::find_copy(std::uint64_t token) const {
  const auto entry = copies_.find(get_input(token).key);
  return entry != copies_.end() ? &entry->second : nullptr;
}

}  // namespace reprise::files
