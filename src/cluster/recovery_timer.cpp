#include "cluster/recovery_timer.hpp"

#include <fmt/format.h>

#include <nlohmann/json.hpp>

namespace reprise::cluster {
namespace {

Duration get_downtime(const Recovery& recovery) {
  return recovery.detection_time + recovery.election_time + recovery.fast_forward_time + recovery.restore_time;
}

}  // namespace

std::string format_recoveries(const std::vector<Recovery>& recoveries) {
  using Json = nlohmann::ordered_json;
  Json entries = Json::array();
  for (const Recovery& recovery : recoveries) {
    entries.push_back({{"resumed_position", recovery.resumed_position},
                       {"seconds", to_seconds(get_downtime(recovery))},
                       {"lost_seconds", to_seconds(get_downtime(recovery) + recovery.repeated_time)},
                       {"epoch", recovery.epoch},
                       {"detection_seconds", to_seconds(recovery.detection_time)},
                       {"election_seconds", to_seconds(recovery.election_time)},
                       {"fast_forward_seconds", to_seconds(recovery.fast_forward_time)},
                       {"restore_seconds", to_seconds(recovery.restore_time)},
                       {"repeated_seconds", to_seconds(recovery.repeated_time)},
                       {"redone_tasks", recovery.redone_task_count},
                       {"cause", recovery.cause}});
  }
  return entries.dump(-1, ' ', false, Json::error_handler_t::replace);
}

RecoveryTimer::RecoveryTimer(Node& node, EpochMember& member)
    : node_(node), member_(member), start_time_(node.get_time()) {
  const EpochState& state = member.get_state();
  const auto& recoveries = state.history.recoveries;
  is_complete_ = recoveries.empty() || recoveries.back().epoch != state.epoch;
}

void RecoveryTimer::handle_progress(std::uint64_t task_position) {
  if (is_complete_) return;
  const Recovery& last = member_.get_state().history.recoveries.back();
  is_complete_ = task_position >= last.resumed_position + last.redone_task_count;
  if (running_time_ && !is_complete_) return;
  const Duration now = node_.get_time();
  if (!running_time_) running_time_ = now;
  EpochState state = member_.get_state();
  Recovery& recovery = state.history.recoveries.back();
  recovery.restore_time = restore_time_;
  recovery.fast_forward_time = *running_time_ - start_time_ - restore_time_;
  recovery.repeated_time = now - *running_time_;
  if (is_complete_ && recovery.redone_task_count != 0) {
    node_.log(
        fmt::format("the restart cost {:.2f} s: detection {:.2f}, new epoch {:.2f}, start {:.2f}, repeated work {:.2f}",
                    to_seconds(get_downtime(recovery) + recovery.repeated_time), to_seconds(recovery.detection_time),
                    to_seconds(recovery.election_time), to_seconds(*running_time_ - start_time_),
                    to_seconds(recovery.repeated_time)));
  }
  node_.host.emit_event(Diagnostics{0, recovery_document_name, format_recoveries(state.history.recoveries)});
  member_.apply_state(std::move(state));
}

}  // namespace reprise::cluster
