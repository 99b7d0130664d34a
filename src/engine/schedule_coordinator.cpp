#include "engine/schedule_coordinator.hpp"

namespace reprise {
namespace {

/// If node 0 has no fragment to measure for this long, because its tiles have moved for example, compilation ends.
constexpr Duration max_selection_age = std::chrono::seconds(1);

}  // namespace

ScheduleCoordinator::ScheduleCoordinator(const RuntimeOptions& options, Executor& executor, Messenger& messenger,
                                         const NodeTree& tree)
    : executor_(executor),
      messenger_(messenger),
      tree_(tree),
      is_forced_(options.is_compilation_forced),
      schedule_seed_(options.schedule_seed),
      window_bytes_(options.window_bytes),
      selector_(options.worker_count) {
  messenger_.set_control_handler(Control::schedule_choice, [this](std::uint32_t, std::string_view payload) {
    set_choice(parse_payload<std::uint8_t>(payload) != 0);
  });
}

// The workers of a compiled fragment poll, so each needs a core. They record no event.
bool ScheduleCoordinator::is_enabled(const RuntimeOptions& options) {
  return options.worker_count > 1 && (options.may_spin || options.is_compilation_forced) && !options.is_profiling;
}

bool ScheduleCoordinator::should_compile(const Recording& recording) {
  // The window of bytes cannot block inside a compiled fragment.
  if (recording.transfer_bytes > window_bytes_ || !executor_.can_add_compiled_fragment()) return false;
  if (is_forced_) return schedule_seed_ == 0 || detail::mix_hash(schedule_seed_, ++choice_count_) % 4 != 0;
  const bool has_contention = executor_.has_contention();
  if (!tree_.parent) selection_time_ = get_system_clock().get_time();
  // The operations in flight at a change belong to the previous scheduler, and are not measured.
  if (!tree_.parent && executor_.get_first_pending() >= first_chosen_operation_) {
    set_choice(!has_contention && selector_.should_compile(selection_time_, executor_.get_first_pending(),
                                                           recording.task_count, recording.record_count));
  }
  return is_compiled_ && !has_contention;
}

void ScheduleCoordinator::on_tick() {
  if (is_compiled_ && !tree_.parent && get_system_clock().get_time() - selection_time_ > max_selection_age)
    set_choice(false);
}

void ScheduleCoordinator::set_choice(bool is_compiled) {
  if (std::exchange(is_compiled_, is_compiled) == is_compiled || is_closed_) return;
  first_chosen_operation_ = executor_.get_issued_count();
  for (const NodeTree::Child child : tree_.children)
    messenger_.send_control(child.node, Control::schedule_choice, view_bytes(static_cast<std::uint8_t>(is_compiled)));
}

}  // namespace reprise
