// For the calls of Runtime that issue tasks of their own.
#pragma once

#include "runtime/frontend.hpp"

namespace reprise {

constexpr TaskType define_internal_task(std::string_view name, void (*function)(const TaskContext&),
                                        std::optional<ElementType> result_type = std::nullopt) {
  return {name,    detail::hash_name(name), function,
          nullptr, result_type.has_value(), result_type.value_or(ElementType{}),
          true};
}

/// For a task of the runtime that counts as one of the program: it may get interiors, and its files are inputs.
constexpr TaskType define_counted_task(std::string_view name, void (*function)(const TaskContext&)) {
  TaskType task = define_internal_task(name, function);
  task.is_internal = false;
  return task;
}

/// Whether `task` is that of append_fields.
bool is_append_task(const TaskType& task);

/// Call it once the registry has created or destroyed an entry. Those calls determine which keys are equal, so their
/// order is part of the digest.
inline void record_registry_change(detail::Frontend& frontend, std::uint64_t hash) {
  frontend.add_to_digest(hash);
  if (frontend.is_following() && !frontend.is_closed())
    frontend.call_backend([](Backend& backend) { backend.restore_if_reached(); });
}

inline Handle finish_subset_creation(detail::Frontend& frontend, Handle handle) {
  record_registry_change(frontend, frontend.registry.get_subset(frontend.registry.find_subset_key(handle)).hash);
  if (frontend.registry.should_collect())
    frontend.call_backend([](Backend& backend) { backend.collect_retired_keys(); });
  return handle;
}

inline Subset register_subset(detail::Frontend& frontend, IndexSet indices, GridRegion region = {}) {
  frontend.check_usable();
  return {finish_subset_creation(frontend, frontend.registry.create_subset(std::move(indices), std::move(region)))};
}

}  // namespace reprise
