// Evaluates the predicates of predicated launches.
#pragma once

#include "reprise/detail/issue_state.hpp"

namespace reprise {

/// Whether a future of `type` can be a predicate: numbers, or a bool or Fortran logical of any kind.
inline bool is_predicate_type(ElementType type) {
  return type.size != 0 && (type.stored_scalar != ScalarType::none || type.size <= sizeof(std::uint64_t));
}

/// As skip_task, for a launch that has a predicate.
bool skip_predicated_task(const TaskType& task, const TaskContext& context);

/// If the launch has a predicate and that is false, sets the default result and returns true.
inline bool skip_task(const TaskType& task, const TaskContext& context) {
  return context.record->predicate_count != 0 && skip_predicated_task(task, context);
}

}  // namespace reprise
