// Members of the summary line that Reprise, the baselines and the peers share.
#pragma once

#include <nlohmann/json.hpp>
#include <string>

#include "common/task_model.hpp"

namespace bench {

inline void add_task_figures(nlohmann::ordered_json& members, const CommonOptions& options, double steps_per_second,
                             double tasks_per_step) {
  members["tasks_per_step"] = tasks_per_step;
  members["ns_per_task"] = 1e9 / (steps_per_second * tasks_per_step);
  if (options.is_sleeping) members["sleep_overshoot_us"] = get_sleep_overshoot_us();
}

/// Adds the rate that perfectly divided work would give, and the efficiency against it, unless the tasks are empty.
inline void add_work_figures(nlohmann::ordered_json& members, double steps_per_second, double step_work_us,
                             std::uint64_t core_count) {
  if (step_work_us == 0) return;
  const double ideal_steps_per_second = 1e6 * static_cast<double>(core_count) / step_work_us;
  members["ideal_steps_per_second"] = ideal_steps_per_second;
  members["efficiency"] = steps_per_second / ideal_steps_per_second;
}

/// The JSON text of the object `members`, without its braces.
inline std::string format_members(const nlohmann::ordered_json& members) {
  const std::string text = members.dump();
  return text.substr(1, text.size() - 2);
}

}  // namespace bench
